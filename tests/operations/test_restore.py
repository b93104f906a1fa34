"""`weightcast restore` as an operator runs it, with real processes and weights."""

import asyncio
import itertools
import json
import os
import shutil
import urllib.error
import urllib.request
from pathlib import Path

import numpy
import pytest

import weightcast
from tests.archive.conftest import start_archive  # noqa: F401
from tests.support.cluster import wait_until
from tests.support.operations import read_metrics, send_request
from tests.support.restore import (
    back_up_origin,
    complete_restore,
    prepare_restore,
    replace_with_copy,
    restore_cluster,
)
from tests.support.upgrade_fixture import post_json
from weightcast.archive.retention_marks import RetentionMarks, read_marks, write_marks
from weightcast.archive.sync import sync_origin
from weightcast.log.client import LogClient
from weightcast.log.storage import LOG_FILE_NAME
from weightcast.origin.restore import (
    STAGING_DIRECTORY_NAME,
    check_restore_is_complete,
    restore_backup,
)

REQUEST = {"prompt": "a", "max_tokens": 4, "seed": 0}
FAR_VERSION = 10**12  # No step may take time for each skipped number.
SHORT_LEASE = ["--lease-seconds=1"]


def publish_value(value: int, **options) -> weightcast.PublishedVersion:
    with weightcast.Publisher(**options) as publisher:
        return publisher.publish({"w": numpy.random.default_rng(value).random(20_000)})


def wait_for_output(cluster, version: int) -> dict:
    def read_output():
        status, text = send_request(cluster, cluster.gateways[0], "/v1/completions", REQUEST)
        return (
            status == 200 and (output := json.loads(text))["weight_version"] == version and output
        )

    return wait_until(read_output)


def wait_for_health(cluster) -> None:
    wait_until(lambda: all(map(cluster.is_healthy, cluster.origins)))


def assert_session_is_expired(cluster, session_id: str) -> None:
    with pytest.raises(urllib.error.HTTPError) as raised:
        post_json(cluster, "/v1/completions", REQUEST, session_id)
    assert (raised.value.code, json.load(raised.value)["error"]["code"]) == (410, "session_expired")


def assert_fails(cluster, message: str, *arguments) -> None:
    result = cluster.run_command(*arguments)
    assert result.returncode == 1 and message in result.stderr, result
    assert "Traceback" not in result.stderr


def read_files(directory: Path) -> dict[Path, tuple]:
    paths = filter(Path.is_file, directory.rglob("*"))
    return {path: (path.read_bytes(), path.stat().st_ctime_ns) for path in paths}


def test_every_command_handles_the_skipped_numbers(start_cluster, tmp_path):
    cluster = start_cluster(agent_count=1, init_arguments=SHORT_LEASE)
    first, second = publish_value(1), publish_value(2)
    kept_output = wait_for_output(cluster, 2)
    backup = back_up_origin(cluster, 1, tmp_path / "backup")
    publish_value(3)
    lost_output = wait_for_output(cluster, 3)
    result = prepare_restore(cluster, backup, f"--next-version={FAR_VERSION}")
    assert "revocations after the backup" in result.stdout and not result.stderr
    complete_restore(cluster)

    restored_output = wait_for_output(cluster, FAR_VERSION)
    assert restored_output["choices"] == kept_output["choices"]
    wait_for_health(cluster)
    rows = json.loads(cluster.run_command("versions", "--json").stdout)
    assert [(row["version"], row["digest"]) for row in rows] == [
        (1, first.digest),
        (2, second.digest),
        (FAR_VERSION, second.digest),
    ]
    for command, *options in [("fetch", tmp_path / "lost"), ("rollback",), ("revoke",)]:
        assert_fails(cluster, "version 3 names nothing", command, "3", *options)
    gateway = cluster.gateways[0]
    for path in ("/v1/completions", "/v1/sessions"):
        body = {**(REQUEST if "completions" in path else {}), "weight_version": 3}
        status, text = send_request(cluster, gateway, path, body)
        assert status == 410 and "names nothing" in text, text
    evaluation = post_json(cluster, "/v1/completions", REQUEST | {"weight_version": 1})
    assert evaluation["weight_digest"] == first.digest
    for outputs, exit_status in [([kept_output, restored_output], 0), ([lost_output], 3)]:
        lines = [json.dumps({"request": REQUEST, "response": output}) for output in outputs]
        (path := tmp_path / "records.jsonl").write_text("\n".join(lines))
        assert cluster.run_command("audit", path).returncode == exit_status
    assert str(FAR_VERSION) in cluster.run_command("status", "--json").stdout

    assert weightcast.roll_back_to(1).version == FAR_VERSION + 1
    assert publish_value(4).version == FAR_VERSION + 2
    wait_for_output(cluster, FAR_VERSION + 2)
    for origin in cluster.origins:  # Every origin has copied the restored one's weights.
        wait_for_health(cluster)
        origin.restart(erase_data=True)
    assert cluster.run_command("fetch", str(FAR_VERSION), tmp_path / "fetched").returncode == 0
    assert not any("Traceback" in process.read_log() for process in cluster.processes)


