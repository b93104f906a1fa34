"""Each fault of a real S3 server gives a clear error or a retry, and loses nothing."""

import itertools
import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import weightcast
from tests.support import s3
from tests.support.cluster import wait_until
from tests.support.weights import generate_bf16_words, perturb_words
from weightcast.archive.objects import packs
from weightcast.archive.objects.bucket import Bucket, validate_archive_url
from weightcast.archive.objects.log import ArchivedLog, LogRecord
from weightcast.config import MIB
from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    ConnectionFailedError,
    OperationTimeoutError,
    PublisherFencedError,
    PublishOutcomeUnknownError,
    VersionUnavailableError,
)
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.log.entry import LogEntry
from weightcast.publisher import segment_writer
from weightcast.publisher.window_encoder import WindowEncoder


def test_throttling_cut_uploads_and_lost_replies_are_retried(start_archive, proxy, origin_proxy):
    archive = start_archive()
    attempt_counts = Counter()

    def fail_first_attempts(request, forward):
        attempt_counts[request.method, request.path] += 1
        match attempt_counts[request.method, request.path]:
            case 1:
                return s3.SLOW_DOWN
            case 2:
                return None
            case 3:
                forward()
                return None
        return forward()

    proxy.fault = origin_proxy.fault = fail_first_attempts
    archive.publish({"w": np.random.default_rng(0).integers(0, 1 << 16, 20 * MIB, np.uint16)})
    archive.publish_sparse()
    proxy.fault = origin_proxy.fault = s3.forward_request
    assert len(archive.list_objects("segments", 1)) == 4  # With the copy of the index.
    assert not [path for _, path in attempt_counts if "uploads" in path], "a multipart upload began"
    archive.assert_fetchable()


def test_an_outage_in_mid_publish_delays_it_or_publishes_nothing(start_archive, proxy):
    archive = start_archive()
    archive.publish_dense()
    weights = {"w": perturb_words(archive.weights[1]["w"], 0.01)}
    failures = []
    proxy.fault = lambda request, forward: (
        failures.append(request.path) if prefix in request.path else forward()
    )
    for prefix in ("indexes", "segments"):  # noqa: B007
        with pytest.raises(OperationTimeoutError, match=f"nothing was published.*{archive.url}"):
            archive.publisher.publish(weights, timeout_seconds=3)
    earlier = set(failures)
    future = archive.publisher.publish_async(weights)
    wait_until(lambda: sum(path not in earlier for path in failures) > 12)  # Beyond the library's.
    proxy.fault = s3.forward_request
    assert future.result().version == 2
    archive.weights[2] = weights
    archive.assert_fetchable()
    assert archive.count_stored_bytes(2) < 0.1 * archive.count_stored_bytes(1)
    kept_bytes = archive.count_stored_bytes(1) + archive.count_stored_bytes(2)
    wait_until(lambda: archive.count_stored_bytes() == kept_bytes)


def test_a_slow_storage_bounds_the_requests_and_gets_compressed_chunks(
    start_archive, proxy, monkeypatch
):
    archive, active_paths, active_counts = start_archive(), set(), []

    def delay_request(request, forward):
        active_paths.add(request.path)
        active_counts.append(len(active_paths))
        time.sleep(0.5)
        active_paths.remove(request.path)
        return forward()

    proxy.fault = delay_request
    monkeypatch.setattr(segment_writer, "DENSE_SEGMENT_SIZE", 1)  # One chunk each.
    archive.publish({"w": generate_bf16_words(20 * MIB)})  # The first 16 MiB precede any request.
    assert max(active_counts) <= segment_writer.MAX_REQUEST_COUNT
    assert archive.count_stored_bytes(1) < 0.9 * 40 * MIB
    proxy.fault = s3.forward_request
    archive.assert_fetchable()


