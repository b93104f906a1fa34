"""The leases and hosts of an archive's earlier cluster outlast the failures of later clusters."""

import pytest

import weightcast
from tests.storage.test_archive_consistency import read_cluster_id, read_replica_state
from tests.support.cluster import wait_until
from tests.support.storage import call_origin
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.ownership import (
    claim_archive,
    read_heartbeat,
    read_previous_leases,
    register_cluster,
    write_heartbeat,
)
from weightcast.errors import OperationTimeoutError, PublishOutcomeUnknownError
from weightcast.log.entry import ClusterSettings
from weightcast.log.lease_table import UNKNOWN_HOLDER_ID
from weightcast.log.messages import AcquireLease, InitializeReplica, LeaseRecord, Vote


def kill_cluster_with_lease(start_archive):
    """Leave version 1 in the archive, and a heartbeat that names a lease of 600 s on it."""
    old = start_archive("--lease-seconds=600", origin_count=1)
    old.publish_dense()
    old.call_origin(old.origins[0], AcquireLease(read_cluster_id(old), "host", 1, 1, 600.0), Vote)
    old.kill_cluster()
    return old


def abort_init_after_claim(bucket, cluster_id):
    register_cluster(bucket, cluster_id)
    assert claim_archive(bucket, cluster_id).cluster_id == cluster_id


def assert_previous_host_is_awaited(archive):
    archive.publish_dense(3)
    weightcast.revoke_version(2, timeout_seconds=20)
    with pytest.raises(OperationTimeoutError, match="previous-cluster"):
        weightcast.revoke_version(1, timeout_seconds=2)
    with pytest.raises(PublishOutcomeUnknownError, match=r"at most [56]\d\d s .*previous-cluster"):
        weightcast.roll_back_to(3, timeout_seconds=3)


def test_previous_host_is_awaited_after_an_aborted_init(start_archive):
    abort_init_after_claim(kill_cluster_with_lease(start_archive).bucket, "aborted")
    assert_previous_host_is_awaited(start_archive(origin_count=1))


def test_heartbeats_of_all_earlier_clusters_count_until_the_owner_writes_one(tmp_path):
    bucket = Bucket(tmp_path.as_uri())
    bucket.create_directory()
    write_heartbeat(bucket, 0, "second", "b0", [LeaseRecord("", 0, 7, 600.0)], "table")
    records = [LeaseRecord("", 0, 3, 60.0), LeaseRecord("", 0, -1, 900.0)]
    write_heartbeat(bucket, 1, "first", "a0,a1", records, "table")
    abort_init_after_claim(bucket, "owner")
    assert read_previous_leases(bucket) == [
        LeaseRecord("previous-cluster-0", 0, 3, 600.0),
        LeaseRecord("previous-cluster-0", 0, -1, 900.0),
    ]
    write_heartbeat(bucket, 0, "owner", "c0", [], "table")
    assert read_previous_leases(bucket) == []


@pytest.mark.parametrize("origin_count", [1, 3])
def test_previous_host_outlasts_a_crash_of_origins_with_shorter_settings(
    start_archive, origin_count
):
    kill_cluster_with_lease(start_archive)
    new = start_archive("--lease-seconds=2", "--max-pin-seconds=1", origin_count=origin_count)
    cluster_id = read_cluster_id(new)
    wait_until(lambda: read_heartbeat(new.bucket, 0).cluster_id == cluster_id)
    new.kill_cluster()
    for origin in new.origins:
        origin.start()
    new.wait_for_origins()
    assert_previous_host_is_awaited(new)


def test_previous_host_is_awaited_by_an_origin_that_restarted_during_init(start_archive):
    kill_cluster_with_lease(start_archive)
    new = start_archive(origin_count=1, should_initialize=False)
    register_cluster(new.bucket, "new")  # The previous process has handled `PrepareStorage`.
    settings = ClusterSettings("new", 60.0, 900.0, 1, archive_url=new.url)
    call_origin(new, 0, InitializeReplica(settings), ClusterSettings)
    new.wait_for_origins()
    assert_previous_host_is_awaited(new)


def test_a_crash_inherits_no_record_that_the_unknown_hosts_cover(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    request = AcquireLease(read_cluster_id(archive), "host", 1, 1, 60.0)
    archive.call_origin(archive.origins[0], request, Vote)
    archive.kill_cluster()
    assert read_previous_leases(archive.bucket)
    archive.origins[0].start()
    archive.wait_for_origins()
    holder_ids = {record.holder_id for record in read_replica_state(archive, 0).leases}
    assert holder_ids == {UNKNOWN_HOLDER_ID}
