"""Space that other programs take from an origin's disk costs uploads, and no stored version."""

import shutil
import zlib
from types import SimpleNamespace

import msgspec
import pytest

from tests.archive.test_retention import FakeLog, create_retention, store_upload
from tests.support.packs import open_store
from weightcast.archive.retention_marks import MARKS_FILE_NAME, read_marks
from weightcast.config import MIB
from weightcast.errors import InsufficientSpaceError
from weightcast.log.storage import LOG_FILE_NAME

DISK_BYTES = 32 * MIB


@pytest.fixture
def disk(tmp_path, monkeypatch):
    def get_disk_usage(path):
        pack_bytes = sum(file.stat().st_size for file in tmp_path.glob("*/*.pack"))
        other_bytes = disk.log_bytes + disk.other_bytes
        used_bytes = DISK_BYTES if disk.is_full else pack_bytes + other_bytes
        return disk.total_bytes, used_bytes, disk.total_bytes - used_bytes

    disk = SimpleNamespace(is_full=False, log_bytes=0, other_bytes=0, total_bytes=DISK_BYTES)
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


@pytest.mark.parametrize("limit_bytes", [None, 28 * MIB, 2 * DISK_BYTES])
@pytest.mark.parametrize("free_bytes", [0, 5 * MIB])
@pytest.mark.parametrize("method_name", ["free_space", "drop_old_versions"])
async def test_need_beyond_the_reservation_drops_no_version_of_a_full_disk(
    tmp_path, disk, limit_bytes, free_bytes, method_name
):
    """A larger model needs that space for its first upload, or reserves it when it wakes."""
    log, store = FakeLog(), open_store(tmp_path, limit_bytes)
    retention = create_retention(log, store)
    await publish_versions(log, store, retention, 8)

    disk.other_bytes = DISK_BYTES - store.used_bytes - free_bytes
    await retention.run_periodic_work()
    await getattr(retention, method_name)(6 * MIB)

    assert set(store.packs) == set(log.update_ids)


@pytest.mark.parametrize("limit_bytes", [28 * MIB, 2 * DISK_BYTES])
async def test_other_files_lower_no_configured_limit(tmp_path, disk, limit_bytes):
    log, store = FakeLog(), open_store(tmp_path, limit_bytes)
    await publish_versions(log, store, create_retention(log, store), 8)
    disk.other_bytes = DISK_BYTES // 2
    retention = create_retention(log, store := open_store(tmp_path, limit_bytes))  # A restart.
    await retention.run_periodic_work()

    with pytest.raises(InsufficientSpaceError, match="file system is full"):
        await publish_versions(log, store, retention, 20)

    assert set(store.packs) == set(log.update_ids)


@pytest.mark.parametrize("format_version", [None, 1, 2], ids=["lost", "format_1", "format_2"])
async def test_marks_without_a_reservation_drop_no_version_beside_a_copy(
    tmp_path, disk, format_version
):
    log, store = FakeLog(), open_store(tmp_path)
    await publish_versions(log, store, create_retention(log, store), 12)
    marks = msgspec.structs.replace(
        read_marks(store.directory),
        peak_bytes=store.used_bytes,
        format_version=format_version,
        checksum=0,
        inventory=msgspec.UNSET,
    )
    marks = msgspec.structs.replace(marks, checksum=zlib.crc32(msgspec.json.encode(marks)))
    (store.directory / MARKS_FILE_NAME).write_bytes(msgspec.json.encode(marks))
    assert read_marks(store.directory).first_protected_version == (9 if format_version else 1)
    disk.other_bytes = store.used_bytes

    for _ in range(2):  # Restarts.
        retention = create_retention(log, store := open_store(tmp_path))
        retention.horizon.raise_to(9)
        await retention.run_periodic_work()

        assert set(store.packs) == set(log.update_ids)
        assert store.limit_bytes == store.used_bytes + retention.get_head_size()


async def test_archive_that_fills_a_smaller_disk_frees_space(tmp_path, disk):
    log, store = FakeLog(), open_store(tmp_path)
    await publish_versions(log, store, create_retention(log, store), 10)
    disk.total_bytes = store.used_bytes + MIB // 2
    retention = create_retention(log, store := open_store(tmp_path))

    await retention.run_periodic_work()
    await publish_versions(log, store, retention, 1)

    assert log.update_ids[-1] in store.packs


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


async def test_log_that_outgrows_the_reserve_displaces_old_versions(tmp_path, disk):
    log, store = FakeLog(), open_store(tmp_path, DISK_BYTES)
    retention = create_retention(log, store)
    await publish_versions(log, store, retention, 32)

    for disk.log_bytes in range(0, 8 * MIB + 1, MIB // 2):
        (store.directory.parent / LOG_FILE_NAME).write_bytes(bytes(disk.log_bytes))
        await publish_versions(log, store, retention, 1)

    assert DISK_BYTES - 13 * MIB < store.used_bytes < DISK_BYTES - 10 * MIB