def test_a_stalled_last_request_is_sent_again(start_archive, proxy, monkeypatch, caplog):
    archive, is_resumed, request_indexes = start_archive(), threading.Event(), itertools.count()

    def stall_first_request(request, forward):
        if next(request_indexes) == 0:
            is_resumed.wait(120)
        return forward()

    proxy.fault = stall_first_request
    monkeypatch.setattr(segment_writer, "DENSE_SEGMENT_SIZE", 1)
    caplog.set_level("INFO", "weightcast.publisher")
    archive.publish_dense()
    is_resumed.set()
    assert re.search(r"published: version=1 .* flush_seconds=.* hedged_count=[1-9]", caplog.text)
    archive.assert_fetchable()


def test_an_outage_delays_a_late_host_and_is_not_reported_as_a_lost_version(
    start_archive, origin_proxy
):
    archive = start_archive()
    archive.publish_dense()
    archive.publisher.close()
    origin_proxy.fault = lambda request, forward: s3.SLOW_DOWN
    archive.add_host()
    with pytest.raises(ConnectionFailedError, match=f"{archive.url}.*SlowDown"):
        archive.fetch(1)
    wait_until(lambda: "SlowDown" in archive.cluster.run_command("status", "--json").stdout)
    origin_proxy.fault = s3.forward_request
    archive.wait_for_hosts(1)
    archive.assert_fetchable()


def test_a_version_is_not_acknowledged_until_its_entry_is_archived(start_archive, origin_proxy):
    archive = start_archive()
    archive.publish_dense()
    weights = {"w": perturb_words(archive.weights[1]["w"], 0.01)}
    record_name = "/log/000000000003"  # Of version 2. An origin may still be writing version 1's.
    origin_proxy.fault = lambda request, forward: (
        s3.SLOW_DOWN if request.method == "PUT" and record_name in request.path else forward()
    )
    with pytest.raises(PublishOutcomeUnknownError, match="its entry is not archived"):
        archive.publisher.publish(weights, request_id="step-2", timeout_seconds=5)
    origin_proxy.fault = s3.forward_request
    assert archive.publish(weights, request_id="step-2").version == 2
    archive.kill_cluster()
    assert ArchivedLog(archive.bucket).find_last_record().head_version == 2


def test_wrong_credentials_or_storage_are_named_and_change_nothing(
    start_archive, proxy, origin_proxy, monkeypatch
):
    archive = start_archive(should_initialize=False)
    cluster, origin = archive.cluster, archive.origins[1]

    def run_init(url=archive.url):
        return cluster.run_command("init", "--archive-url", url)

    assert "NoSuchBucket" in run_init("s3://absent-bucket/run").stderr
    origin_proxy.fault = lambda request, forward: (
        s3.Response(200, headers=(("ETag", "0"),)) if (reply := forward()).status == 412 else reply
    )
    assert "despite `If-None-Match: *`" in run_init().stderr
    origin_proxy.fault = s3.forward_request
    origin.environment["AWS_SECRET_ACCESS_KEY"] = "wrong-secret"
    origin.restart()
    error = run_init().stderr.splitlines()[-1]
    assert f"origin {origin.address}" in error and "SignatureDoesNotMatch" in error
    origin.environment |= s3.CREDENTIALS
    origin.restart()
    assert run_init().returncode == 0
    assert "cannot be changed" in run_init(f"{archive.url}-other").stderr

    with monkeypatch.context() as patch, weightcast.Publisher() as publisher:
        patch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret")
        with pytest.raises(ConfigurationError, match=r"SignatureDoesNotMatch.*credentials") as info:
            publisher.publish({"w": np.zeros(8)})
    assert "wrong-secret" not in str(info.value)
    proxy.fault = lambda request, forward: s3.Response(200, headers=(("ETag", "0"),))
    with pytest.raises(ConfigurationError, match="must see the same storage"):
        archive.publish_dense()
    proxy.fault = s3.forward_request
    archive.publish_dense()
    archive.assert_fetchable(1)
    result = cluster.run_command("versions", "--archive-url", f"{archive.url}-other")
    assert "there is no archive at" in result.stderr


