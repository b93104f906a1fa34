"""What a stopping origin records about its leases, on its disk and on the storage."""

import sys

import pytest

from tests.storage.test_archive_consistency import read_replica_state
from tests.support.cluster import wait_until
from weightcast.archive.objects.ownership import read_heartbeat
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND
from weightcast.log.lease_file import LEASE_FILE_NAME, consume_leases

BLOCKED_IMPORT_PROGRAM = """
import asyncio
from weightcast.origin.copy_fence import CopyFence
CopyFence.take_ownership = lambda _: asyncio.sleep(600)
from weightcast.cli.main import main; main()
"""
FAILED_SCAN_PROGRAM = """
from weightcast.errors import InsufficientSpaceError
from weightcast.origin import object_archive
async def verify_records(_):
    raise InsufficientSpaceError("injected error")
object_archive.LogArchiver.verify_records = verify_records
object_archive.HEARTBEAT_INTERVAL_SECONDS = 600
"""


@pytest.mark.parametrize("has_crashed", [False, True])
def test_inactive_origin_saves_only_a_lease_table_that_it_has_loaded(start_archive, has_crashed):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    (origin,) = archive.origins
    table_id = wait_until(lambda: read_heartbeat(archive.bucket, 0).lease_table_id)
    origin.kill() if has_crashed else origin.terminate()
    origin.command[: len(WEIGHTCAST_COMMAND)] = [sys.executable, "-c", BLOCKED_IMPORT_PROGRAM]
    origin.start()
    archive.cluster.wait_until_listening([origin])
    wait_until(lambda: read_replica_state(archive, 0).has_saved_leases)
    assert origin.terminate() == 0
    assert (origin.data_directory / LEASE_FILE_NAME).exists() != has_crashed
    assert consume_leases(origin.data_directory).table_id == ("" if has_crashed else table_id)


def test_origin_writes_a_last_heartbeat_after_a_failed_scan(start_archive):
    archive = start_archive(origin_count=1)
    (origin,) = archive.origins
    origin.kill()
    heartbeat = read_heartbeat(archive.bucket, 0)
    archive.restart_with_program(origin, FAILED_SCAN_PROGRAM)
    wait_until(lambda: read_heartbeat(archive.bucket, 0) != heartbeat)
    wait_until(lambda: "injected error" in origin.read_log())
    heartbeat = read_heartbeat(archive.bucket, 0)
    assert origin.terminate() == 0
    assert read_heartbeat(archive.bucket, 0) != heartbeat
