"""The takeover of an archive by a cluster's backup or by a new cluster, on a directory."""

import asyncio
import shutil
from unittest.mock import AsyncMock, Mock

import pytest

from tests.storage.test_archive_consistency import back_up_origins, read_replica_state, start_copy
from tests.support.cluster import wait_until
from tests.support.log_scenarios import create_entry
from weightcast.archive.objects import ownership
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.archive.objects.log import ArchivedLog, LogRecord
from weightcast.errors import (
    ConfigurationError,
    InsufficientSpaceError,
    PublisherFencedError,
    StorageUnavailableError,
)
from weightcast.log.lease_file import create_table_id
from weightcast.log.messages import LeaseRecord
from weightcast.origin import copy_fence, log_archiver
from weightcast.origin.copy_fence import CopyFence
from weightcast.origin.log_archiver import LogArchiver


@pytest.fixture
def bucket(tmp_path, monkeypatch):
    """That of the origins a, b and c."""
    monkeypatch.setattr(copy_fence, "asyncio", Mock(wraps=asyncio, sleep=AsyncMock()))
    bucket = Bucket(tmp_path.as_uri())
    bucket.create_directory()
    ownership.register_cluster(bucket, "cluster")
    ownership.claim_archive(bucket, "cluster")
    write_heartbeat(bucket)
    return bucket


def write_heartbeat(bucket, index=0, versions=()):
    leases = [LeaseRecord("", 0, version, 60.0) for version in versions]
    ownership.write_heartbeat(bucket, index, "cluster", "a,b,c", leases, "table")


async def create_refused_fence(bucket, origins="def"):
    fence = CopyFence(ObjectCatalog(bucket), "cluster", origins)
    copy_fence.asyncio.sleep.side_effect = lambda _: write_heartbeat(bucket)
    with pytest.raises(ConfigurationError, match="stop one of the two"):
        await fence.take_ownership()
    copy_fence.asyncio.sleep.side_effect = None
    return fence


async def test_copy_with_a_common_address_is_refused(bucket):
    await create_refused_fence(bucket, "ade")


async def test_copy_at_the_same_addresses_is_refused(bucket):
    await create_refused_fence(bucket, "abc")


async def test_refused_copy_at_the_same_addresses_reports_the_original(bucket):
    assert await (await create_refused_fence(bucket, "abc")).take_ownership()


async def test_origin_watches_no_heartbeat_of_its_own_directory(bucket, tmp_path):
    ownership.write_heartbeat(bucket, 0, "cluster", "a,b,c", [], create_table_id(tmp_path))
    fence = CopyFence(ObjectCatalog(bucket), "cluster", "abc", create_table_id(tmp_path))
    assert not await fence.take_ownership()
    assert not copy_fence.asyncio.sleep.called


