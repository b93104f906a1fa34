"""An origin grants no lease that a cluster which continues its archive could miss."""

import time

import pytest

from tests.storage.test_archive_consistency import read_cluster_id
from tests.support.cluster import wait_until
from weightcast.archive.objects.ownership import (
    claim_archive,
    read_previous_leases,
    register_cluster,
)
from weightcast.errors import NotReadyError
from weightcast.log.messages import AcquireLease, Outcome, Vote

SLOW_HEARTBEAT_PROGRAM = """
from weightcast.origin import object_archive
def write_heartbeat(*arguments, function=object_archive.write_heartbeat):
    function(*arguments)
    object_archive.logger.info("wrote a heartbeat")
object_archive.write_heartbeat = write_heartbeat
object_archive.HEARTBEAT_INTERVAL_SECONDS = object_archive.LEASE_HEARTBEAT_TIMEOUT_SECONDS = 600
"""
STALL_PROGRAM = """
import os, time
from weightcast.archive.objects.bucket import Bucket
from weightcast.origin import pause_fence
def read_object(*arguments, function=Bucket.read_object):
    while os.path.exists({marker_path!r}): time.sleep(0.05)
    return function(*arguments)
Bucket.read_object = read_object
pause_fence.MAX_PAUSE_SECONDS, pause_fence.CHECK_TIMEOUT_SECONDS = 1, {timeout_seconds}
pause_fence.MAX_READ_AGE_SECONDS = {read_age_seconds}
"""


def try_acquiring_lease(archive, request):
    try:
        return archive.call_origin(archive.origins[0], request, Vote).outcome is Outcome.GRANTED
    except NotReadyError:
        return False


def test_first_lease_is_in_a_heartbeat_before_its_grant(start_archive):
    archive = start_archive(origin_count=1)
    request = AcquireLease(read_cluster_id(archive), "host", 1, 1, 60.0)
    archive.restart_with_program(archive.origins[0], SLOW_HEARTBEAT_PROGRAM)
    wait_until(lambda: "wrote a heartbeat" in archive.origins[0].read_log())
    wait_until(lambda: try_acquiring_lease(archive, request))
    assert [record.version for record in read_previous_leases(archive.bucket)] == [1, -1]


@pytest.mark.parametrize(
    ("is_superseded", "timeout_seconds", "read_age_seconds"),
    [(True, 600, 600), (False, 0.1, 600), (False, 600, -600)],
    ids=["superseded", "outage_since_the_pause", "earlier_outage"],
)
def test_resumed_origin_checks_the_owner_before_it_grants_a_lease(
    start_archive, is_superseded, timeout_seconds, read_age_seconds
):
    archive = start_archive(origin_count=1)
    (origin,), marker_path = archive.origins, archive.directory / "stall"
    program = STALL_PROGRAM.format(
        marker_path=str(marker_path),
        timeout_seconds=timeout_seconds,
        read_age_seconds=read_age_seconds,
    )
    archive.restart_with_program(origin, program)
    request = AcquireLease(read_cluster_id(archive), "host", 1, 1, 1.0)
    marker_path.touch()
    origin.pause()
    time.sleep(1.5)
    if is_superseded:
        register_cluster(archive.bucket, "new")
        claim_archive(archive.bucket, "new")
    origin.resume()
    if is_superseded:
        assert not try_acquiring_lease(archive, request)
    else:
        wait_until(lambda: try_acquiring_lease(archive, request))
