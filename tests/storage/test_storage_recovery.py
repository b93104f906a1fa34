"""Publishing recovers from a full storage, a power loss, damaged log records and bad settings."""

import fnmatch
import json
import os
import threading
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

import weightcast
from tests.support import s3
from tests.support.claims import STALL_PROGRAM, STORAGE_FULL, refuse_every_write
from tests.support.cluster import wait_until
from tests.support.operations import read_metrics, send_request
from tests.support.storage import call_origin
from tests.support.weights import perturb_words
from weightcast.archive.messages import (
    ArchiveState,
    BeginObjectUpload,
    HoldUpload,
    ReadArchiveState,
)
from weightcast.archive.objects import holds
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.log import ArchivedLog
from weightcast.archive.objects.packs import parse_pack_names
from weightcast.archive.retention import PinHorizon
from weightcast.archive.retention_marks import RetentionMarks, decode_marks, encode_marks
from weightcast.errors import (
    ConfigurationError,
    InsufficientSpaceError,
    NotReadyError,
    OperationTimeoutError,
    StorageUnavailableError,
    VersionUnavailableError,
)
from weightcast.format.manifest import MIN_CHUNK_SIZE, FileSpec, Manifest
from weightcast.log.entry import ClusterSettings
from weightcast.origin.content.objects.archive import ObjectArchive
from weightcast.transport.connection import Empty


def read_log_objects(archive):
    return {name: archive.bucket.read_object(name) for name in archive.list_objects("log")}


@pytest.mark.parametrize("method", ["create_object", "write_object"])
def test_a_file_gets_its_name_only_after_its_fsync(tmp_path, monkeypatch, method):
    def record_fsync(descriptor):
        path = Path(f"/proc/self/fd/{descriptor}").readlink()
        if path.is_file():
            states.append((path.read_bytes(), bucket.list_objects("log")))

    bucket, states = Bucket(tmp_path.as_uri()), []
    bucket.create_directory()
    monkeypatch.setattr(os, "fsync", record_fsync)
    getattr(bucket, method)("log/1", b"record" if method == "create_object" else [b"rec", b"ord"])
    assert states == [(b"record", {})]
    assert [path.read_bytes() for path in tmp_path.glob("*/log/*")] == [b"record"]


def test_an_origin_starts_with_an_empty_last_record(start_archive):
    archive = start_archive("--lease-seconds=1", origin_count=1)
    archive.publish_dense(2)
    archive.kill_cluster()
    expected = read_log_objects(archive)
    archive.bucket.write_object(max(expected), [b""])
    archive.origins[0].start()
    archive.wait_for_origins()
    assert list(read_log_objects(archive).items())[:-1] == list(expected.items())  # And a claim.
    archive.publish_sparse()
    archive.assert_fetchable()


def test_missing_and_corrupt_records_are_written_again(start_archive):
    archive = start_archive("--max-pin-seconds=0.5", origin_count=1)
    archive.publish_dense(4)
    expected = read_log_objects(archive)
    for name, damage in zip(list(expected)[::2], ("corrupt", "missing", "missing"), strict=True):
        archive.damage_object(name, damage)
    wait_until(lambda: read_log_objects(archive) == expected)


def test_consecutive_missing_records_with_claims_are_written_again(start_archive):
    old = start_archive(origin_count=1)
    old.publish_dense()
    old.origins[0].terminate()
    archive = start_archive("--max-pin-seconds=0.5", origin_count=1)
    archive.publish_dense(2)
    names, log = list(read_log_objects(archive)), ArchivedLog(archive.bucket)
    expected = list(map(log.read_record, log.list_numbers()))
    # The origin cannot derive the members of another generation's claim.
    expected[:2] = (replace(record, generation=None, claim=None) for record in expected[:2])
    archive.origins[0].pause()
    for name in names[:-1]:
        archive.damage_object(name, "missing")
    archive.origins[0].resume()
    wait_until(lambda: list(map(log.find_record, log.list_numbers())) == expected)


