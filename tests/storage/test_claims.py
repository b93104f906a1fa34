"""Claims keep a cluster and its copies apart, at any addresses, and on a full storage."""

import asyncio
import contextlib
import os
import shutil

import pytest

import weightcast
from tests.storage.test_archive_consistency import (
    back_up_origins,
    read_cluster_id,
    read_replica_state,
    start_copy,
    take_over_archive,
)
from tests.support import s3
from tests.support.claims import (
    fill_storage,
    list_claims,
    refuse_every_write,
    try_acquiring_lease,
)
from tests.support.cluster import wait_until
from tests.support.log_scenarios import create_entry
from tests.support.operations import send_request
from tests.support.storage import call_origin
from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import HoldUpload
from weightcast.archive.objects import claims, holds
from weightcast.archive.objects.heartbeats import Heartbeat, read_heartbeats, write_heartbeat
from weightcast.archive.objects.log import ArchivedLog, LogRecord, PredecessorState
from weightcast.catalog.client import create_model
from weightcast.errors import ConfigurationError, PublishOutcomeUnknownError
from weightcast.log import messages
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


def crash_origins(archive):
    for origin in archive.origins:
        origin.kill()
    for origin in archive.origins:
        origin.start()
    archive.cluster.wait_until_listening(archive.origins)


def wait_for_cause(archive, text, on_poll=lambda: None):
    def has_cause():
        on_poll()
        return text in send_request(archive.cluster, archive.origins[0], "/health")[1]

    wait_until(has_cause)


def test_original_that_resumes_after_a_copy_at_its_addresses_is_fenced(start_archive):
    """One network cannot have two such clusters, so this checks that no address is stored."""
    original = start_archive("--lease-seconds=1", origin_count=1)
    original.publish_dense()
    back_up_origins(original)
    (origin,) = original.origins
    origin.pause()
    copy = start_copy(original, start_archive)
    copy.wait_for_origins()
    addresses = [item.address.encode() for item in (origin, *copy.origins)]
    for prefix in ("log", "heartbeats", "clusters"):  # So equal addresses would change nothing.
        for name in original.list_objects(prefix):
            assert not any(address in original.bucket.read_object(name) for address in addresses)
    origin.resume()
    with pytest.raises((ConfigurationError, PublishOutcomeUnknownError), match="has taken over"):
        original.publish_dense()
    config = original.cluster.config
    with pytest.raises(weightcast.ArchiveTakenOverError):  # It does not wait for its timeout.
        weightcast.roll_back_to(1, origins=config.origins, publish_token=config.publish_token)
    assert not try_acquiring_lease(original)
    assert ArchivedLog(original.bucket).find_last_record().head_version == 1


def test_superseded_origin_that_restarts_refuses_a_ballot_at_once(start_archive):
    """A proposer repeats a ballot that gets NotReadyError until its timeout."""
    old = start_archive("--lease-seconds=1", origin_count=1)
    old.publish_dense()
    config = old.cluster.config
    asyncio.run(create_model(config.select_model("named"), 60))
    request = messages.Prepare(read_cluster_id(old), messages.Ballot(), None)
    take_over_archive(old, start_archive)
    old.origins[0].restart()
    old.cluster.wait_until_listening(old.origins)
    wait_for_cause(old, "has taken over")
    with pytest.raises(weightcast.ArchiveTakenOverError):
        call_origin(old, 0, request, messages.Vote)
    with pytest.raises(weightcast.ArchiveTakenOverError):
        weightcast.roll_back_to(
            1, model="named", origins=config.origins, publish_token=config.publish_token
        )

    async def hold_upload(model):
        async with OriginConnections(config.select_model(model), Role.PUBLISH) as origins:
            await ArchiveClient(origins).call_any(HoldUpload("0" * 32, 2), Empty, 30)

    for model in ("default", "named"):
        with pytest.raises(weightcast.ArchiveTakenOverError):
            asyncio.run(hold_upload(model))


@pytest.mark.parametrize("is_earlier_format", [False, True])
def test_copy_is_refused_while_its_counterpart_alone_is_down(start_archive, is_earlier_format):
    def write_other_heartbeat():
        if is_earlier_format:
            archive.bucket.write_object("heartbeats/2", [os.urandom(8).hex().encode()])
        else:
            write_heartbeat(archive.bucket, Heartbeat(2, "original", tail.generation_id, 3))

    archive = start_archive()
    archive.publish_dense()
    tail = ArchivedLog(archive.bucket).find_last_record()
    crash_origins(archive)
    wait_for_cause(archive, "stop one of the two", write_other_heartbeat)
    assert not any(read_replica_state(archive, index).is_active for index in range(3))
    assert ArchivedLog(archive.bucket).find_last_record() == tail


def test_copy_at_the_same_addresses_waits_for_a_full_storage(start_archive, origin_proxy):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    origin_proxy.fault = refuse_every_write
    crash_origins(archive)
    wait_for_cause(archive, "cannot write probe")
    assert not read_replica_state(archive, 0).is_active
    assert len(list_claims(archive.bucket)) == 1


def test_origin_without_space_for_its_claim_names_the_remedy(start_archive, origin_proxy):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    origin_proxy.fault = refuse_every_write
    crash_origins(archive)
    wait_for_cause(archive, "XMinioStorageFull")
    assert "free 1 MiB" in send_request(archive.cluster, archive.origins[0], "/health")[1]
    origin_proxy.fault = s3.forward_request
    archive.wait_for_origins()
    archive.assert_fetchable()


