"""`origin`, `init` and `versions` as real processes."""

import json
import shutil
import urllib.error
import urllib.request

import numpy as np
import pytest

import weightcast
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from tests.support.restore import restore_cluster
from weightcast.devtools.cluster.local import LocalCluster
from weightcast.devtools.cluster.process import ServerProcess
from weightcast.log.storage import LOG_FILE_NAME

FIXED_LEASE_ARGUMENTS = ["--lease-seconds", "3600", "--min-lease-seconds", "3600"]


@pytest.fixture
def start_origins(start_cluster):
    return lambda **fields: start_cluster(agent_count=0, gateway_count=0, **fields)


def publish_step(step: int) -> dict:
    with weightcast.Publisher() as publisher:
        published = publisher.publish({"weight": np.full(1000, step)}, metadata={"step": step})
    return {"version": published.version, "digest": published.digest, "metadata": {"step": step}}


def read_versions(cluster: LocalCluster) -> list[dict]:
    result = cluster.run_command("versions", "--json", "--timeout-seconds", "60")
    assert result.returncode == 0, result.stderr
    names = "version", "digest", "metadata"
    return [{name: item[name] for name in names} for item in json.loads(result.stdout)]


def read_health(origin: ServerProcess) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{origin.address}/health", timeout=10) as response:
            return response.read().decode()
    except urllib.error.HTTPError as error:
        return error.read().decode()
    except OSError:
        return ""


def wait_for_health(origin: ServerProcess, text: str = "ok ") -> None:
    wait_until(lambda: text in read_health(origin))


def assert_fails(cluster: LocalCluster, arguments: list[str], message: str, **options) -> None:
    result = cluster.run_command(*arguments, **options)
    assert result.returncode == 1 and message in result.stderr, result.stderr
    assert "Traceback" not in result.stderr


def test_init_waits_for_every_origin_and_never_overwrites(start_origins):
    cluster = start_origins(should_initialize=False)
    assert_fails(cluster, ["versions", "--timeout-seconds", "2"], "run `weightcast init`")
    cluster.origins[2].kill()
    assert_fails(cluster, ["init", "--timeout-seconds", "2"], cluster.origins[2].address)
    cluster.origins[2].start()
    assert cluster.run_command("init", "--lease-seconds", "7").stdout.startswith("Initialized")
    assert read_versions(cluster) == []
    expected = [publish_step(1)]
    assert cluster.run_command("init").stdout.startswith("Already initialized")
    assert_fails(cluster, ["init", "--lease-seconds", "8"], "initialized with lease_seconds=7")
    assert read_versions(cluster) == expected


def test_init_finishes_after_it_reached_only_one_origin(start_origins):
    cluster = start_origins(init_arguments=["--lease-seconds", "7"])
    for origin in cluster.origins:
        origin.kill()
    for index, origin in enumerate(cluster.origins):
        origin.restart(erase_data=index > 0)
    wait_for_health(cluster.origins[0], "run `weightcast init`")
    assert "lease_seconds=7" in cluster.run_command("init").stdout
    assert publish_step(1)["version"] == 1


def test_acknowledged_entry_survives_an_outdated_origin_and_a_rolled_back_one(
    start_origins, tmp_path
):
    cluster = start_origins()
    first, second, third = cluster.origins
    expected = [publish_step(1)]
    second.pause()
    shutil.copytree(second.data_directory, tmp_path / "backup")
    second.resume()
    third.kill()
    expected.append(publish_step(2))  # Only the first and the second origin store it.
    first.kill()
    second.kill()
    shutil.rmtree(second.data_directory)
    shutil.copytree(tmp_path / "backup", second.data_directory)
    second.start()
    third.start()
    cluster.wait_until_listening([second, third])
    assert_fails(cluster, ["versions", "--timeout-seconds", "3"], "recovering")
    first.start()
    assert read_versions(cluster) == expected
    assert publish_step(3)["version"] == 3


def test_every_origin_can_be_replaced_in_turn(start_origins, tmp_path):
    cluster = start_origins()
    expected = [publish_step(1)]
    for origin in cluster.origins:
        origin.restart(erase_data=True)
        wait_for_health(origin)
        expected.append(publish_step(len(expected) + 1))
    expected.append(publish_step(5))
    assert read_versions(cluster) == expected
    assert cluster.run_command("fetch", "1", tmp_path / "version1").returncode == 0


