"""Open bugs of an archive on storage, and of a restore without one."""

import contextlib
import time

import pytest

import weightcast
from tests.storage.test_archive_consistency import read_cluster_id
from tests.support.storage import StoredArchive, call_origin
from weightcast.archive.messages import HoldUpload
from weightcast.archive.objects.ownership import (
    claim_archive,
    register_cluster,
)
from weightcast.archive.retention import PinHorizon
from weightcast.archive.retention_marks import RetentionMarks
from weightcast.config import MIB
from weightcast.errors import NotReadyError
from weightcast.log.messages import AcquireLease, Outcome, Vote
from weightcast.transport.connection import Empty


@pytest.fixture
def start_archive(start_cluster, tmp_path):
    with contextlib.ExitStack() as stack:

        def start(**spec_fields) -> StoredArchive:
            url = (tmp_path / "storage").as_uri()
            cluster = start_cluster(
                origin_count=1, agent_count=0, gateway_count=0, archive_url=url, **spec_fields
            )
            return StoredArchive(cluster, stack.enter_context(weightcast.Publisher()), tmp_path)

        yield start


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the storage holds the only copy of a replaced chunk"
)
def test_a_dense_version_that_no_host_holds_outlasts_a_lost_segment(start_archive):
    archive = start_archive()
    archive.publish_dense(2)
    archive.damage_object(min(archive.list_objects("segments", 1)), "missing")
    result = archive.cluster.run_command("fetch", "1", str(archive.directory / "output"))
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="on storage, the limit refuses no publish"
)
def test_protected_versions_stay_within_the_limit(start_archive):
    archive = start_archive(origin_arguments=[f"--archive-limit-bytes={10 * MIB}"])
    with contextlib.suppress(weightcast.InsufficientSpaceError):
        archive.publish_dense(8)
    assert archive.count_stored_bytes() <= 10 * MIB + archive.count_stored_bytes(1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a storage outage")
def test_superseded_cluster_without_its_storage_grants_no_lease(start_archive):
    old = start_archive()
    old.publish_dense()
    marker_path = old.directory / "outage"
    old.restart_with_program(
        old.origins[0],
        "import os, time\n"
        "from weightcast.archive.objects.bucket import Bucket\n"
        "def read_object(*arguments, function=Bucket.read_object):\n"
        f"    while os.path.exists({str(marker_path)!r}): time.sleep(0.05)\n"
        "    return function(*arguments)\n"
        "Bucket.read_object = read_object\n",
    )
    marker_path.touch()
    time.sleep(1)  # The reads in progress end.
    register_cluster(old.bucket, "new")
    claim_archive(old.bucket, "new")
    request = AcquireLease(read_cluster_id(old), "host", 1, 1, 1.0)
    with contextlib.suppress(NotReadyError):
        assert old.call_origin(old.origins[0], request, Vote).outcome is not Outcome.GRANTED


@pytest.mark.xfail(strict=True, raises=NotReadyError, reason="its origin may be only paused")
def test_cluster_that_stopped_on_a_full_storage_blocks_no_rollback(start_archive):
    archive = start_archive()
    archive.publish_dense(5)
    archive.bucket.create_object("removers/abc.0", b"")  # Of the previous cluster's origin.
    call_origin(archive, 0, HoldUpload(archive.read_update_id(1), 6), Empty)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the marks name no host")
def test_evaluation_on_a_cut_off_host_stays_pinned_across_a_restart():
    RetentionMarks("cluster", 5, 9, [1]).restore_horizon(horizon := PinHorizon(), "boot", 0.0)
    horizon.advance(now_seconds=60.0, max_pin_seconds=900.0)
    assert horizon.is_protected(1)
