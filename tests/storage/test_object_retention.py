"""On storage, retention counts the pins of evaluations, and continues across a restart."""

import os
import re
import threading

import pytest
from msgspec.structs import replace

import weightcast
from tests.storage.test_archive_consistency import back_up_origins, restore_origins
from tests.support import s3
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from weightcast.archive.objects import holds
from weightcast.archive.retention_marks import (
    MARKS_FILE_NAME,
    decode_marks,
    read_marks,
    write_marks,
)
from weightcast.config import MIB
from weightcast.origin.content.service import ARCHIVE_DIRECTORY_NAME


def read_saved_marks(archive):
    return read_marks(archive.origins[0].data_directory / ARCHIVE_DIRECTORY_NAME)


def wait_for_whole_scan(proxy):
    def count_scans():
        return sum("segments%2F&" in f"{request.path}&" for request, _ in proxy.exchanges)

    scan_count = count_scans()
    wait_until(lambda: count_scans() >= scan_count + 2)


@pytest.mark.parametrize("is_sparse", [True, False])
def test_versions_whose_indexes_are_unreadable_for_a_while_stay(
    start_archive, origin_proxy, is_sparse
):
    archive = start_archive("--max-pin-seconds=0.5", "--lease-seconds=1", origin_count=1)
    archive.publish_dense()
    (archive.publish_sparse if is_sparse else archive.publish_dense)(6)
    wait_until(lambda: read_saved_marks(archive).first_protected_version == 4)
    archive.kill_cluster()

    def corrupt_oldest_indexes(request, forward):
        response = forward()
        if request.method == "GET" and re.search(r"/indexes/\d+-0+[12]-", request.path):
            response.body = bytes(len(response.body))
        return response

    origin_proxy.fault = corrupt_oldest_indexes
    archive.origins[0].start()
    wait_for_whole_scan(origin_proxy)
    wait_for_whole_scan(origin_proxy)
    origin_proxy.fault = s3.forward_request
    assert len(archive.list_objects("indexes")) == 7
    wait_for_whole_scan(origin_proxy)
    archive.assert_fetchable(1, 7)


def test_a_version_without_an_index_goes_with_the_next_one(start_archive):
    archive = start_archive("--max-pin-seconds=0.5", "--lease-seconds=1", origin_count=1)
    archive.publish_dense(6)
    archive.kill_cluster()
    archive.damage_object(min(archive.list_objects("indexes")), "missing")
    archive.origins[0].command.append("--archive-limit-bytes=1")
    archive.origins[0].start()
    wait_until(lambda: len(archive.bucket.list_prefixes("segments")) == 4)


def test_a_version_that_an_evaluation_pins_stays_archived(start_archive):
    archive = start_archive(
        "--max-pin-seconds=8",
        origin_count=1,
        agent_count=1,
        gateway_count=1,
        origin_arguments=[f"--archive-limit-bytes={15 * MIB}"],
    )
    archive.publish_dense(6)
    archive.cluster.wait_until_serving()
    wait_until(lambda: archive.read_state(archive.origins[0]).first_protected_version == 3)
    gateway = archive.cluster.gateways[0]
    status, text = send_request(archive.cluster, gateway, "/v1/sessions", {"weight_version": 1})
    assert status == 200, text
    wait_until(lambda: 1 in read_saved_marks(archive).pinned_versions)

    archive.publish_dense()

    wait_until(lambda: len(archive.list_objects("indexes")) == 6)
    archive.assert_fetchable(1)


def test_an_origin_without_a_majority_removes_no_version(start_archive, origin_proxy):
    archive = start_archive(
        "--max-pin-seconds=0.5", "--lease-seconds=1", origin_arguments=["--archive-limit-bytes=1"]
    )
    origin_proxy.fault = lambda request, forward: (
        s3.SLOW_DOWN if "/removals/" in request.path else forward()
    )
    archive.publish_dense(5)
    wait_until(lambda: archive.read_state(archive.origins[0]).first_protected_version == 2)
    for origin in archive.origins[1:]:
        origin.pause()
    origin_proxy.fault = s3.forward_request
    wait_for_whole_scan(origin_proxy)
    assert len(archive.list_objects("indexes")) == 5
    for origin in archive.origins[1:]:
        origin.resume()
    wait_until(lambda: len(archive.list_objects("indexes")) == 4)


def test_a_restart_does_not_protect_old_versions_again(start_archive):
    archive = start_archive("--max-pin-seconds=600", origin_count=1)
    archive.publish_dense(6)
    wait_until(lambda: read_saved_marks(archive).head_version == 6)
    (origin,) = archive.origins
    origin.terminate()
    marks = read_saved_marks(archive)
    head_ages = [(age_seconds + 600, version) for age_seconds, version in marks.head_ages]
    write_marks(origin.data_directory / ARCHIVE_DIRECTORY_NAME, replace(marks, head_ages=head_ages))
    origin.command.append("--archive-limit-bytes=1")
    origin.start()
    wait_until(lambda: len(archive.list_objects("indexes")) == 4)


