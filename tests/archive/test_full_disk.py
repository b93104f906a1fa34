"""Space that other programs take from an origin's disk costs uploads, and no stored version."""

import shutil
from types import SimpleNamespace

import pytest

from tests.archive.test_retention import FakeLog, create_retention, store_upload
from tests.support.packs import open_store
from weightcast.config import MIB
from weightcast.errors import InsufficientSpaceError

DISK_BYTES = 32 * MIB


@pytest.fixture
def disk(tmp_path, monkeypatch):
    def get_disk_usage(path):
        pack_bytes = sum(file.stat().st_size for file in tmp_path.glob("*/*.pack"))
        used_bytes = DISK_BYTES if disk.is_full else pack_bytes + disk.log_bytes
        return DISK_BYTES, used_bytes, DISK_BYTES - used_bytes

    disk = SimpleNamespace(is_full=False, log_bytes=0)
    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    return disk


async def publish_versions(log, store, retention, version_count: int) -> None:
    for _ in range(version_count):
        await retention.free_space(MIB)
        log.append_entry(await store_upload(store))
        retention.horizon.raise_to(log.head.version - 3)
        await retention.run_periodic_work()


@pytest.mark.parametrize("limit_bytes", [None, 14 * MIB, 2 * DISK_BYTES])
@pytest.mark.parametrize("version_count", [8, 40], ids=["below_limit", "at_limit"])
async def test_full_disk_refuses_uploads_and_drops_no_version(
    tmp_path, disk, limit_bytes, version_count
):
    log, store = FakeLog(), open_store(tmp_path, limit_bytes)
    retention = create_retention(log, store)
    await publish_versions(log, store, retention, version_count)
    update_ids = set(store.packs)

    disk.is_full = True
    await retention.run_periodic_work()
    assert set(store.packs) == update_ids
    retention = create_retention(log, store := open_store(tmp_path, limit_bytes))  # A restart.
    await retention.run_periodic_work()
    assert set(store.packs) == update_ids
    with pytest.raises(InsufficientSpaceError, match="file system is full"):
        await publish_versions(log, store, retention, 1)
    assert set(store.packs) == update_ids

    disk.is_full = False
    await retention.run_periodic_work()
    await publish_versions(log, store, retention, 1)
    assert len(store.packs) >= len(update_ids)


@pytest.mark.parametrize("limit_bytes", [None, 14 * MIB, 2 * DISK_BYTES])
@pytest.mark.parametrize("is_full_copy_due", [False, True])
async def test_disk_that_fills_during_a_publish_drops_no_version(
    tmp_path, disk, limit_bytes, is_full_copy_due
):
    log, store = FakeLog(), open_store(tmp_path, limit_bytes)
    retention = create_retention(log, store)
    await publish_versions(log, store, retention, 8)
    await retention.free_space(MIB)
    update_id = await store_upload(store)

    disk.is_full = True
    await retention.run_periodic_work()
    log.append_entry(update_id)
    await retention.run_periodic_work()
    if is_full_copy_due:
        await retention.drop_old_versions(2 * MIB)

    assert set(store.packs) == set(log.update_ids)


async def test_lower_limit_frees_a_full_disk(tmp_path, disk):
    log, store = FakeLog(), open_store(tmp_path)
    await publish_versions(log, store, create_retention(log, store), 10)
    disk.is_full = True

    await create_retention(log, store := open_store(tmp_path, 8 * MIB)).run_periodic_work()

    assert set(store.packs) == set(log.update_ids[-6:])


async def test_growth_of_the_log_stops_no_upload_if_the_limit_is_the_whole_disk(tmp_path, disk):
    log, store = FakeLog(), open_store(tmp_path, DISK_BYTES)
    retention = create_retention(log, store)
    await publish_versions(log, store, retention, 40)
    pack_count, available_bytes = len(store.packs), store.available_bytes

    disk.log_bytes = 5 * MIB // 4  # More than one version, and less than the reserve of 2 MiB.
    await retention.run_periodic_work()
    assert store.available_bytes == available_bytes
    await publish_versions(log, store, retention, 5)

    assert len(store.packs) == pack_count
