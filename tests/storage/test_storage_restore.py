"""`weightcast init --next-version` on an archive whose storage has returned to a backup."""

import asyncio
import json
import os
import shutil
import time
from types import SimpleNamespace

import numpy
import pytest

import weightcast
from tests.operations.test_restore import (
    FAR_VERSION,
    REQUEST,
    SHORT_LEASE,
    assert_fails,
    assert_session_is_expired,
    publish_value,
    wait_for_health,
    wait_for_output,
)
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from tests.support.restore import replace_with_copy
from tests.support.storage import call_origin
from tests.support.upgrade_fixture import post_json
from weightcast.archive.messages import ArchiveEntries, RestoreArchive, RestorePlan
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.claims import register_cluster
from weightcast.archive.objects.holds import write_rollback_bound
from weightcast.archive.objects.log import ArchivedLog, LogRecord
from weightcast.archive.objects.restore import restore_archive
from weightcast.archive.objects.setup import declare_restore
from weightcast.cli.init import DEFAULT_LEASE_SECONDS
from weightcast.log.entry import ClusterSettings, LogEntry
from weightcast.transport.connection import Empty

FAR_OPTION = f"--next-version={FAR_VERSION}"


@pytest.fixture
def storage(tmp_path):
    (directory := tmp_path / "archive").mkdir()
    return directory


def start_empty_origins(cluster, storage=None, backup=None) -> None:
    for origin in cluster.origins:
        origin.kill()
    if backup is not None:
        replace_with_copy(backup, storage)
    for origin in cluster.origins:
        origin.restart(erase_data=True)


def get_init_command(storage, *options: str) -> list[str]:
    if not any(option.startswith("--next-version") for option in options):
        options += ("--previous-cluster-stopped",)
    return ["init", f"--archive-url={storage.as_uri()}", *SHORT_LEASE, *options]


def run_init(cluster, storage, *options: str) -> str:
    result = cluster.run_command(*get_init_command(storage, *options))
    assert result.returncode == 0, result.stderr
    return result.stdout


def list_versions(cluster, *options: str) -> list[int]:
    result = cluster.run_command("versions", "--json", *options)
    return [row["version"] for row in json.loads(result.stdout)]


def test_restored_storage_reuses_no_version_number(start_cluster, storage, tmp_path):
    url_option = f"--archive-url={storage.as_uri()}"
    cluster = start_cluster(agent_count=1, init_arguments=SHORT_LEASE, archive_url=storage.as_uri())
    first, second = publish_value(1), publish_value(2)
    kept_output = wait_for_output(cluster, 2)
    backup = shutil.copytree(storage, tmp_path / "backup")
    (survivor := weightcast.Publisher()).publish({"w": numpy.zeros(20_000)})
    lost_output = wait_for_output(cluster, 3)
    session_id = post_json(cluster, "/v1/sessions", {})["session_id"]
    start_empty_origins(cluster, storage, backup)
    assert run_init(cluster, storage, FAR_OPTION).startswith("Restored")

    restored_output = wait_for_output(cluster, FAR_VERSION)
    assert restored_output["weight_digest"] == second.digest
    assert_session_is_expired(cluster, session_id)
    evaluation = post_json(cluster, "/v1/completions", REQUEST | {"weight_version": 1})
    assert evaluation["weight_digest"] == first.digest
    with survivor, pytest.raises(weightcast.ConfigurationError, match="create a new Publisher"):
        survivor.publish({"w": numpy.ones(20_000)})
    assert publish_value(4).version == FAR_VERSION + 1
    for options in ([], [url_option]):
        assert list_versions(cluster, *options) == [1, 2, FAR_VERSION, FAR_VERSION + 1]
        assert_fails(cluster, "version 3 names nothing", "fetch", "3", tmp_path / "lost", *options)
    result = cluster.run_command("fetch", str(FAR_VERSION), tmp_path / "fetched", url_option)
    assert result.returncode == 0, result.stderr
    for outputs, exit_status in [([kept_output, restored_output], 0), ([lost_output], 3)]:
        lines = [json.dumps({"request": REQUEST, "response": output}) for output in outputs]
        (path := tmp_path / "records.jsonl").write_text("\n".join(lines))
        assert cluster.run_command("audit", path, url_option).returncode == exit_status
    assert not any("Traceback" in process.read_log() for process in cluster.processes)


