"""Tags and `keep_every` keep versions, on the origins' disks and on storage."""

import asyncio
import itertools
import json

import numpy as np
import pytest
from safetensors.numpy import load_file

import weightcast
from tests.support.cluster import wait_until
from tests.support.restore import back_up_origin, restore_cluster
from weightcast.archive.retention import PIN_REPORT_LIFETIME_SECONDS
from weightcast.config import MIB
from weightcast.log.client import LogClient
from weightcast.log.registry import Registry
from weightcast.publisher.tag_commit import hold_upload

MAX_PIN_SECONDS = 0.5


def create_weights(version: int, is_sparse: bool = False):
    values = np.random.default_rng(0 if is_sparse else version).integers(0, 256, MIB, np.uint8)
    values[: 64 * version] = version
    return {"weight": values}


def start_origins(start_cluster, archive_url, *init_arguments, limit_mib=12):
    return start_cluster(
        agent_count=0,
        gateway_count=0,
        archive_url=archive_url,
        init_arguments=[
            f"--max-pin-seconds={MAX_PIN_SECONDS}",
            "--lease-seconds=1",
            *init_arguments,
        ],
        origin_arguments=[f"--archive-limit-bytes={limit_mib * MIB}"],
    )


def publish_versions(versions, is_sparse=False):
    def try_publishing(version):
        try:
            return publisher.publish(create_weights(version, is_sparse)).version == version
        except weightcast.InsufficientSpaceError:  # Until the oldest version's age unprotects it.
            return False

    with weightcast.Publisher() as publisher:
        for version in versions:
            wait_until(lambda version=version: try_publishing(version))