def test_a_full_storage_loses_its_old_versions_and_failed_uploads(
    start_archive, origin_proxy, proxy
):
    archive = start_archive("--max-pin-seconds=0.5", "--lease-seconds=1", origin_count=1)
    archive.publish_dense(6)
    origin_proxy.fault = refuse_every_write
    proxy.fault = lambda request, forward: (
        STORAGE_FULL if "/indexes/" in request.path else forward()
    )
    archive.origins[0].command.append("--archive-limit-bytes=1")
    archive.origins[0].terminate()
    archive.origins[0].start()
    for _ in range(2):
        with pytest.raises(InsufficientSpaceError):
            archive.publish_dense()
    wait_until(lambda: len(archive.bucket.list_prefixes("segments")) == 4 + 1)
    assert holds.list_active_removers(archive.bucket)

    origin_proxy.fault = proxy.fault = s3.forward_request
    archive.publish_dense()
    archive.assert_fetchable(4, 7)
    wait_until(lambda: not holds.list_active_removers(archive.bucket))


def test_a_removal_from_a_full_storage_delays_only_rollbacks_to_old_versions(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish_dense(5)
    archive.bucket.create_object("removers/abc.0", b"")
    with pytest.raises(NotReadyError, match=r"removers/abc\.0"):
        call_origin(archive, 0, HoldUpload(archive.read_update_id(1), 6), Empty)
    with pytest.raises(OperationTimeoutError):
        weightcast.roll_back_to(1, timeout_seconds=2)
    assert weightcast.roll_back_to(2).version == 6
    holds.write_idle_remover(archive.bucket, "abc.0")
    assert weightcast.roll_back_to(1).version == 7


def test_a_replayed_write_of_an_idle_object_leaves_its_remover_active(start_archive, monkeypatch):
    """The removal follows the first write at once, and times have the resolution of S3."""
    bucket = start_archive(origin_count=1).bucket
    list_write_times = bucket.list_write_times
    monkeypatch.setattr(
        bucket,
        "list_write_times",
        lambda prefix: {n: v // 1000 for n, v in list_write_times(prefix).items() if "abc.0" in n},
    )
    holds.write_idle_remover(bucket, "abc.0")
    assert not holds.list_active_removers(bucket, "abc.0")
    (idle_name,) = fnmatch.filter(bucket.list_objects("removers"), "abc.0-*.idle")
    monkeypatch.setattr(holds, "create_with_ballast", Mock(side_effect=InsufficientSpaceError("")))
    holds.begin_removals(bucket, ["0" * 32], "abc.0", "0")
    bucket.create_object(f"removers/{idle_name}", b"")
    with pytest.raises(NotReadyError, match=r"removers/abc\.0-"):
        holds.exclude_unmarked_removal(bucket, 1)


def test_a_partial_full_copy_is_removed_while_publishes_fail(start_archive, proxy):
    archive = start_archive("--max-pin-seconds=0.5", origin_count=1)
    archive.publish_dense()
    archive.publish_sparse()
    name = parse_pack_names(archive.bucket.list_objects("indexes"))[-1]._replace(is_full_copy=True)
    archive.bucket.write_object(name.get_segment_name(0), [b"segment"])
    proxy.fault = refuse_every_write
    for _ in range(2):
        with pytest.raises(InsufficientSpaceError):
            archive.publish_dense()
    wait_until(lambda: not archive.bucket.list_objects(name.segment_prefix))


def test_a_restarted_origin_withdraws_only_the_markers_of_removed_versions(
    start_archive, origin_proxy
):
    """A deletion that the killed process has sent may still take effect."""
    archive = start_archive(
        "--max-pin-seconds=0.5",
        "--lease-seconds=1",
        origin_count=1,
        origin_arguments=["--archive-limit-bytes=1"],
    )
    origin_proxy.fault = lambda request, forward: (
        s3.SLOW_DOWN if request.method in ("POST", "DELETE") else forward()
    )
    archive.publish_dense(5)
    wait_until(lambda: archive.list_objects("removals", 1))
    archive.kill_cluster()
    origin_proxy.fault = s3.forward_request
    (marker_name,) = archive.bucket.list_objects("removals")
    stale_name = f"{'0' * 32}-{marker_name.partition('-')[2]}"
    archive.bucket.create_object(f"removals/{stale_name}", b"")
    archive.origins[0].command.remove("--archive-limit-bytes=1")
    archive.origins[0].start()
    wait_until(lambda: list(archive.bucket.list_objects("removals")) == [marker_name])
    with pytest.raises(weightcast.VersionUnavailableError, match="is being removed"):
        weightcast.roll_back_to(1)
    assert weightcast.roll_back_to(2).version == 6
    archive.assert_fetchable(1)


@pytest.mark.parametrize(
    ("name", "value"), [("AWS_ACCESS_KEY_ID", "key\n"), ("AWS_ENDPOINT", "127.0.0.1:1")]
)
def test_a_malformed_variable_is_a_configuration_error(
    proxy, archive_url, monkeypatch, name, value
):
    monkeypatch.setenv(name, value)
    bucket = Bucket(archive_url)
    for call in (bucket.read_object, bucket.list_objects, lambda n: bucket.write_object(n, [b""])):
        with pytest.raises(ConfigurationError, match="credentials"):
            call("log")


def test_only_a_full_storage_is_reported_as_out_of_space(start_archive, origin_proxy):
    def read_report():
        metrics = read_metrics(archive.cluster, archive.origins[0])
        (origin,) = json.loads(archive.cluster.run_command("status", "--json").stdout)["origins"]
        names = ("out_of_space", "storage_error")
        return origin["state"], [name for name in names if metrics[f"weightcast_origin_{name}"]]

    archive = start_archive(origin_count=1)
    origin_proxy.fault = lambda request, forward: s3.SLOW_DOWN
    wait_until(lambda: read_report() == ("storage_error", ["storage_error"]))
    origin_proxy.fault = refuse_every_write
    wait_until(lambda: read_report() == ("out_of_space", ["out_of_space"]))


def test_an_upload_that_does_not_fit_is_reported_until_another_does(start_archive, proxy):
    def is_out_of_space():
        return read_metrics(archive.cluster, archive.origins[0])["weightcast_origin_out_of_space"]

    archive = start_archive("--max-pin-seconds=0.2", origin_count=1)
    proxy.fault = refuse_every_write
    with pytest.raises(InsufficientSpaceError):
        archive.publish_dense()
    wait_until(is_out_of_space)
    proxy.fault = s3.forward_request
    archive.publish_dense()
    wait_until(lambda: not is_out_of_space())


def test_a_scan_does_not_clear_the_error_of_failing_writes(start_archive, origin_proxy):
    def record_request(request, forward):
        paths.append(request.path)
        return refuse_every_write(request, forward)

    def has_error():
        return "storage_error" in send_request(archive.cluster, archive.origins[0], "/health")[1]

    archive, paths = start_archive("--max-pin-seconds=0.2", origin_count=1), []
    origin_proxy.fault = record_request
    wait_until(has_error)
    paths.clear()
    wait_until(lambda: sum("revocations" in path for path in paths) >= 2)
    assert has_error()
    origin_proxy.fault = s3.forward_request
    wait_until(lambda: not has_error())


def test_a_stalled_storage_is_reported(start_archive):
    archive = start_archive(origin_count=1)
    (origin,), marker_path = archive.origins, archive.directory / "stall"
    program = STALL_PROGRAM.format(marker_path=str(marker_path))
    program += "from weightcast.system import tasks; tasks.WRITE_STALL_SECONDS = 0.1\n"
    archive.restart_with_program(origin, program)
    marker_path.touch()
    wait_until(lambda: read_metrics(archive.cluster, origin)["weightcast_origin_storage_error"])
    marker_path.unlink()
    wait_until(lambda: not read_metrics(archive.cluster, origin)["weightcast_origin_storage_error"])


def test_the_library_opens_no_directory_before_its_file_system_answers(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "statvfs", Mock(side_effect=TimeoutError))
    monkeypatch.setattr("obstore.store.LocalStore", open_store := Mock())
    with pytest.raises(ConfigurationError):
        Bucket(tmp_path.as_uri()).write_object("log/1", [b"record"])
    assert not open_store.called


def test_an_unmounted_archive_is_neither_empty_nor_created_again(tmp_path):
    bucket = Bucket((mount_point := tmp_path / "mount").as_uri())
    bucket.create_directory()
    bucket.write_object("log/1", [b"record"])
    mount_point.rename(tmp_path / "device")
    mount_point.mkdir()
    for call in (bucket.read_object, bucket.list_objects, lambda n: bucket.create_object(n, b"")):
        with pytest.raises(StorageUnavailableError):
            call("log/1")
    with pytest.raises(ConfigurationError):
        Bucket(bucket.url).write_object("log/2", [b"record"])
    assert not any(mount_point.iterdir())
    (tmp_path / "device").rename(mount_point)
    assert bucket.read_object("log/1") == b"record"


def test_a_new_cluster_keeps_the_ages_of_the_versions(start_archive):
    def read_first_protected_version(archive):
        return call_origin(archive, 0, ReadArchiveState(), ArchiveState).first_protected_version

    old = start_archive("--max-pin-seconds=0.2", origin_count=1)
    old.publish_dense(5)
    wait_until(lambda: read_first_protected_version(old) == 2)
    old.publish_dense()
    wait_until(lambda: b'"head_version":6' in (old.bucket.read_object("retention.json") or b""))
    old.kill_cluster()
    old.bucket.remove_objects("heartbeats", list(old.bucket.list_objects("heartbeats")))
    new = start_archive("--max-pin-seconds=900", origin_count=1)
    assert read_first_protected_version(new) in (2, 3)


def test_an_expired_token_is_a_configuration_error(proxy, archive_url):
    proxy.fault = lambda *_: s3.Response(400, b"<Error><Code>ExpiredToken</Code></Error>")
    with pytest.raises(ConfigurationError, match="ExpiredToken"):
        Bucket(archive_url).read_object("log")


def test_a_first_publish_waits_through_an_outage(start_archive, proxy):
    archive, paths = start_archive(origin_count=1), []
    archive.publish_dense()
    proxy.fault = lambda request, forward: paths.append(request.path) or s3.SLOW_DOWN
    with weightcast.Publisher() as publisher:
        future = publisher.publish_async(archive.weights[1], timeout_seconds=120)
        wait_until(lambda: future.done() or len(paths) > 12)  # Beyond the library's retries.
        proxy.fault = s3.forward_request
        assert future.result().version == 2


@pytest.mark.parametrize("stalled_method", ["GET", "PUT"])
def test_a_stalled_request_does_not_outlast_the_timeout(start_archive, proxy, stalled_method):
    def stall_index(request, forward):
        if request.method == stalled_method and "/indexes/" in request.path:
            timely_returns.append(has_returned.wait(30))
        return forward()

    archive, has_returned, timely_returns = start_archive(origin_count=1), threading.Event(), []
    archive.publish_dense()
    proxy.fault = stall_index
    with weightcast.Publisher() as publisher:
        with pytest.raises(OperationTimeoutError):
            publisher.publish(archive.weights[1], timeout_seconds=4)
        has_returned.set()
    assert all(timely_returns)


def test_a_new_learner_replaces_a_head_whose_header_is_lost_only_without_the_check(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    archive.publish_sparse()
    archive.damage_object(min(archive.list_objects("segments", 1)), "missing")
    with weightcast.Publisher() as archive.publisher:
        for weights in ({"other": np.zeros(8)}, {"x": archive.weights[2]["w"]}):  # Of equal size.
            with pytest.raises(VersionUnavailableError, match="allow_schema_change"):
                archive.publish(weights)
        weights = {"w": perturb_words(archive.weights[2]["w"], 0.01)}
        archive.publish(weights, allow_schema_change=True)
    archive.assert_fetchable(3)


def create_object_archive(directory, log, horizon):
    settings = ClusterSettings("cluster", 60, 900, archive_url=directory.as_uri())
    peers, log.store_models = Mock(config=Mock(origins=["a"])), AsyncMock()
    archive = ObjectArchive(settings, Mock(), log, Mock(), peers, Mock(horizon=horizon), 0, None)
    archive.catalog.bucket.create_directory()
    return archive


@pytest.mark.parametrize("stored_version", [9, 2])
async def test_a_starting_origin_keeps_the_archived_ages(tmp_path, stored_version):
    log, horizon = Mock(chosen_version=stored_version, head=Mock(version=9)), PinHorizon()
    archive = create_object_archive(tmp_path, log, horizon)
    content = encode_marks(RetentionMarks("cluster", 5, 9))
    archive.catalog.bucket.write_object("retention.json", [content])
    archive._archiver, archive._claimant = AsyncMock(), AsyncMock()
    archive._archiver.import_log.side_effect = lambda: log.configure_mock(chosen_version=9)
    await archive.import_archive()
    await archive._marks.store_marks()
    assert archive.catalog.bucket.read_object("retention.json") == content
    assert horizon.first_protected_version == 5


async def test_a_retry_of_the_import_adopts_the_archived_ages(tmp_path):
    log, horizon = Mock(chosen_version=2), PinHorizon()
    archive = create_object_archive(tmp_path, log, horizon)
    content = encode_marks(RetentionMarks("cluster", 5, 9))
    archive.catalog.bucket.write_object("retention.json", [content])
    archive._archiver, archive._claimant = AsyncMock(), AsyncMock()
    archive._archiver.import_log.side_effect = lambda: log.configure_mock(chosen_version=9)
    archive._claimant.acquire_ownership.side_effect = [StorageUnavailableError("outage"), None]
    with pytest.raises(StorageUnavailableError):
        await archive.import_archive()
    await archive.import_archive()
    assert horizon.first_protected_version == 5


@pytest.mark.parametrize(
    ("majority_result", "own_versions", "expected_versions"),
    [
        (OperationTimeoutError("no majority"), [], [1]),
        (OperationTimeoutError("no majority"), [2], [1, 2]),
        ({3, 9}, [2], [2, 3, 9]),
    ],
)
async def test_only_an_origin_with_a_majority_removes_pins_from_the_marks(
    tmp_path, majority_result, own_versions, expected_versions
):
    log, horizon = Mock(chosen_version=10, head=Mock(version=10)), PinHorizon()
    archive = create_object_archive(tmp_path, log, horizon)
    archive._marks._read_pinned_versions = AsyncMock(side_effect=[majority_result])
    bucket = archive.catalog.bucket
    bucket.write_object("retention.json", [encode_marks(RetentionMarks("cluster", 5, 10, [1]))])
    horizon.raise_to(5)
    horizon.record_pins(own_versions, 0.0)
    horizon.has_all_pins.set()
    await archive._marks.store_marks()
    assert decode_marks(bucket.read_object("retention.json")).pinned_versions == expected_versions


async def test_an_upload_of_a_lost_epoch_supersedes_no_other(tmp_path):
    archive = create_object_archive(tmp_path, Mock(highest_epoch=5, head=None), PinHorizon())
    manifest = Manifest("0" * 32, (FileSpec("file", 1),), MIN_CHUNK_SIZE)
    for epoch in (9, 5):
        archive.uploads.begin_upload(Mock(), BeginObjectUpload(manifest, epoch, 1))
    assert archive._retention.latest_order == (5, 1)


async def test_restored_cluster_frees_unpinned_versions_at_once(tmp_path):
    archive = create_object_archive(tmp_path, Mock(chosen_version=9), horizon := PinHorizon())
    archive.catalog.bucket.write_object(
        "retention.json", [encode_marks(RetentionMarks("cluster", 5, 9))]
    )
    await archive._marks.import_marks()
    assert not horizon.is_protected(1)