def test_backup_is_refused_while_its_origin_writes_heartbeats_elsewhere(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    back_up_origins(archive)
    (origin,) = archive.origins
    origin.kill()
    heartbeat = ownership.read_heartbeat(archive.bucket, 0)
    origin.data_directory.rename(f"{origin.data_directory}.original")
    shutil.copytree(f"{origin.data_directory}.backup", origin.data_directory)
    origin.start()

    def is_refused():
        identity = heartbeat.cluster_id, heartbeat.addresses
        ownership.write_heartbeat(archive.bucket, 0, *identity, [], heartbeat.lease_table_id)
        return "stop one of the two" in origin.read_log()

    wait_until(is_refused)
    assert not read_replica_state(archive, 0).is_active


def test_replacement_in_a_running_cluster_watches_no_heartbeat(start_archive):
    archive = start_archive()
    archive.publish_dense()
    archive.wait_for_origins()
    origin = archive.origins[0]
    origin.kill()
    heartbeat = ownership.read_heartbeat(archive.bucket, 0)
    origin.data_directory.rename(f"{origin.data_directory}.original")
    origin.start()

    def has_written_heartbeat():  # A watch would refuse the origin, because of these writes.
        if ownership.read_heartbeat(archive.bucket, 0).lease_table_id != heartbeat.lease_table_id:
            return True
        identity = heartbeat.cluster_id, heartbeat.addresses
        ownership.write_heartbeat(archive.bucket, 0, *identity, [], heartbeat.lease_table_id)
        return False

    wait_until(has_written_heartbeat)
    archive.wait_for_origins()
    assert "stop one of the two" not in origin.read_log()
    assert not archive.bucket.list_objects("owners")  # It has made no takeover.


async def test_origin_starts_after_a_reboot_on_a_storage_that_refuses_writes(bucket, monkeypatch):
    monkeypatch.setattr(bucket, "write_object", Mock(side_effect=StorageUnavailableError("EROFS")))
    fence = CopyFence(ObjectCatalog(bucket), "cluster", "abc", "after the reboot")
    assert not await fence.take_ownership()
    assert copy_fence.asyncio.sleep.call_count == ownership.HEARTBEAT_TIMEOUT_SECONDS


async def test_origin_with_a_reordered_list_takes_no_peer_for_a_copy(bucket):
    copy_fence.asyncio.sleep.side_effect = lambda _: write_heartbeat(bucket)
    assert not await CopyFence(ObjectCatalog(bucket), "cluster", "bac", "b").take_ownership()


async def test_copy_does_not_take_over_while_writes_fail(bucket, monkeypatch):
    def write_object(*arguments):  # The outage ends with the seventh second.
        if copy_fence.asyncio.sleep.call_count < ownership.HEARTBEAT_TIMEOUT_SECONDS:
            raise StorageUnavailableError("SlowDown")

    fence = await create_refused_fence(bucket)
    monkeypatch.setattr(bucket, "write_object", write_object)
    with pytest.raises(StorageUnavailableError):
        await fence.take_ownership()


async def test_replaced_origin_takes_over_only_after_a_restart(bucket):
    for origins in ("def", "ghi", "abc"):
        await CopyFence(ObjectCatalog(bucket), "cluster", origins).take_ownership()
    fence = await create_refused_fence(bucket)
    with pytest.raises(ConfigurationError, match="has taken over"):
        await fence.take_ownership()
    assert await CopyFence(ObjectCatalog(bucket), "cluster", "def").take_ownership()


async def test_refused_copy_takes_over_from_a_cluster_that_has_moved(bucket):
    ownership.write_owner_addresses(bucket, "cluster", "g,h,i")
    await CopyFence(ObjectCatalog(bucket), "cluster", "abc").take_ownership()
    assert await (await create_refused_fence(bucket)).take_ownership()


async def test_only_moved_origins_start_on_a_full_storage(bucket, monkeypatch):
    monkeypatch.setattr(bucket, "write_object", Mock(side_effect=InsufficientSpaceError("full")))
    with pytest.raises(InsufficientSpaceError):
        await CopyFence(ObjectCatalog(bucket), "cluster", "def").take_ownership()
    assert not await CopyFence(ObjectCatalog(bucket), "cluster", "def", "table").take_ownership()


async def test_origin_reports_a_takeover_that_its_peer_has_written(bucket):
    copy_fence.asyncio.sleep.side_effect = lambda _: ownership.write_owner_addresses(
        bucket, "cluster", "d,e,f"
    )
    assert await CopyFence(ObjectCatalog(bucket), "cluster", "def").take_ownership()


@pytest.mark.parametrize("origins", ["abc", "ghi"])
async def test_origin_reports_a_copy_that_has_run_since_its_clean_stop(bucket, origins):
    await CopyFence(ObjectCatalog(bucket), "cluster", "def").take_ownership()
    assert await CopyFence(ObjectCatalog(bucket), "cluster", origins, "table").take_ownership()


async def test_moved_origin_reports_a_backup_that_has_run_at_its_previous_address(bucket):
    ownership.write_heartbeat(bucket, 0, "cluster", "a,b,c", [], "backup")
    assert await CopyFence(ObjectCatalog(bucket), "cluster", "def", "table").take_ownership()


async def test_every_origin_of_a_waiting_copy_reports_the_takeover(bucket):
    fences = [await create_refused_fence(bucket) for _ in range(2)]
    assert [await fence.take_ownership() for fence in fences] == [True, True]
    assert not await CopyFence(ObjectCatalog(bucket), "cluster", "def").take_ownership()


@pytest.mark.parametrize("method", ["import_log", "synchronize_log"])
async def test_origin_reads_the_owner_before_the_log(bucket, method):
    ownership.write_owner_addresses(bucket, "cluster", "d,e,f")
    archiver = create_archiver(bucket, "abc", log := Mock(chosen_version=0))
    with pytest.raises(ConfigurationError, match="has taken over"):
        await getattr(archiver, method)()
    assert not log.method_calls


def test_lease_counts_only_if_a_majority_of_heartbeats_may_name_it(bucket):
    def read_versions():
        return [record.version for record in ownership.read_previous_leases(bucket)]

    write_heartbeat(bucket, 0, [1])
    assert read_versions() == [1]
    write_heartbeat(bucket, 1, [5])
    write_heartbeat(bucket, 2)
    assert read_versions() == [5]
    write_heartbeat(bucket, 1)
    assert read_versions() == []


def create_archiver(bucket, origins, log):
    catalog = ObjectCatalog(bucket)
    return LogArchiver(log, catalog, "cluster", CopyFence(catalog, "cluster", origins))


def test_record_in_flight_is_refused_after_a_copy_has_taken_over(start_archive):
    original = start_archive("--lease-seconds=1", origin_count=1)
    original.publish_dense()
    back_up_origins(original)
    wait_until(lambda: original.list_objects("heartbeats"))
    original.origins[0].kill()
    log = ArchivedLog(original.bucket)
    last = log.find_last_record()
    record = LogRecord(last.number + 1, last.cluster_id, 2, create_entry(last.entry, "late"))
    copy = start_copy(original, start_archive)
    copy.wait_for_origins()
    assert log.append_record(record) != record
    copy.weights = dict(original.weights)
    copy.publish_dense()
    copy.assert_fetchable()


async def test_origin_appends_nothing_after_the_claim_of_its_copy(bucket):
    log = Mock(chosen_version=1, read_entry=AsyncMock(return_value=create_entry(None, "late")))
    original = create_archiver(bucket, "abc", log)

    async def take_over(_):
        await CopyFence(ObjectCatalog(bucket), "cluster", "def").take_ownership()
        await create_archiver(bucket, "def", Mock(chosen_version=0)).append_claim()
        return log.read_entry.return_value

    log.read_entry.side_effect = take_over
    with pytest.raises(ConfigurationError, match="has taken over"):
        await asyncio.wait_for(original.synchronize_log(1), 60)
    assert ArchivedLog(bucket).find_last_record().head_version == 0


async def test_corrupt_claim_of_a_copy_is_restored(bucket):
    log = Mock(chosen_version=1, read_entry=AsyncMock(return_value=create_entry(None, "next")))
    archiver = create_archiver(bucket, "def", log)
    await archiver.append_claim()
    await archiver.synchronize_log()
    bucket.write_object("log/000000000002", [b"corrupt"])
    await archiver.verify_records()
    assert ArchivedLog(bucket).read_record(2) == LogRecord(2, "cluster", 0, None)


async def test_takeover_that_stopped_after_the_owner_is_reported_again(bucket):
    write_heartbeat(bucket, 1)
    ownership.write_owner_addresses(bucket, "cluster", "d,e,f")
    assert await CopyFence(ObjectCatalog(bucket), "cluster", "def").take_ownership()
    assert not await CopyFence(ObjectCatalog(bucket), "cluster", "def", "table").take_ownership()


async def test_copy_is_refused_while_origins_of_an_earlier_release_run(bucket):
    bucket.write_object("heartbeats/0", [b"first"])
    copy_fence.asyncio.sleep.side_effect = lambda _: bucket.write_object("heartbeats/0", [b"next"])
    fence = CopyFence(ObjectCatalog(bucket), "cluster", "def")
    with pytest.raises(ConfigurationError, match="of an earlier release run a copy"):
        await fence.take_ownership()
    assert await fence.take_ownership()  # The heartbeat no longer changes.


async def test_upgrade_on_a_full_storage_is_no_takeover(bucket, monkeypatch):
    for index in range(3):
        bucket.write_object(f"heartbeats/{index}", [b"%d" % index])
    monkeypatch.setattr(bucket, "write_object", Mock(side_effect=InsufficientSpaceError("full")))
    assert not await CopyFence(ObjectCatalog(bucket), "cluster", "abc").take_ownership()


async def test_starting_origin_restores_a_corrupt_last_claim_of_a_copy(bucket):
    await create_archiver(bucket, "def", Mock(chosen_version=0)).append_claim()
    bucket.write_object("log/000000000002", [b"corrupt"])
    await create_archiver(bucket, "def", Mock(chosen_version=0)).import_log()
    assert ArchivedLog(bucket).read_record(2) == LogRecord(2, "cluster", 0, None)


async def test_copy_does_not_take_the_claim_of_a_new_cluster_for_its_own(bucket, monkeypatch):
    def append_after_new_cluster(*arguments):
        ownership.register_cluster(bucket, "new")
        ownership.claim_archive(bucket, "new")
        return ownership.append_copy_claim(*arguments)

    monkeypatch.setattr(log_archiver, "append_copy_claim", append_after_new_cluster)
    with pytest.raises(PublisherFencedError):
        await create_archiver(bucket, "def", Mock(chosen_version=0)).append_claim()


async def test_copy_at_the_same_addresses_in_another_order_is_refused(bucket):
    copy_fence.asyncio.sleep.side_effect = lambda _: write_heartbeat(bucket)
    fence = CopyFence(ObjectCatalog(bucket), "cluster", "bac", "copy", origin_index=1)
    with pytest.raises(ConfigurationError, match="stop one of the two"):
        await fence.take_ownership()
