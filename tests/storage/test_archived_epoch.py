"""The storage keeps a publisher's epoch before any entry has it."""

import numpy
import pytest

import weightcast
from tests.storage.test_archive_consistency import back_up_origins, restore_origins
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.ownership import read_granted_epoch, write_heartbeat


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


def test_one_heartbeat_or_another_clusters_raises_no_epoch(tmp_path):
    (bucket := Bucket(tmp_path.as_uri())).create_directory()
    for index, epoch in enumerate([5, 900, 7]):
        write_heartbeat(bucket, index, "cluster", "a,b,c", [], "table", epoch)
    assert read_granted_epoch(bucket, "cluster", 3) == 7
    assert read_granted_epoch(bucket, "other", 3) == 0
