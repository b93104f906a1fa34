"""The leases and hosts of an archive's earlier cluster outlast the failures of later clusters."""

import pytest

import weightcast
from tests.storage.test_archive_consistency import read_cluster_id
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.ownership import (
    claim_archive,
    read_previous_leases,
    register_cluster,
    write_heartbeat,
)
from weightcast.errors import OperationTimeoutError, PublishOutcomeUnknownError
from weightcast.log.messages import AcquireLease, LeaseRecord, Vote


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
    weightcast.revoke_version(2)
    with pytest.raises(OperationTimeoutError, match="previous-cluster"):
        weightcast.revoke_version(1, timeout_seconds=2)
    with pytest.raises(PublishOutcomeUnknownError, match="previous-cluster"):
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