def test_stopped_host_and_later_cluster_follow_the_declaration(start_cluster, storage, tmp_path):
    """The second agent is down until a later cluster runs, whose `init` declares nothing."""
    cluster = start_cluster(
        origin_count=1, agent_count=2, init_arguments=SHORT_LEASE, archive_url=storage.as_uri()
    )

    def wait_for_worker(index: int, version: int) -> None:
        def is_served() -> bool:
            status, text = send_request(cluster, cluster.workers[index], "/v1/completions", REQUEST)
            return status == 200 and json.loads(text)["weight_version"] == version

        wait_until(is_served)

    publish_value(1)
    backup = shutil.copytree(storage, tmp_path / "backup")
    publish_value(2)
    for index in (0, 1):
        wait_for_worker(index, 2)
    cluster.agents[1].terminate()
    start_empty_origins(cluster, storage, backup)
    run_init(cluster, storage)
    assert publish_value(3).version == 2  # Undeclared, so the number is reused.
    command = f"weightcast init --archive-url {storage.as_uri()} --next-version N"
    wait_until(lambda: command in send_request(cluster, cluster.agents[0], "/health")[1])
    assert_fails(cluster, "on empty directories", *get_init_command(storage, FAR_OPTION))

    start_empty_origins(cluster)
    run_init(cluster, storage, FAR_OPTION, "--head-version=1")
    wait_for_worker(0, FAR_VERSION)
    assert run_init(cluster, storage, FAR_OPTION).startswith("Already initialized")
    cluster.origins[0].restart()  # Its head is the restore's entry.
    wait_for_health(cluster)
    start_empty_origins(cluster)
    run_init(cluster, storage)
    cluster.agents[1].start()
    wait_for_worker(1, FAR_VERSION)
    assert list_versions(cluster) == [1, 2, FAR_VERSION]
    assert not any("Traceback" in process.read_log() for process in cluster.processes)


def test_retention_and_record_repair_handle_the_skip(start_cluster, storage, tmp_path):
    options = [*SHORT_LEASE, "--max-pin-seconds=0.1"]
    cluster = start_cluster(
        origin_count=1,
        agent_count=0,
        gateway_count=0,
        origin_arguments=["--archive-limit-bytes=1000000"],  # About 6 versions.
        init_arguments=options,
        archive_url=storage.as_uri(),
    )
    publish_value(1)
    start_empty_origins(cluster)
    run_init(cluster, storage, *options, FAR_OPTION)
    log = ArchivedLog(Bucket(storage.as_uri()))
    for value in range(10):
        publish_value(value)
    fetch_command = "fetch", str(FAR_VERSION), tmp_path / "fetched"
    wait_until(lambda: len(list(storage.glob("*/indexes/*"))) < 8)
    assert_fails(cluster, "no longer archived", *fetch_command)

    for number in (3, 2, 5):  # The restore's record, and the entries around it.
        record = log.read_record(number)
        (path,) = storage.glob(f"*/log/{number:012d}")
        path.unlink()
        wait_until(path.exists)
        assert log.read_record(number) == record
    assert not any("Traceback" in process.read_log() for process in cluster.processes)


def test_declaration_refuses_bad_input_and_can_be_repeated(start_cluster, storage, tmp_path):
    url = storage.as_uri()
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0, archive_url=url)
    for value in (1, 2, 3):
        publish_value(value)
    weightcast.revoke_version(2)
    assert cluster.origins[0].terminate() == 0
    shutil.rmtree(max(storage.glob("*/segments/*"), key=lambda path: path.stat().st_mtime_ns))
    start_empty_origins(cluster)
    log = ArchivedLog(Bucket(url))
    last_record = log.find_last_record()
    for message, *options in [
        ("numbers up to 3", "--next-version=3"),
        ("at most", f"--next-version={2**64}"),
        ("no version 4", FAR_OPTION, "--head-version=4"),
        ("it is revoked", FAR_OPTION, "--head-version=2"),
        ("pass --head-version 1", FAR_OPTION),
        ("needs --next-version", "--head-version=1"),
    ]:
        assert_fails(cluster, message, *get_init_command(storage, *options))
    assert_fails(cluster, "needs --archive-url", "init", FAR_OPTION)
    assert_fails(cluster, "no version to serve", *get_init_command(tmp_path / "new", FAR_OPTION))
    assert log.find_last_record() == last_record

    register_cluster(Bucket(url), "interrupted")  # That `init` ends after it has written the entry.
    plan = asyncio.run(
        restore_archive(RestoreArchive(url, "interrupted", 9, {"default": 1}, should_write=True))
    )
    assert plan.lease_seconds == DEFAULT_LEASE_SECONDS
    run_init(cluster, storage, "--next-version=9", "--head-version=1", "--lease-seconds=1")
    assert list_versions(cluster) == [1, 2, 3, 9]