def test_ballast_makes_space_for_a_claim_an_epoch_and_a_revocation(start_archive, origin_proxy):
    archive = start_archive("--lease-seconds=1", origin_count=1)
    archive.publish_dense(2)
    fill_storage(archive, origin_proxy)
    crash_origins(archive)
    archive.wait_for_origins()
    assert list_claims(archive.bucket)[-1].predecessor_state is PredecessorState.UNKNOWN
    weightcast.revoke_version(1, previous_cluster_stopped=True)
    with weightcast.Publisher() as archive.publisher:
        archive.publish_dense()


def test_cluster_that_stopped_on_a_full_storage_blocks_no_rollback(start_archive, origin_proxy):
    old = start_archive("--max-pin-seconds=0.5", "--lease-seconds=1", origin_count=1)
    old.publish_dense(5)
    wait_until(lambda: old.list_objects("removers"))
    fill_storage(old, origin_proxy)
    limit_write, has_removed = origin_proxy.fault, []

    def stall_removal(request, forward):  # The origin stops between its marker and the removal.
        if request.method == "GET" and "prefix=" in request.path and "holds" in request.path:
            has_removed.append(old.origins[0].kill())
        return limit_write(request, forward)

    origin_proxy.fault = stall_removal
    old.origins[0].command.append("--archive-limit-bytes=1")
    old.origins[0].restart()
    wait_until(lambda: has_removed)
    origin_proxy.fault = lambda request, forward: forward()
    assert not holds.list_active_removers(old.bucket)
    new = start_archive("--max-pin-seconds=900", "--lease-seconds=1", origin_count=1)
    new.weights = dict(old.weights)
    new.publish_dense()
    assert weightcast.roll_back_to(2).version == 7  # It is older than the latest four.


def test_clean_restart_continues_the_generation_without_a_wait(start_archive):
    archive = start_archive("--lease-seconds=600")
    archive.publish_dense(4)
    back_up_origins(archive)
    first, second = list_claims(archive.bucket)
    assert second.predecessor_state is PredecessorState.CONTINUED
    assert second.members == tuple(read_replica_state(archive, i).incarnation for i in range(3))
    assert set(first.members).isdisjoint(second.members)
    archive.publish_dense()
    weightcast.revoke_version(1)


def test_replacement_in_a_running_cluster_inherits_the_generation(start_archive):
    archive = start_archive()
    archive.publish_dense(2)
    archive.wait_for_origins()
    origin = archive.origins[0]
    origin.kill()
    shutil.rmtree(origin.data_directory)
    origin.start()
    archive.wait_for_origins()
    incarnations = {read_replica_state(archive, index).incarnation for index in range(3)}
    assert {item.incarnation for item in read_heartbeats(archive.bucket)} == incarnations
    assert len(list_claims(archive.bucket)) == 1
    archive.origins[1].kill()
    archive.publish_dense()
    weightcast.revoke_version(1)


def test_record_in_flight_is_refused_after_a_copy_has_taken_over(start_archive):
    original = start_archive("--lease-seconds=1", origin_count=1)
    original.publish_dense()
    back_up_origins(original)
    original.origins[0].kill()
    log = ArchivedLog(original.bucket)
    last, entry = log.find_last_record(), create_entry(log.read_entries(range(1, 2))[0], "late")
    record = LogRecord(last.number + 1, last.cluster_id, 2, entry, last.generation)
    copy = start_copy(original, start_archive)
    copy.wait_for_origins()
    assert log.append_record(record) != record
    copy.weights = dict(original.weights)
    copy.publish_dense()
    copy.assert_fetchable()


def test_lost_claim_at_the_tail_is_followed_by_a_new_one(start_archive):
    archive = start_archive("--lease-seconds=1", "--max-pin-seconds=0.5", origin_count=1)
    archive.publish_dense()
    log = ArchivedLog(archive.bucket)
    last = log.find_last_record()
    with contextlib.closing(archive.publisher):
        archive.origins[0].pause()
        claims.append_claim(archive.bucket, LogRecord(3, last.cluster_id, 1, None))
        archive.damage_object("log/000000000003", "corrupt")
        archive.origins[0].resume()
        wait_until(lambda: len(log.list_numbers()) == 4)
    assert log.read_record(4).claim.members == (read_replica_state(archive, 0).incarnation,)
    archive.wait_for_origins()
    with weightcast.Publisher() as archive.publisher:
        archive.publish_dense()
    archive.assert_fetchable()


def replace_cluster_with_copy(start_archive):
    """Return the copy. Its claim is the last record, and has the number 4."""
    original = start_archive("--lease-seconds=1", "--max-pin-seconds=0.5", origin_count=1)
    original.publish_dense()
    back_up_origins(original)
    original.origins[0].terminate()
    copy = start_copy(original, start_archive)
    copy.weights = dict(original.weights)
    copy.wait_for_origins()
    return copy


def test_corrupt_claim_of_a_copy_is_restored(start_archive):
    copy = replace_cluster_with_copy(start_archive)
    copy.publish_dense()
    expected = copy.bucket.read_object(name := "log/000000000004")
    copy.damage_object(name, "corrupt")
    wait_until(lambda: copy.bucket.read_object(name) == expected)
    assert list_claims(copy.bucket)[-1].members == (read_replica_state(copy, 0).incarnation,)


def test_starting_origin_restores_a_corrupt_last_claim_of_a_copy(start_archive):
    copy = replace_cluster_with_copy(start_archive)
    copy.origins[0].terminate()
    log = ArchivedLog(copy.bucket)
    cluster_id = log.read_record(4).cluster_id
    copy.damage_object("log/000000000004", "corrupt")
    copy.origins[0].start()
    copy.wait_for_origins()
    assert log.read_record(4) == LogRecord(4, cluster_id, 1, None)  # Its members are lost.
    assert log.read_record(5).claim.predecessor_state is PredecessorState.UNKNOWN
    copy.publish_dense()
    copy.assert_fetchable()
