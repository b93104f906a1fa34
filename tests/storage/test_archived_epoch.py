"""The storage keeps a publisher's epoch before any entry has it."""

import numpy
import pytest

import weightcast
from tests.storage.test_archive_consistency import back_up_origins, refuse_writes, restore_origins
from tests.support import s3
from tests.support.cluster import wait_until
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.epochs import read_highest_epoch, write_epoch


def test_a_restore_keeps_the_fence_of_a_repeated_request(start_archive):
    archive = start_archive()
    weights = {"w": numpy.arange(1000, dtype=numpy.uint16)}
    archive.publisher.publish(weights, request_id="first")
    back_up_origins(archive)
    with weightcast.Publisher() as new_publisher:
        assert new_publisher.publish(weights, request_id="first").version == 1
        for origin in archive.origins:
            origin.kill()
        restore_origins(archive)
        with pytest.raises(weightcast.PublisherFencedError):
            archive.publisher.publish({"w": weights["w"] + 1})
        assert new_publisher.publish({"w": weights["w"] + 2}).version == 2


def test_epoch_is_archived_just_after_an_outage_of_the_storage(start_archive, origin_proxy):
    archive = start_archive("--lease-seconds=1", origin_count=1)
    weights = {"w": numpy.arange(1000, dtype=numpy.uint16)}
    archive.publisher.publish(weights, request_id="first")
    back_up_origins(archive)
    requests = refuse_writes(origin_proxy, "/")
    wait_until(lambda: requests)
    with weightcast.Publisher() as new_publisher:
        with pytest.raises(weightcast.WeightcastError, match="acquire a publisher epoch"):
            new_publisher.publish(weights, request_id="first", timeout_seconds=3)
        origin_proxy.fault = s3.forward_request
        assert new_publisher.publish(weights, request_id="first").version == 1
        archive.kill_cluster()
        restore_origins(archive)
        with pytest.raises(weightcast.PublisherFencedError):
            archive.publisher.publish({"w": weights["w"] + 1})


def test_epoch_of_another_cluster_fences_nobody(tmp_path):
    (bucket := Bucket(tmp_path.as_uri())).create_directory()
    for cluster_id, epoch in [("cluster", 9), ("cluster", 10), ("cluster2", 900)]:
        write_epoch(bucket, cluster_id, epoch)
    assert read_highest_epoch(bucket, "cluster") == 10
    assert read_highest_epoch(bucket, "other") == 0
