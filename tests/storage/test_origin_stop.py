"""What a stopping origin records about its leases, on its disk and on the storage."""

import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

import pytest

from tests.storage.test_archive_consistency import read_replica_state
from tests.support.claims import read_owner_state
from tests.support.cluster import wait_until
from weightcast.archive.objects.log import ArchivedLog, PredecessorState
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND
from weightcast.log.lease_file import LEASE_FILE_NAME, consume_leases

BLOCKED_IMPORT_PROGRAM = """
import asyncio
from weightcast.origin.content.objects.claimant import Claimant
Claimant.acquire_ownership = lambda _: asyncio.sleep(600)
from weightcast.cli.main import main; main()
"""
FAILED_SCAN_PROGRAM = """
from weightcast.errors import InsufficientSpaceError
from weightcast.origin.content.objects import archive as object_archive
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
    generation_id = ArchivedLog(archive.bucket).find_last_record().generation_id
    origin.kill() if has_crashed else origin.terminate()
    origin.command[: len(WEIGHTCAST_COMMAND)] = [sys.executable, "-c", BLOCKED_IMPORT_PROGRAM]
    origin.start()
    archive.cluster.wait_until_listening([origin])
    wait_until(lambda: read_replica_state(archive, 0).has_saved_leases)
    assert origin.terminate() == 0
    assert (origin.data_directory / LEASE_FILE_NAME).exists() != has_crashed
    assert consume_leases(origin.data_directory).generation_id == (
        None if has_crashed else generation_id
    )


def test_origin_writes_a_last_heartbeat_after_a_failed_scan(start_archive):
    archive = start_archive(origin_count=1)
    (origin,) = archive.origins
    archive.restart_with_program(origin, FAILED_SCAN_PROGRAM)
    wait_until(lambda: "injected error" in origin.read_log())
    assert read_owner_state(archive.bucket) is PredecessorState.UNKNOWN
    assert origin.terminate() == 0
    assert read_owner_state(archive.bucket) is PredecessorState.STOPPED_IDLE


def is_idle(process_id):
    """Return whether no thread is running, or waiting for a core or for the disk."""
    with suppress(OSError):
        paths = Path(f"/proc/{process_id}/task").glob("*/stat")
        return all(path.read_text().rpartition(")")[2].split()[0] == "S" for path in paths)
    return False


def wait_for_exit(process, max_idle_seconds):
    """Only idle time counts, which a loaded machine does not extend."""
    idle_seconds, deadline_seconds = 0.0, time.monotonic() + 30
    while process.is_running:
        assert idle_seconds < max_idle_seconds and time.monotonic() < deadline_seconds
        idle_seconds += 0.05 * is_idle(process.pid)
        time.sleep(0.05)


def test_origin_stops_while_its_storage_stalls(start_archive):
    archive = start_archive(origin_count=1)
    (origin,), marker_path = archive.origins, archive.directory / "stall"
    archive.restart_with_program(
        origin,
        "import os, time\n"
        "from weightcast.origin.content.objects import archive as object_archive\n"
        "from weightcast.origin.content.objects import heartbeat_writer\n"
        "def write_heartbeat(*arguments):\n"
        f"    while os.path.exists({str(marker_path)!r}): time.sleep(0.05)\n"
        "heartbeat_writer.write_heartbeat = write_heartbeat\n"
        "object_archive.LAST_HEARTBEAT_TIMEOUT_SECONDS = 2\n",
    )
    marker_path.touch()
    origin.send_signal(signal.SIGTERM)
    wait_for_exit(origin, max_idle_seconds=4)
    marker_path.unlink()
    assert origin.exit_status == 0