def test_sync_waits_until_a_backup_has_all_that_was_confirmed(start_cluster, tmp_path):
    """The origin is killed at once, so the backup has only what `sync` has made durable."""
    cluster = start_cluster(agent_count=0, gateway_count=0, init_arguments=SHORT_LEASE)
    origin = cluster.origins[2]
    publish_value(1)
    wait_for_health(cluster)
    origin.pause()
    head, named_head = publish_value(2), publish_value(3, model="named")
    weightcast.tag_version(2, "best")
    weightcast.revoke_version(1)
    assert_fails(cluster, "is not in the origin list", "sync", "127.0.0.1:1")
    with pytest.raises(weightcast.WeightcastError, match=r"cannot .* within"):
        asyncio.run(sync_origin(cluster.config, 2, timeout_seconds=1))
    origin.resume()
    assert asyncio.run(sync_origin(cluster.config, 2, 120)) == {"default": 2, "named": 1}
    origin.kill()
    restore_cluster(cluster, origin.data_directory.rename(tmp_path / "backup"), 10)
    assert [(m.version, m.digest, m.revoked_versions) for m in weightcast.list_models()] == [
        (10, head.digest, [1]),
        (10, named_head.digest, []),
    ]
    assert weightcast.list_tags() == {"best": 2}


@pytest.mark.parametrize("has_archive_url", [False, True])
def test_deleted_session_stays_deleted_after_a_restore_of_every_origin(
    start_cluster, tmp_path, has_archive_url
):
    """With an archive URL, copied directories may start. Either way, every session ends."""
    (archive_directory := tmp_path / "archive").mkdir()
    archive_url = archive_directory.as_uri() if has_archive_url else None
    cluster = start_cluster(agent_count=1, init_arguments=SHORT_LEASE, archive_url=archive_url)
    publish_value(1)
    wait_for_output(cluster, 1)
    deleted_id, open_id = (post_json(cluster, "/v1/sessions", {})["session_id"] for _ in range(2))
    backup = back_up_origin(cluster, 0, tmp_path / "backup")
    later_id = post_json(cluster, "/v1/sessions", {})["session_id"]
    delete_session(cluster, deleted_id)
    if has_archive_url:
        for origin in cluster.origins:
            origin.terminate()
        for origin in cluster.origins:
            replace_with_copy(backup, origin.data_directory)
            origin.start()
        wait_for_health(cluster)
    else:
        restore_cluster(cluster, backup, 2)
    for session_id in (deleted_id, open_id, later_id):
        assert_session_is_expired(cluster, session_id)


def test_origins_on_refused_copies_report_no_session_as_expired(start_cluster, tmp_path):
    """The original directories may return, and their sessions with them."""
    cluster = start_cluster(origin_count=1, agent_count=1)
    (origin,) = cluster.origins
    publish_value(1)
    wait_for_output(cluster, 1)
    session_id = post_json(cluster, "/v1/sessions", {})["session_id"]
    origin.terminate()
    original_directory = origin.data_directory.rename(tmp_path / "original")
    replace_with_copy(original_directory, origin.data_directory)
    origin.start()
    wait_until(lambda: "weightcast restore" in send_request(cluster, origin, "/health")[1])
    with pytest.raises(urllib.error.HTTPError, match="503") as failure:
        delete_session(cluster, session_id)
    failure.value.close()

    origin.terminate()
    shutil.rmtree(origin.data_directory)
    original_directory.rename(origin.data_directory)
    origin.start()
    wait_for_health(cluster)
    delete_session(cluster, session_id)


def delete_session(cluster, session_id: str) -> None:
    headers = {"Authorization": f"Bearer {cluster.config.api_key}"}
    url = f"{cluster.gateway_url}/v1/sessions/{session_id}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.open(urllib.request.Request(url, headers=headers, method="DELETE"), timeout=60).close()