def run_successfully(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def assert_fetches(cluster, directory, name, expected, *options):
    run_successfully(cluster, "fetch", name, directory / "output", "--overwrite", *options)
    (path,) = (directory / "output").glob("*.safetensors")
    assert np.array_equal(load_file(path)["weight"], expected["weight"])


def is_dropped(cluster, directory, version):
    result = cluster.run_command("fetch", str(version), directory / "probe", "--overwrite")
    return "no longer archived" in result.stderr


def wait_until_dropped(cluster, directory, version):
    wait_until(lambda: is_dropped(cluster, directory, version))


@pytest.mark.parametrize("has_url", [False, True])
def test_archive_keeps_tagged_and_every_nth_version(start_cluster, tmp_path, has_url):
    url = f"file://{tmp_path}/archive" if has_url else None
    cluster = start_origins(start_cluster, url, "--keep-every=7")
    publish_versions(range(1, 4), is_sparse=True)
    assert run_successfully(cluster, "tag", "3", "reference") == "tagged version 3 as reference\n"
    publish_versions(range(4, 25))
    wait_until_dropped(cluster, tmp_path, 9)

    for origin in cluster.origins:
        origin.restart(erase_data=True)
        wait_until(lambda origin=origin: cluster.is_healthy(origin))

    assert_fetches(cluster, tmp_path, "reference", create_weights(3, is_sparse=True))
    assert_fetches(cluster, tmp_path, "7", create_weights(7))
    with pytest.raises(weightcast.VersionUnavailableError, match="9 is no longer archived"):
        weightcast.tag_version(9, "late")
    assert weightcast.list_tags() == {"reference": 3}
    weightcast.remove_tag("reference")
    weightcast.update_settings(keep_every=14)
    publish_versions(range(25, 39))
    wait_until_dropped(cluster, tmp_path, 7)
    wait_until_dropped(cluster, tmp_path, 3)
    assert_fetches(cluster, tmp_path, "14", create_weights(14))


def test_full_disk_archive_refuses_a_publish_rather_than_drop_a_tag(start_cluster, tmp_path):
    cluster = start_origins(start_cluster, None, limit_mib=7)
    refusal = pytest.raises(weightcast.InsufficientSpaceError, match="tags and keep_every")
    with weightcast.Publisher() as publisher, refusal:
        for version in range(1, 9):
            publisher.publish(create_weights(version))
            weightcast.tag_version("latest", f"v{version}")
    assert_fetches(cluster, tmp_path, "v1", create_weights(1))

    weightcast.remove_tag("v1")
    weightcast.remove_tag("v2")

    publish_versions([version])


def test_tag_stands_for_a_version_and_outlasts_a_restore(start_cluster, tmp_path):
    cluster = start_origins(start_cluster, None, limit_mib=64)
    publish_versions(range(1, 4))
    assert weightcast.tag_version(1, "good") == weightcast.tag_version("good", "good") == 1
    weightcast.tag_version(3, "bad")
    assert "--move" in cluster.run_command("tag", "2", "bad").stderr
    run_successfully(cluster, "tag", "2", "bad", "--move")
    assert weightcast.roll_back_to("good").rollback_version == 1
    run_successfully(cluster, "revoke", "bad")
    assert "version 2 has been revoked" in cluster.run_command("tag", "2", "other").stderr
    assert "there is no tag 'other'" in cluster.run_command("untag", "other").stderr
    assert run_successfully(cluster, "config", "set", "keep-every", "5") == "keep_every=5\n"
    for name, value in [("max_pin_seconds", "21601"), ("keep_every", "-1"), ("lease_seconds", "1")]:
        result = cluster.run_command("config", "set", name, value)
        assert result.returncode == 1 and name in result.stderr

    restore_cluster(cluster, back_up_origin(cluster, 2, tmp_path / "backup"), 100)

    records = json.loads(run_successfully(cluster, "versions", "--json"))
    assert [record["tags"] for record in records] == [["good"], ["bad"], [], [], []]
    assert run_successfully(cluster, "config", "get", "keep_every") == "5\n"


def test_each_model_has_its_own_tags_and_settings(start_cluster, tmp_path):
    cluster = start_origins(start_cluster, None, "--keep-every=3", limit_mib=64)
    publish_versions([1, 2])
    with weightcast.Publisher(model="reward") as publisher:
        publisher.publish(create_weights(9))
    weightcast.tag_version(2, "best")
    run_successfully(cluster, "tag", "1", "best", "--model=reward")
    run_successfully(cluster, "config", "set", "max_pin_seconds", "60", "--model=reward")
    with pytest.raises(weightcast.ModelNotFoundError):
        weightcast.tag_version(1, "best", model="unknown")

    restore_cluster(cluster, back_up_origin(cluster, 1, tmp_path / "backup"), 100)

    assert_fetches(cluster, tmp_path, "best", create_weights(2))
    assert_fetches(cluster, tmp_path, "best", create_weights(9), "--model=reward")
    settings = [weightcast.read_settings(model=model) for model in ("default", "reward")]
    values = [(item["max_pin_seconds"], item["keep_every"]) for item in settings]
    assert values == [(MAX_PIN_SECONDS, 3), (60, 3)]


def test_storage_has_tags_and_settings_for_readers_and_the_next_cluster(start_cluster, tmp_path):
    url = f"file://{tmp_path}/archive"
    cluster = start_origins(start_cluster, url, "--keep-every=5")
    publish_versions(range(1, 3))
    weightcast.tag_version(1, "reference")
    weightcast.update_settings(max_pin_seconds=3600)
    for origin in cluster.origins:
        origin.terminate()
    assert run_successfully(cluster, "tags", "--json", "--archive-url", url) == '{"reference": 1}\n'
    assert_fetches(cluster, tmp_path, "reference", create_weights(1), "--archive-url", url)

    start_origins(start_cluster, url)

    assert weightcast.list_tags() == {"reference": 1}
    settings = weightcast.read_settings()
    assert (settings["keep_every"], settings["max_pin_seconds"]) == (5, MAX_PIN_SECONDS)
    assert settings["enforced_pin_seconds"] == 3600
    weightcast.tag_version(2, "reference", move=True)
    assert [item.tags for item in weightcast.find_versions(archive_url=url)] == [(), ("reference",)]


def test_next_cluster_continues_max_pin_seconds_from_init(start_cluster, tmp_path):
    def start_next_cluster(*options):
        url, arguments = f"file://{tmp_path}/archive", ["--lease-seconds=1", *options]
        return start_cluster(
            agent_count=0, gateway_count=0, archive_url=url, init_arguments=arguments
        )

    for options, expected_seconds in [
        (["--max-pin-seconds=3600"], 3600),
        ([], 3600),
        (["--max-pin-seconds=1800"], 1800),
        ([], 1800),
    ]:
        cluster = start_next_cluster(*options)
        with weightcast.Publisher(model="policy") as publisher:
            publisher.publish(create_weights(1))
        for model in ("default", "policy"):
            assert weightcast.read_settings(model=model)["max_pin_seconds"] == expected_seconds
        for origin in cluster.origins:
            origin.terminate()


def test_init_prints_the_max_pin_seconds_in_force(start_cluster):
    cluster = start_origins(start_cluster, None)
    weightcast.update_settings(max_pin_seconds=3600)
    assert " max_pin_seconds=3600 " in run_successfully(cluster, "init")


def test_tag_moves_in_a_model_with_the_most_tags(start_cluster, monkeypatch):
    monkeypatch.setattr("weightcast.log.registry.MAX_TAG_COUNT", 1)
    start_origins(start_cluster, None)
    publish_versions([1, 2])
    weightcast.tag_version(1, "best")

    weightcast.tag_version(2, "best", move=True)

    assert weightcast.list_tags() == {"best": 2}
    with pytest.raises(weightcast.LimitExceededError, match="already has 1 tags"):
        weightcast.tag_version(2, "new", move=True)


def test_tag_moves_if_an_earlier_attempt_than_the_last_is_chosen(start_cluster, monkeypatch):
    start_origins(start_cluster, None)
    publish_versions([1, 2])
    weightcast.tag_version(1, "best")
    update_registry, lost_values = LogClient.update_registry, [Registry()]

    async def update_with_lost_attempt(self, change, timeout_seconds):
        registry = await update_registry(self, change, timeout_seconds)
        if lost_values:
            change(lost_values.pop())  # A concurrent `untag` that is never chosen.
        return registry

    monkeypatch.setattr(LogClient, "update_registry", update_with_lost_attempt)
    weightcast.tag_version(2, "best", move=True)

    assert weightcast.list_tags() == {"best": 2}


@pytest.mark.parametrize("has_url", [False, True])
@pytest.mark.parametrize("name", ["best", "new"])
def test_tag_that_is_paused_until_its_version_is_dropped_changes_nothing(
    start_cluster, tmp_path, monkeypatch, has_url, name
):
    cluster = start_origins(start_cluster, f"file://{tmp_path}/archive" if has_url else None)
    publish_versions([1, 2])
    weightcast.tag_version(1, "best")
    hold_count, versions = 0, itertools.count(3)

    def publish_until_dropped(dropped_version=None):
        """By default, the first that it publishes. An origin drops one only to store another."""
        batch = list(itertools.islice(versions, 15))
        publish_versions(batch)

        def is_dropped_before_next_publish():
            if not (result := is_dropped(cluster, tmp_path, dropped_version or batch[0])):
                publish_versions([next(versions)])
            return result

        wait_until(is_dropped_before_next_publish)

    async def hold_with_pauses(*arguments):
        nonlocal hold_count
        hold_count += 1
        if hold_count == 2:
            await asyncio.to_thread(publish_until_dropped)
        await hold_upload(*arguments)
        if hold_count == 1:
            await asyncio.to_thread(publish_versions, itertools.islice(versions, 15))
            await asyncio.sleep(PIN_REPORT_LIFETIME_SECONDS)
            await asyncio.to_thread(publish_until_dropped, 2)

    monkeypatch.setattr("weightcast.publisher.tag_commit.hold_upload", hold_with_pauses)
    with pytest.raises(weightcast.VersionUnavailableError, match="2 is no longer archived"):
        weightcast.tag_version(2, name, move=True, timeout_seconds=300)
    assert hold_count == 2
    assert weightcast.list_tags() == {"best": 1}
    assert_fetches(cluster, tmp_path, "best", create_weights(1))
