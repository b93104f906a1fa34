"""Publishes and revocations account for the hosts of the archive's earlier origins."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import weightcast
from tests.storage.test_archive_consistency import read_cluster_id
from tests.support.claims import STALL_PROGRAM, read_owner_state, try_acquiring_lease
from tests.support.cluster import wait_until
from tests.support.storage import call_origin
from weightcast.archive.objects.claims import register_cluster
from weightcast.archive.objects.log import ArchivedLog, PredecessorState
from weightcast.errors import (
    ArchiveTakenOverError,
    NotReadyError,
    OperationTimeoutError,
    PublishOutcomeUnknownError,
)
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import (
    InitializeReplica,
    LogTail,
    ReadReplicaState,
    ReadTail,
    ReplicaState,
)

DECLARATION = "weightcast revoke 1 --previous-cluster-stopped"


def stop_cluster_with_lease(start_archive, *, is_clean):
    """Leave version 1 in the archive, and a host with a lease of 600 s on it."""
    old = start_archive("--lease-seconds=600", origin_count=1)
    old.publish_dense()
    assert try_acquiring_lease(old, duration_seconds=600.0)
    old.origins[0].terminate() if is_clean else old.kill_cluster()
    return old


def assert_previous_host_is_awaited(archive):
    archive.publish_dense(3)
    weightcast.revoke_version(2, timeout_seconds=20)
    with pytest.raises(OperationTimeoutError, match=DECLARATION):
        weightcast.revoke_version(1, timeout_seconds=2)
    with pytest.raises(PublishOutcomeUnknownError, match=r"at most [56]\d\d s .*granted before"):
        weightcast.roll_back_to(3, timeout_seconds=3)


@pytest.mark.parametrize("is_clean", [False, True])
def test_new_cluster_waits_for_the_hosts_of_the_previous_one(start_archive, is_clean):
    stop_cluster_with_lease(start_archive, is_clean=is_clean)
    new = start_archive("--lease-seconds=2", origin_count=1)
    assert_previous_host_is_awaited(new)
    assert new.cluster.run_command(*DECLARATION.split()[1:]).returncode == 0


@pytest.mark.parametrize("is_clean", [False, True])
def test_previous_host_is_awaited_after_an_aborted_init(start_archive, is_clean):
    stop_cluster_with_lease(start_archive, is_clean=is_clean)
    start_archive("--lease-seconds=2", origin_count=1).kill_cluster()
    assert_previous_host_is_awaited(start_archive(origin_count=1))


@pytest.mark.parametrize("is_clean", [False, True])
@pytest.mark.parametrize("origin_count", [1, 3])
def test_previous_host_outlasts_a_crash_of_origins_with_shorter_settings(
    start_archive, origin_count, is_clean
):
    stop_cluster_with_lease(start_archive, is_clean=is_clean)
    new = start_archive("--lease-seconds=2", "--max-pin-seconds=1", origin_count=origin_count)
    new.kill_cluster()
    for origin in new.origins:
        origin.start()
    new.wait_for_origins()
    assert_previous_host_is_awaited(new)


@pytest.mark.parametrize("is_clean", [False, True])
def test_previous_host_is_awaited_by_an_origin_that_restarted_during_init(start_archive, is_clean):
    stop_cluster_with_lease(start_archive, is_clean=is_clean)
    new = start_archive(origin_count=1, should_initialize=False)
    register_cluster(new.bucket, "new")  # The previous process has handled `PrepareStorage`.
    settings = ClusterSettings("new", 60.0, 900.0, 1, archive_url=new.url)
    call_origin(new, 0, InitializeReplica(settings), ClusterSettings)
    new.wait_for_origins()
    assert_previous_host_is_awaited(new)


def test_nothing_waits_after_a_cluster_has_stopped_without_hosts(start_archive):
    old = start_archive("--lease-seconds=600", agent_count=1, workers_per_agent=0)
    old.publish_dense(4)
    old.wait_for_hosts(4)
    assert read_owner_state(old.bucket) is PredecessorState.UNKNOWN
    for process in (*old.cluster.agents, *old.origins):
        process.terminate()
    assert read_owner_state(old.bucket) is PredecessorState.STOPPED_IDLE
    start_archive("--lease-seconds=600").publish_dense()
    weightcast.revoke_version(1)


def test_revocation_is_unconfirmed_while_a_superseded_cluster_lacks_its_storage(start_archive):
    settings = "--lease-seconds=1", "--max-pin-seconds=0.5"
    old = start_archive(*settings, origin_count=1)
    old.publish_dense(2)
    marker_path = old.directory / "outage"
    old.restart_with_program(old.origins[0], STALL_PROGRAM.format(marker_path=str(marker_path)))
    marker_path.touch()
    new = start_archive(*settings, origin_count=1)
    time.sleep(2)  # Every lease from before the takeover ends, and so do its host's requests.
    assert try_acquiring_lease(old)
    for _ in range(2):
        result = new.cluster.run_command("revoke", "1")
        assert result.returncode != 0 and DECLARATION in " ".join(result.stderr.split())
        new.origins[0].restart()  # The next generation knows no more.
    with pytest.raises(weightcast.WeightcastError):
        old.publisher.publish(old.weights[1], timeout_seconds=2)
    marker_path.unlink()
    wait_until(lambda: not try_acquiring_lease(old))
    assert ArchivedLog(old.bucket).find_last_record().head_version == 2
    weightcast.revoke_version(1, previous_cluster_stopped=True)


def test_origin_that_resumes_after_a_takeover_grants_no_lease_and_reports_no_head(
    start_archive, origin_proxy
):
    def delay_request(request, forward):  # So the requests precede the storage's first reply.
        time.sleep(0.5)
        return forward()

    old = start_archive(origin_count=1)
    old.publish_dense()
    (origin,), request = old.origins, ReadTail(read_cluster_id(old))
    origin.pause()
    start_archive(origin_count=1).publish_dense()
    origin_proxy.fault = delay_request
    with ThreadPoolExecutor() as pool:
        lease = pool.submit(try_acquiring_lease, old)
        tail = pool.submit(call_origin, old, 0, request, LogTail)
        origin.resume()
    assert not lease.result()
    assert isinstance(tail.exception(), NotReadyError | weightcast.PublisherFencedError)
    config = old.cluster.config
    with pytest.raises(ArchiveTakenOverError, match="has taken over the archive"):
        weightcast.find_versions(origins=config.origins, fleet_token=config.fleet_token)


def test_leases_are_granted_throughout_a_stall_of_the_storage(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    marker_path = archive.directory / "outage"
    program = STALL_PROGRAM.format(marker_path=str(marker_path))
    archive.restart_with_program(archive.origins[0], program)
    marker_path.touch()
    for _ in range(30):  # It outlasts the validity of the last answered check.
        assert try_acquiring_lease(archive)
        time.sleep(0.2)
    marker_path.unlink()


def test_successor_outwaits_a_lease_that_is_granted_just_after_its_claim(start_archive):
    old = start_archive("--lease-seconds=600", origin_count=1)
    old.publish_dense(4)
    old.kill_cluster()
    start_seconds = time.monotonic() + 7  # The claim follows the watch of the heartbeats.
    new = start_archive("--lease-seconds=600", origin_count=1)
    state = call_origin(new, 0, ReadReplicaState(1), ReplicaState)
    (lease,) = (item for item in state.leases if item.version > 0)
    assert lease.remaining_seconds > 605 - (time.monotonic() - start_seconds)


def test_takeover_from_a_cluster_that_may_run_needs_a_declaration(start_archive):
    old = start_archive(origin_count=1)
    old.publish_dense()
    old.origins[0].pause()  # The storage shows the same as for an origin that cannot reach it.
    last_record = ArchivedLog(old.bucket).find_last_record()
    new = start_archive(origin_count=1, should_initialize=False)
    command = "init", "--archive-url", new.url

    refused = new.cluster.run_command(*command)
    assert refused.returncode == 1 and "--previous-cluster-stopped" in refused.stderr
    assert ArchivedLog(old.bucket).find_last_record() == last_record

    old.kill_cluster()
    assert new.cluster.run_command(*command, "--previous-cluster-stopped").returncode == 0
    assert weightcast.find_versions()[-1].version == 1


def test_takeover_after_a_clean_stop_needs_no_declaration(start_archive):
    stop_cluster_with_lease(start_archive, is_clean=True)
    new = start_archive(origin_count=1, should_initialize=False)
    assert new.cluster.run_command("init", "--archive-url", new.url).returncode == 0