def test_restore_takes_a_cluster_from_three_origins_to_five(start_cluster, tmp_path):
    old = start_cluster(agent_count=0, gateway_count=0, init_arguments=SHORT_LEASE)
    published = [publish_value(value) for value in (1, 2)]
    wait_for_health(old)
    assert old.run_command("sync", old.origins[2].address).returncode == 0
    for origin in old.origins:
        assert origin.terminate() == 0
    cluster = start_cluster(origin_count=5, agent_count=1, should_initialize=False)
    prepare_restore(cluster, old.origins[2].data_directory, "--next-version=3", "--origin-count=5")
    complete_restore(cluster)
    assert wait_for_output(cluster, 3)["weight_digest"] == published[1].digest
    wait_for_health(cluster)
    for origin in cluster.origins[:2]:
        origin.kill()
    assert publish_value(3).version == 4
    assert [item.version for item in weightcast.find_versions()] == [1, 2, 3, 4]
    assert cluster.run_command("fetch", "1", tmp_path / "fetched").returncode == 0


@pytest.mark.parametrize("damage", ["missing_head", "corrupt_head", "corrupt_base"])
def test_restore_serves_an_older_version_only_if_told(start_archive, tmp_path, damage):  # noqa: F811
    archive = start_archive()
    cluster, origin = archive.cluster, archive.origins[0]
    archive.publish_dense()
    archive.publish_dense()
    archive.publish_sparse()
    archive.wait_for_packs()
    wait_for_health(cluster)
    # An origin outside the commit's majority has the pack before it learns the entry.
    wait_until(lambda: read_metrics(cluster, origin)["weightcast_origin_head_version"] == 3)
    assert origin.terminate() == 0
    if damage == "missing_head":
        archive.get_pack_path(origin, 3).unlink()
    else:
        archive.corrupt_chunk(origin, 3 if damage == "corrupt_head" else 2, 0)
    backup = shutil.copytree(origin.data_directory, tmp_path / "backup")
    intact_version = 1 if damage == "corrupt_base" else 2
    command = "restore", backup, "--data-directory", tmp_path / "refused", "--next-version=9"
    assert_fails(cluster, f"directory, or pass --head-version {intact_version}", *command)
    assert_fails(cluster, "cannot serve version 3", *command, "--head-version=3")

    prepare_restore(cluster, backup, "--next-version=9", f"--head-version={intact_version}")
    complete_restore(cluster)
    wait_for_health(cluster)
    assert weightcast.find_versions()[-1].rollback_version == intact_version
    assert cluster.run_command("fetch", "9", tmp_path / "fetched").returncode == 0


def test_revocation_is_refused_while_the_head_has_the_versions_content(start_cluster, tmp_path):
    cluster = start_cluster(origin_count=1, agent_count=1, init_arguments=SHORT_LEASE)
    first, _ = publish_value(1), publish_value(2)
    restore_cluster(cluster, back_up_origin(cluster, 0, tmp_path / "backup"), 10)
    declaration = "--previous-cluster-stopped"
    assert_fails(cluster, "`weightcast revoke 10`", "revoke", "2", declaration)
    assert weightcast.roll_back_to(10).version == 11
    assert_fails(cluster, "`weightcast rollback VERSION`", "revoke", "2", declaration)
    weightcast.roll_back_to(1)
    for version in (2, 10, 11):
        weightcast.revoke_version(version, previous_cluster_stopped=True)
    assert wait_for_output(cluster, 12)["weight_digest"] == first.digest


def test_revocation_fails_if_a_concurrent_rollback_commits_first(start_cluster, monkeypatch):
    start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    publish_value(1)
    publish_value(2)
    store_revocation = LogClient.store_revocation

    async def roll_back_and_store(*arguments, **options):
        if not options["awaits_hosts"]:
            await asyncio.to_thread(weightcast.roll_back_to, 1)
        await store_revocation(*arguments, **options)

    monkeypatch.setattr(LogClient, "store_revocation", roll_back_and_store)
    with pytest.raises(weightcast.ConfigurationError, match=r"1 is revoked, but .*revoke 3`"):
        weightcast.revoke_version(1)