@pytest.mark.parametrize(("previous_seconds", "new_seconds"), [(0.3, 0.01), (0.01, 0.3)])
async def test_entry_is_written_only_after_the_longer_lease(previous_seconds, new_seconds):
    call_times = {}

    async def record_call(request, reply_type, timeout_seconds):
        call_times[request.should_write] = time.monotonic()
        return RestorePlan(previous_seconds)

    settings = ClusterSettings("cluster", new_seconds, 1.0, restored_version=9)
    await declare_restore(SimpleNamespace(call=record_call), settings, {}, 60, lambda _: None)
    assert call_times[True] - call_times[False] > 0.29


def test_archived_log_finds_every_version_among_claims_and_skips(storage):
    (bucket := Bucket(storage.as_uri())).create_directory()
    log, head_version = ArchivedLog(bucket), 0
    versions = [None, 1, 2, None, 5, None, None, 6, 7, FAR_VERSION, None, FAR_VERSION + 1, None]
    for number, version in enumerate(versions, 1):
        entry = None
        if version is not None:
            skipped_count, head_version = version - 1 - head_version, version
            entry = LogEntry(version, "", "", "", 1, "", {}, skipped_count=skipped_count)
        log.append_record(LogRecord(number, "cluster", head_version, entry))
    published = list(filter(None, versions))
    for version in [*range(1, 15), FAR_VERSION, FAR_VERSION + 1]:
        expected = [item for item in published if item >= version]
        assert [e.version for e in log.read_entries(range(version, head_version + 1))] == expected
        assert [e.version for e in log.read_entries(range(version, version + 1))] == expected[:1]


def test_restore_refuses_a_version_below_the_rollback_bound(start_cluster, storage):
    cluster = start_cluster(
        origin_count=1,
        agent_count=0,
        gateway_count=0,
        init_arguments=SHORT_LEASE,
        archive_url=storage.as_uri(),
    )
    for value in range(1, 7):
        publish_value(value)
    write_rollback_bound(Bucket(storage.as_uri()), 2)
    with pytest.raises(weightcast.VersionUnavailableError, match="rollback-bounds/2"):
        weightcast.roll_back_to(1)
    start_empty_origins(cluster)
    result = cluster.run_command(*get_init_command(storage, FAR_OPTION, "--head-version=1"))
    assert result.returncode != 0, result.stdout
    assert "rollback-bounds/2" in result.stderr


def test_origin_that_resumes_after_a_restore_changes_nothing(start_cluster, storage, tmp_path):
    """Its last record is beyond the restored log's tail, so no record takes its next number."""
    options = {"origin_count": 1, "agent_count": 0, "gateway_count": 0}
    old = start_cluster(**options, init_arguments=SHORT_LEASE, archive_url=storage.as_uri())
    with weightcast.Publisher() as publisher:
        publisher.publish({"w": numpy.zeros(20_000)})
        old.origins[0].kill()
        backup = shutil.copytree(storage, tmp_path / "backup")
        old.origins[0].start()
        for value in range(1, 8):
            publisher.publish({"w": numpy.full(20_000, float(value))})
    old.origins[0].pause()
    os.waitpid(old.origins[0].pid, os.WUNTRACED)
    replace_with_copy(backup, storage)
    new = start_cluster(**options, should_initialize=False)
    run_init(new, storage, FAR_OPTION)
    archived_log = ArchivedLog(Bucket(storage.as_uri()))
    numbers = archived_log.list_numbers()

    old.origins[0].resume()
    with pytest.raises(weightcast.ConfigurationError, match="no registration of cluster_id"):
        call_origin(SimpleNamespace(cluster=old), 0, ArchiveEntries(0), Empty)

    assert archived_log.list_numbers() == numbers
    assert publish_value(9).version == FAR_VERSION + 1
