"""An origin grants no lease that a cluster which continues its archive could miss."""

import time
from unittest.mock import AsyncMock, Mock

import pytest

from tests.storage.test_archive_consistency import read_cluster_id
from tests.support.cluster import wait_until
from weightcast.archive.objects.ownership import (
    HEARTBEAT_TIMEOUT_SECONDS,
    claim_archive,
    read_previous_leases,
    register_cluster,
)
from weightcast.errors import NotReadyError
from weightcast.log.entry import ClusterSettings
from weightcast.log.lease_holder import LeaseHolder
from weightcast.log.messages import AcquireLease, Outcome, Vote
from weightcast.log.rounds import Quorum
from weightcast.origin import pause_fence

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


def start_leased_origin(start_archive, version):
    """Return an origin whose heartbeat names a lease on `version`, and the storage's stall file."""
    archive = start_archive("--lease-seconds=600", origin_count=1)
    (origin,), marker_path = archive.origins, archive.directory / "stall"
    program = STALL_PROGRAM.format(
        marker_path=str(marker_path), timeout_seconds=600, read_age_seconds=600
    )
    archive.restart_with_program(origin, SLOW_HEARTBEAT_PROGRAM + program)
    request = AcquireLease(read_cluster_id(archive), "host", 1, version, 600.0)
    wait_until(lambda: "wrote a heartbeat" in origin.read_log())
    wait_until(lambda: try_acquiring_lease(archive, request))
    return archive, marker_path


def test_lease_on_an_older_version_is_in_a_heartbeat_before_its_grant(start_archive):
    archive, _ = start_leased_origin(start_archive, version=4)
    assert try_acquiring_lease(archive, AcquireLease(read_cluster_id(archive), "late", 1, 1, 60.0))
    assert [record.version for record in read_previous_leases(archive.bucket)] == [1, -1]


def test_resumed_origin_grants_no_lease_below_the_version_of_its_heartbeat(start_archive):
    archive, marker_path = start_leased_origin(start_archive, version=4)
    request = AcquireLease(read_cluster_id(archive), "late", 1, 1, 60.0)
    marker_path.touch()
    archive.origins[0].pause()
    time.sleep(1.5)
    archive.origins[0].resume()
    assert not try_acquiring_lease(archive, request)
    marker_path.unlink()
    wait_until(lambda: try_acquiring_lease(archive, request))


def test_resumed_origin_preempts_a_cluster_that_has_read_its_heartbeat(start_archive):
    archive, _ = start_leased_origin(start_archive, version=1)
    (origin,), cluster_id = archive.origins, read_cluster_id(archive)
    request = AcquireLease(cluster_id, "host", 2, 1, 600.0)
    origin.pause()
    time.sleep(1.5)
    register_cluster(archive.bucket, "new")
    origin.resume()
    wait_until(lambda: archive.call_origin(origin, request, Vote).max_lease_seconds >= 600)
    assert claim_archive(archive.bucket, "new").cluster_id == cluster_id
    archive.publish_dense()


def test_heartbeat_that_spans_a_pause_covers_no_lease(monkeypatch):
    monkeypatch.setattr(pause_fence, "get_boot_seconds", clock := Mock(return_value=0.0))
    fence = pause_fence.PauseFence(AsyncMock(), lease_seconds=60.0)
    fence.begin_heartbeat(1)
    clock.return_value = 12.0
    fence.finish_heartbeat(1, start_seconds=0.0)
    assert fence.get_max_lease_seconds(1) <= 0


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


def test_resumed_origin_renews_leases_at_once_if_its_storage_has_just_stalled(start_archive):
    archive, marker_path = start_leased_origin(start_archive, version=1)
    (origin,), request = (
        archive.origins,
        AcquireLease(read_cluster_id(archive), "host", 1, 1, 600.0),
    )
    marker_path.touch()
    origin.pause()
    time.sleep(1.5)
    origin.resume()
    vote = archive.call_origin(origin, request, Vote)
    assert (vote.outcome, vote.max_lease_seconds) == (Outcome.GRANTED, 5.0)


def test_unchecked_lease_ends_before_those_that_a_successor_assumes(monkeypatch):
    monkeypatch.setattr(pause_fence, "get_boot_seconds", clock := Mock(return_value=0.0))
    fence = pause_fence.PauseFence(AsyncMock(), lease_seconds=8.0)
    fence.finish_heartbeat(1, start_seconds=0.0)
    clock.return_value = 12.0
    quorum, on_admission = Quorum(ClusterSettings("cluster", 8.0, 900.0, 1)), Mock()
    holder = LeaseHolder(quorum, "host", 1, clock, on_admission)
    holder.set_serving_version(1)
    vote = Vote(Outcome.GRANTED, "origin", 1, 1, max_lease_seconds=fence.get_max_lease_seconds(1))
    next(renewal := holder.renew_lease(8.0))
    renewal.send({0: vote})
    with pytest.raises(StopIteration, match="False"):
        renewal.send({0: vote})
    assert 14.5 < on_admission.call_args.args[0] < HEARTBEAT_TIMEOUT_SECONDS + 8.0
