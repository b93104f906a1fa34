"""A running host follows origins that were restored from a backup or recreated."""

import json
import shutil
import time
from dataclasses import replace

import numpy
import pytest

import weightcast
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from tests.support.restore import (
    back_up_origin,
    replace_with_copy,
    restore_cluster,
    roll_back_in_place,
)


def publish_value(cluster, value: float):
    origins = [origin.address for origin in cluster.origins]
    tokens = {
        f"{role}_token": cluster.variables[f"WEIGHTCAST_{role.upper()}_TOKEN"]
        for role in ("fleet", "publish")
    }
    with weightcast.Publisher(origins, **tokens) as publisher:
        return publisher.publish({"w": numpy.full(100, value)})


def wait_for_pin(versions, published):
    def pin_expected_version():
        try:
            pin = versions.pin_current_version()
        except weightcast.RequestRefusedError:
            return None
        return pin if pin.digest == published.digest else pin.release()

    pin = wait_until(pin_expected_version)
    assert pin.version == published.version
    return pin


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(
        origin_count=1,
        agent_count=1,
        workers_per_agent=0,
        gateway_count=0,
        init_arguments=["--lease-seconds=1"],
    )


def wait_for_refusal(cluster, versions) -> None:
    agent = cluster.agents[0]
    wait_until(lambda: "`weightcast restore " in send_request(cluster, agent, "/health")[1])
    with pytest.raises(weightcast.RequestRefusedError):
        versions.pin_current_version()


@pytest.mark.parametrize("is_agent_stopped", [False, True])
def test_host_keeps_only_the_versions_of_the_restored_log(cluster, tmp_path, is_agent_stopped):
    (agent,) = cluster.agents
    with weightcast.LocalVersions(agent.data_directory) as versions:
        versions.add_activation_callback((activations := []).append)
        first = publish_value(cluster, 1)
        kept_pin = wait_for_pin(versions, first)
        backup = back_up_origin(cluster, 0, tmp_path / "backup")
        lost_pins = [wait_for_pin(versions, publish_value(cluster, value)) for value in (2, 3)]
        if is_agent_stopped:
            agent.terminate()
        restore_cluster(cluster, backup, 10)
        if is_agent_stopped:
            agent.start()

        wait_for_pin(versions, replace(first, version=10))
        assert [pin.is_valid() for pin in (kept_pin, *lost_pins)] == [True, False, False]
        second = wait_for_pin(versions, publish_value(cluster, 12))
        assert (second.version, second.load_tensors()["w"].to_numpy()[0]) == (11, 12)
        assert activations == sorted(activations)


@pytest.mark.parametrize("cause", ["snapshot", "snapshot_and_publishes", "low_next_version"])
def test_host_stops_rather_than_go_backward(cluster, tmp_path, cause):
    (origin,), (agent,) = cluster.origins, cluster.agents
    with weightcast.LocalVersions(agent.data_directory) as versions:
        versions.add_activation_callback((activations := []).append)
        first = publish_value(cluster, 1)
        backup = back_up_origin(cluster, 0, tmp_path / "backup")
        for value in (2, 3):
            wait_for_pin(versions, publish_value(cluster, value)).release()
        if cause == "low_next_version":
            restore_cluster(cluster, backup, 3)
        else:
            origin.kill()
            roll_back_in_place(backup, origin.data_directory)
            origin.start()
        for value in (12, 13, 14) if cause == "snapshot_and_publishes" else ():
            publish_value(cluster, value)
        wait_for_refusal(cluster, versions)
        wait_until(lambda: "has lost version 3" in cluster.run_command("status").stdout)
        agent.restart()
        wait_for_refusal(cluster, versions)

        restore_cluster(cluster, backup, 10)
        wait_for_pin(versions, replace(first, version=10))
        wait_until(lambda: activations[-1] == 10)
        assert activations[-2] == 3


def test_host_stops_at_an_archive_that_has_lost_its_version(start_cluster, tmp_path):
    (archive_directory := tmp_path / "archive").mkdir()
    url = archive_directory.as_uri()
    cluster = start_cluster(
        origin_count=1, agent_count=1, workers_per_agent=0, gateway_count=0, archive_url=url
    )
    (origin,), (agent,) = cluster.origins, cluster.agents
    with weightcast.LocalVersions(agent.data_directory) as versions:
        publish_value(cluster, 1)
        backup = shutil.copytree(archive_directory, tmp_path / "backup")
        wait_for_pin(versions, publish_value(cluster, 2)).release()
        origin.kill()
        replace_with_copy(backup, archive_directory)
        origin.restart(erase_data=True)
        command = "init", f"--archive-url={url}", "--previous-cluster-stopped"
        assert cluster.run_command(*command).returncode == 0
        wait_until(lambda: "has lost version 2" in send_request(cluster, agent, "/health")[1])
        with pytest.raises(weightcast.RequestRefusedError):
            versions.pin_current_version()


def test_host_names_a_recreated_cluster_and_then_follows_it(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1, workers_per_agent=0, gateway_count=0)
    with weightcast.LocalVersions(cluster.agents[0].data_directory) as versions:
        activations = []
        versions.add_activation_callback(activations.append)
        lost_pin = wait_for_pin(versions, publish_value(cluster, 1))
        cluster.origins[0].restart(erase_data=True)
        assert cluster.run_command("init").returncode == 0
        wait_until(lambda: not lost_pin.is_valid() and versions.read_admission_record().agent_id)
        with pytest.raises(weightcast.RequestRefusedError, match="the cluster was recreated"):
            versions.pin_current_version()
        assert wait_for_pin(versions, publish_value(cluster, 11)).version == 1
        wait_until(lambda: activations == [1, 1])


def test_replica_does_not_mix_two_clusters_versions_of_one_number(start_cluster):
    """The member's agent is paused, so it still has the previous cluster's version 1."""

    def publish_partitions(value: int):
        with weightcast.Publisher(partition_count=2) as publisher:
            return publisher.publish({name: numpy.full(100_000, value) for name in "ab"})

    def complete():
        body = {"prompt": "a", "max_tokens": 20, "seed": 0}
        status, text = send_request(cluster, cluster.workers[0], "/v1/completions", body)
        output = json.loads(text)
        return status == 200 and output["weight_digest"] == published.digest and output["choices"]

    cluster = start_cluster(origin_count=1, agent_count=2, partition_count=2, gateway_count=0)
    published = publish_partitions(1)
    wait_until(complete)
    cluster.agents[1].pause()
    cluster.origins[0].restart(erase_data=True)
    assert cluster.run_command("init").returncode == 0
    published = publish_partitions(2)
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        assert not complete()
        time.sleep(0.1)
    cluster.agents[1].resume()
    wait_until(complete)
