"""Open bugs of an archive on storage, and of a restore without one."""

import contextlib
import time
from unittest.mock import Mock

import pytest

import weightcast
from tests.storage.test_archive_consistency import read_cluster_id
from tests.storage.test_copy_fence import bucket, create_refused_fence  # noqa: F401
from tests.storage.test_storage_recovery import create_object_archive
from tests.support.storage import StoredArchive, call_origin
from weightcast.archive.messages import HoldUpload
from weightcast.archive.objects.ownership import (
    claim_archive,
    register_cluster,
)
from weightcast.archive.retention import PinHorizon
from weightcast.archive.retention_marks import RetentionMarks, encode_marks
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
def test_a_dense_version_that_no_host_holds_outlasts_a_changed_byte(start_archive):
    archive = start_archive()
    archive.publish_dense(2)
    archive.damage_object(min(archive.list_objects("segments", 1)), "corrupt")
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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the addresses differ")
async def test_copy_at_the_same_addresses_is_refused(bucket):  # noqa: F811
    await create_refused_fence(bucket, "abc")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the storage's marks have no pins")
async def test_restored_cluster_frees_unpinned_versions_at_once(tmp_path):
    archive = create_object_archive(tmp_path, Mock(chosen_version=9), horizon := PinHorizon())
    archive.catalog.bucket.write_object(
        "retention.json", [encode_marks(RetentionMarks("cluster", 5, 9))]
    )
    await archive._import_marks(stored_version=2)
    assert not horizon.is_protected(1)


@pytest.mark.xfail(strict=True, raises=NotReadyError, reason="its origin may be only paused")
def test_cluster_that_stopped_on_a_full_storage_blocks_no_rollback(start_archive):
    archive = start_archive()
    archive.publish_dense(5)
    archive.bucket.create_object("removers/abc.0", b"")  # Of the previous cluster's origin.
    call_origin(archive, 0, HoldUpload(archive.read_update_id(1), 6), Empty)