def test_full_archive_takes_new_versions_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(
        agent_count=0,
        gateway_count=0,
        origin_arguments=["--archive-limit-bytes=1500000"],  # About 9 versions.
        init_arguments=[*SHORT_LEASE, "--max-pin-seconds=0.1"],
    )

    def publish_when_there_is_space(value: int) -> None:
        def attempt_publish():
            try:
                return publish_value(value)
            except weightcast.InsufficientSpaceError:
                return None

        wait_until(attempt_publish)

    for value in range(12):
        publish_when_there_is_space(value)
    restore_cluster(cluster, back_up_origin(cluster, 0, tmp_path / "backup"), FAR_VERSION)
    for value in range(12):
        publish_when_there_is_space(value)
    wait_for_health(cluster)
    assert_fails(cluster, "version 12", "fetch", "12", tmp_path / "dropped")
    assert not any("Traceback" in process.read_log() for process in cluster.processes)


def test_restored_archive_keeps_its_reserved_space(start_cluster, tmp_path):
    """Beside the old directory, the default limit would leave none, and cost a version."""
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    publish_value(1)
    backup = back_up_origin(cluster, 0, tmp_path / "backup")
    cluster_id = weightcast.read_settings()["cluster_id"]
    write_marks(backup / "archive", RetentionMarks(cluster_id, peak_bytes=123_456_789))

    asyncio.run(restore_backup(backup, tmp_path / "restored", next_version=2))

    assert read_marks(tmp_path / "restored" / "archive").peak_bytes == 123_456_789


def test_restore_refuses_bad_input_and_changes_nothing(start_cluster, tmp_path):
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    publish_value(1)
    publish_value(2)
    backup, target = back_up_origin(cluster, 0, tmp_path / "backup"), tmp_path / "target"
    corrupt = shutil.copytree(backup, tmp_path / "corrupt")
    (corrupt / LOG_FILE_NAME).write_bytes(b"not a database" * 1000)
    stopped = shutil.copytree(backup, tmp_path / "stopped")
    staged = shutil.copytree(backup, tmp_path / "interrupted" / STAGING_DIRECTORY_NAME)
    live = cluster.origins[0].data_directory
    files = [read_files(directory) for directory in (backup, corrupt, stopped, staged)]
    for message, source, directory, *options in [
        ("an origin runs on", live, target),
        ("is not empty", backup, live),
        ("is not empty", backup, stopped),
        ("overlaps the backup", backup, backup),
        ("overlaps the backup", backup, backup / "inner"),
        ("overlaps the backup", staged, staged.parent),
        ("is no backup", tmp_path / "missing", target),
        ("is corrupt", corrupt, target),
        ("numbers up to 2", backup, target, "--next-version=2"),
        ("at most", backup, target, f"--next-version={2**64}"),
        ("no version 3", backup, target, "--head-version=3"),
    ]:
        options = "--data-directory", directory, "--next-version=9", *options
        assert_fails(cluster, message, "restore", source, *options)
    assert [read_files(directory) for directory in (backup, corrupt, stopped, staged)] == files
    assert publish_value(3).version == 3
    (origin := cluster.origins[0]).kill()
    options = "--listen", origin.address, "--data-directory", target
    assert_fails(cluster, "restore` has failed or was interrupted", "origin", *options)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_restore_that_is_killed_at_any_step_can_be_repeated(start_cluster, tmp_path):
    cluster = start_cluster(
        origin_count=1, agent_count=0, gateway_count=0, init_arguments=SHORT_LEASE
    )
    published = publish_value(1)
    backup = back_up_origin(cluster, 0, tmp_path / "backup")
    (origin,), files = cluster.origins, read_files(backup)
    origin.kill()
    shutil.rmtree(origin.data_directory)

    def run_until_fsync(exit_step: int) -> None:
        steps = itertools.count()
        os.fsync = lambda _: next(steps) == exit_step and os._exit(1)
        asyncio.run(restore_backup(backup, origin.data_directory, 9))

    for exit_step in itertools.count():
        if not (process_id := os.fork()):
            try:
                run_until_fsync(exit_step)
            finally:
                os._exit(2)
        assert os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) == 1
        if (origin.data_directory / LOG_FILE_NAME).exists():
            break
        with pytest.raises(weightcast.ConfigurationError, match="was interrupted"):
            check_restore_is_complete(origin.data_directory)
    assert exit_step > 5 and read_files(backup) == files
    complete_restore(cluster)
    assert weightcast.find_versions()[-1].digest == published.digest
    assert cluster.run_command("fetch", "9", tmp_path / "fetched").returncode == 0