def test_a_damaged_object_is_reported_and_loses_no_version(start_archive):
    archive = start_archive()
    for damage in ("overwritten", "missing", "truncated"):
        archive.publish_dense()
        archive.publish_sparse()
        version = len(archive.weights)
        archive.damage_object(next(iter(archive.list_objects("segments", version - 1))), damage)
        # The read through the origins tells them of a changed byte before their scrub does.
        for archive.is_fetch_direct in (True, False) if damage == "overwritten" else (True,):
            with pytest.raises(VersionUnavailableError, match=r"no longer archived"):
                archive.fetch(version)
        archive.publish_sparse(2)
        archive.assert_fetchable(version + 1, version + 2)
        archive.wait_until_fetchable(version - 1, version)
        assert archive.count_stored_bytes(version + 2) < 0.2 * MIB


@pytest.mark.parametrize("is_digest_recomputed", [False, True])
def test_a_payload_damaged_in_the_learner_loses_no_later_version(
    start_archive, monkeypatch, is_digest_recomputed
):
    def damage_result(result):
        if result.encoding is not Encoding.DELTA:
            return result
        payload = result.payload[:-1] + bytes([result.payload[-1] ^ 1])
        digest = hash_chunk(payload) if is_digest_recomputed else result.row.payload_digest
        return result._replace(payload=payload, row=result.row._replace(payload_digest=digest))

    def encode_damaged_window(*arguments, **options):
        return list(map(damage_result, encode_window(*arguments, **options)))

    archive, encode_window = start_archive(), WindowEncoder.encode_window
    archive.publish_dense()
    with monkeypatch.context() as patch:
        patch.setattr(WindowEncoder, "encode_window", encode_damaged_window)
        archive.publish_sparse()
    archive.publish_sparse(2)
    archive.assert_fetchable(*range(2 + is_digest_recomputed, 5))


def test_a_superseded_upload_is_removed_and_cannot_complete(start_archive, proxy):
    archive, is_resumed = start_archive(), threading.Event()
    stalled_paths = []

    def stall_first_index(request, forward):
        if "/indexes/" in request.path and not stalled_paths:
            stalled_paths.append(request.path)
            is_resumed.wait(60)
        return forward()

    proxy.fault = stall_first_index
    with weightcast.Publisher() as stalled_publisher:
        future = stalled_publisher.publish_async({"w": np.zeros(MIB, np.uint16)})
        (name,) = packs.parse_pack_names([wait_until(lambda: stalled_paths)[0].rpartition("/")[2]])
        archive.publish_dense()
        wait_until(lambda: not packs.list_pack_objects(archive.bucket, name).names)
        is_resumed.set()
        assert isinstance(future.exception(), PublisherFencedError)
    archive.publish_sparse()
    wait_until(lambda: len(archive.list_objects("indexes")) == 2)
    archive.assert_fetchable(1, 2)


def test_a_log_of_several_listing_pages_is_read_whole(proxy, archive_url):
    log = ArchivedLog(bucket := Bucket(archive_url))
    records, entries = [], []
    for number in range(1, 1011):
        if has_entry := number % 500 not in (1, 2):  # Two clusters in a row publish nothing.
            entries.append(LogEntry(len(entries) + 1, "digest", "update", "", 1, str(number), {}))
        records.append(LogRecord(number, "id", len(entries), entries[-1] if has_entry else None))
    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(log.append_record, records)) == records
    assert log.find_last_record() == records[-1]
    assert any("continuation-token" in request.path for request, _ in proxy.exchanges)
    assert log.read_entries(range(1, len(entries) + 1)) == entries
    assert log.read_entries(range(498, 500)) == entries[497:499]
    assert log.append_record(LogRecord(1010, "other", 0, None)) == records[-1]
    bucket.write_object("log/000000000004", [b"damaged"])
    with pytest.raises(ChecksumMismatchError, match=r"log/000000000004 .* is corrupt"):
        log.read_entries(range(2, 3))
    assert log.read_entries(range(9, 10)) == [entries[8]]


@pytest.mark.parametrize(
    "url",
    [
        "/directory",
        "file://directory",
        "https://host/bucket",
        "s3://",
        "s3://key:secret@bucket",
        "az://container?sig=secret",
    ],
)
def test_an_unusable_url_is_refused_without_showing_its_secret(url):
    with pytest.raises(ConfigurationError, match="archive_url") as info:
        validate_archive_url(url)
    assert "secret" not in str(info.value)