def test_old_versions_are_removed_while_the_head_is_a_rollback(start_archive):
    archive = start_archive("--max-pin-seconds=0.5", "--lease-seconds=1", origin_count=1)
    archive.publish_dense(6)
    archive.weights[weightcast.roll_back_to(1).version] = archive.weights[1]
    archive.origins[0].command.append("--archive-limit-bytes=1")
    archive.origins[0].restart()
    wait_until(lambda: len(archive.list_objects("indexes")) == 4)
    archive.assert_fetchable(4, 5, 6, 7)


def test_a_killed_cluster_blocks_only_the_version_that_it_was_removing(start_archive, origin_proxy):
    def refuse_deletion(request, forward):
        if request.method not in ("POST", "DELETE") or not old.bucket.list_objects("removals"):
            return forward()
        has_begun_deletion.set()
        return s3.SLOW_DOWN

    old = start_archive("--max-pin-seconds=0.5", "--lease-seconds=1", origin_count=1)
    old.publish_dense(7)
    wait_until(lambda: read_saved_marks(old).first_protected_version == 4)
    old.kill_cluster()
    has_begun_deletion, origin_proxy.fault = threading.Event(), refuse_deletion
    old.origins[0].command.append("--archive-limit-bytes=1")
    old.origins[0].start()
    wait_until(has_begun_deletion.is_set)
    old.kill_cluster()
    origin_proxy.fault = s3.forward_request
    # Otherwise `init` watches them for 7 s.
    old.bucket.remove_objects("heartbeats", list(old.bucket.list_objects("heartbeats")))

    start_archive("--max-pin-seconds=900", "--lease-seconds=1", origin_count=1)

    assert [weightcast.roll_back_to(version).version for version in (1, 2)] == [8, 9]
    with pytest.raises(weightcast.VersionUnavailableError):  # The origin may be only paused.
        weightcast.roll_back_to(3)


def test_a_restore_keeps_a_version_that_was_pinned_after_the_backup(start_archive):
    archive = start_archive(
        "--max-pin-seconds=2", "--lease-seconds=2", origin_count=1, agent_count=1, gateway_count=1
    )
    archive.publish_dense(6)
    wait_until(lambda: read_saved_marks(archive).first_protected_version == 3)
    back_up_origins(archive)
    archive.cluster.wait_until_serving()
    gateway = archive.cluster.gateways[0]
    status, text = send_request(archive.cluster, gateway, "/v1/sessions", {"weight_version": 1})
    assert status == 200, text
    wait_until(
        lambda: (
            1 in decode_marks(archive.bucket.read_object(MARKS_FILE_NAME) or b"").pinned_versions
        )
    )
    archive.kill_cluster()
    archive.origins[0].command.append("--archive-limit-bytes=1")

    restore_origins(archive)

    wait_until(lambda: len(archive.bucket.list_objects("indexes")) <= 5)
    assert archive.list_objects("indexes", 1) and not archive.list_objects("indexes", 2)
    archive.assert_fetchable(1)


def test_a_restart_during_an_unmarked_removal_refuses_only_earlier_versions(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish_dense(5)
    wait_until(lambda: len(archive.list_objects("removers")) == 2)
    archive.origins[0].terminate()
    (idle_name,) = (name for name in archive.bucket.list_objects("removers") if ".idle" in name)
    archive.bucket.remove_objects("removers", [idle_name])
    archive.origins[0].start()
    wait_until(lambda: not holds.list_active_removers(archive.bucket))
    archive.publish_dense()
    with pytest.raises(weightcast.VersionUnavailableError, match="rollback-bounds/2"):
        weightcast.roll_back_to(1)
    assert weightcast.roll_back_to(2).version == 7  # It is older than the latest four.
    archive.bucket.remove_objects("rollback-bounds", ["2"])
    assert weightcast.roll_back_to(1).version == 8


def test_limit_of_a_minority_of_the_origins_drops_no_version(start_archive):
    def lower_limit(origin):
        origin.command.append("--archive-limit-bytes=1")
        origin.restart()
        archive.wait_for_origins()

    archive = start_archive("--max-pin-seconds=0.5", "--lease-seconds=1")
    archive.publish_dense(6)
    first, second, _ = archive.origins
    with s3.FaultProxy(os.environ["AWS_ENDPOINT"].removeprefix("http://")) as first_proxy:
        first.environment |= first_proxy.environment
        lower_limit(first)
        wait_until(lambda: archive.read_state(first).first_protected_version == 3)
        wait_for_whole_scan(first_proxy)
        wait_for_whole_scan(first_proxy)
        assert len(archive.list_objects("indexes")) == 6

        lower_limit(second)
        wait_until(lambda: len(archive.list_objects("indexes")) == 4)