def test_corrupt_log_is_set_aside_and_recovered(start_origins):
    cluster = start_origins()
    expected = [publish_step(1)]
    origin = cluster.origins[0]
    assert origin.terminate() == 0
    (origin.data_directory / LOG_FILE_NAME).write_bytes(b"not a database" * 1000)
    origin.start()
    wait_for_health(origin, "ok head_version=1")
    cluster.origins[1].kill()
    assert read_versions(cluster) == expected


def test_loss_of_a_majority_needs_a_restore(start_origins, tmp_path):
    cluster = start_origins(init_arguments=["--lease-seconds=1"])
    expected = [publish_step(1)]
    wait_for_health(cluster.origins[0], "ok head_version=1")
    assert cluster.run_command("sync", cluster.origins[0].address).returncode == 0
    for origin in cluster.origins[1:]:
        origin.kill()
    for origin in cluster.origins[1:]:
        origin.restart(erase_data=True)
    wait_for_health(cluster.origins[1], "2 of 3 origins have lost their log")
    assert_fails(cluster, ["init"], "weightcast restore")
    assert_fails(cluster, ["init", "--accept-data-loss"], "weightcast restore")
    assert cluster.origins[0].terminate() == 0
    restore_cluster(cluster, shutil.move(cluster.origins[0].data_directory, tmp_path), 5)
    assert read_versions(cluster) == [*expected, expected[0] | {"version": 5}]


def test_publish_and_read_continue_while_an_origin_is_paused(start_origins):
    cluster = start_origins()
    cluster.origins[0].pause()
    expected = [publish_step(1), publish_step(2)]
    assert read_versions(cluster) == expected
    cluster.origins[0].resume()
    wait_for_health(cluster.origins[0], "ok head_version=2")


def test_configuration_errors_name_their_cause(start_origins, tmp_path):
    cluster = start_origins(origin_count=1)
    origin = cluster.origins[0]
    for command, variable in [("versions", "FLEET_TOKEN"), ("init", "PUBLISH_TOKEN")]:
        environment = {f"WEIGHTCAST_{variable}": "an-incorrect-token-value"}
        assert_fails(cluster, [command], "token", environment=environment)
    assert_fails(cluster, ["init", "--lease-seconds", "0"], "lease_seconds=0")
    unlisted_address = cluster.network.allocate_address(origin.host)
    for address, directory, message in [
        (origin.address, tmp_path, "Address already in use"),
        (origin.address, origin.data_directory, "in use by another process"),
        (unlisted_address, tmp_path, "not in the origin list"),
    ]:
        arguments = ["origin", "--listen", address, "--data-directory", str(directory)]
        assert_fails(cluster, arguments, message)
    origin.kill()
    assert_fails(cluster, ["versions", "--timeout-seconds", "1"], "Connection refused")


def test_terminated_agent_releases_its_lease(start_cluster):
    cluster = start_cluster(agent_count=1, gateway_count=0, init_arguments=FIXED_LEASE_ARGUMENTS)
    publish_step(1)
    cluster.wait_until_serving()
    assert cluster.agents[0].terminate() == 0
    assert [publish_step(step)["version"] for step in range(2, 6)] == [2, 3, 4, 5]


def test_killed_agent_delays_a_fast_learner_far_less_than_the_longest_lease(start_cluster):
    cluster = start_cluster(
        agent_count=1, gateway_count=0, init_arguments=["--lease-seconds", "3600"]
    )
    publish_step(1)
    cluster.wait_until_serving()
    cluster.agents[0].kill()
    assert [publish_step(step)["version"] for step in range(2, 6)] == [2, 3, 4, 5]
    assert "lease_expired" in send_request(cluster, cluster.workers[0], "/health")[1]


def test_restarted_agent_releases_the_lease_of_its_predecessor(start_cluster):
    cluster = start_cluster(agent_count=1, gateway_count=0, init_arguments=FIXED_LEASE_ARGUMENTS)
    publish_step(1)
    cluster.wait_until_serving()
    cluster.agents[0].kill()
    cluster.agents[0].start()
    assert [publish_step(step)["version"] for step in range(2, 6)] == [2, 3, 4, 5]
