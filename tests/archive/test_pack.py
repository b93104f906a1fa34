"""The stored format, the store's byte limit and the retention rule, without a cluster."""

import asyncio
import contextlib
import errno
import os
import random
import shutil
import threading
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from tests.archive.test_retention import create_retention
from tests.support.log_scenarios import create_log
from tests.support.packs import (
    create_random_version,
    encode_payloads,
    list_open_files,
    open_store,
    read_payload,
    store_version,
)
from tests.support.weights import read_payload_bytes
from weightcast.archive import pack
from weightcast.archive.pack import PackFile
from weightcast.archive.rebuild import PackSource
from weightcast.archive.repair import scrub_pack, write_full_copy
from weightcast.archive.retention import PinHorizon, select_packs_to_drop
from weightcast.archive.space import ArchiveSpace
from weightcast.archive.store import ArchiveStore
from weightcast.codec.chunk_decoder import decode_payload
from weightcast.config import MIB
from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    InsufficientSpaceError,
    NotReadyError,
)
from weightcast.format.chunk_table import ChunkRow, ChunkTable
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import ChunkLayout
from weightcast.format.version_data import VersionData
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import RegistryState
from weightcast.system.tasks import cancel_tasks

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"


def assert_chunks_stored(store: ArchiveStore, data: VersionData, indexes) -> None:
    source = PackSource.open_pack(store, data.update_id)
    for index in indexes:
        assert read_payload(source, index)[1] == data.get_chunk(index)


async def test_chunks_from_several_threads_in_any_order_survive_a_restart(tmp_path):
    data = create_random_version(0, 1, 20 * MIB + 5, 4096, 300_000)
    store, payloads = open_store(tmp_path), encode_payloads(data)
    open_files = list_open_files()
    indexes = random.Random(1).sample(range(len(payloads)), len(payloads))
    async with store.open_writer(data.manifest) as writer:
        writer.table = data.table
        await asyncio.gather(
            *(asyncio.to_thread(writer.add_payload, index, *payloads[index]) for index in indexes)
        )
        await store.seal_pack(writer)

    reopened = open_store(tmp_path)

    assert reopened.used_bytes == store.used_bytes < data.manifest.total_size * 1.01
    assert reopened.get_pack(data.update_id).summary.digests == data.table.compute_digests()
    assert reopened.read_table(data.update_id).rows == data.table.rows
    assert_chunks_stored(reopened, data, indexes)
    assert list_open_files() <= open_files


async def test_every_flipped_byte_is_detected(tmp_path):
    data = create_random_version(40, 7)
    await store_version(open_store(tmp_path), data)
    (path,) = tmp_path.glob("archive/*.pack")
    original = path.read_bytes()
    undetected_offsets = []
    with path.open("r+b", buffering=0) as raw_file:
        for offset, value in enumerate(original):
            os.pwrite(raw_file.fileno(), bytes([value ^ 1]), offset)
            try:
                with PackFile(path) as file:
                    file.read_table()
                    chunks = [file.open_payload(index, chunk_count=2) for index in range(2)]
                    digests = [hash_chunk(read_payload_bytes(payload)) for _, payload in chunks]
                    if digests == [header.digest for header, _ in chunks]:
                        undetected_offsets.append(offset)
            except ChecksumMismatchError:
                pass
            os.pwrite(raw_file.fileno(), bytes([value]), offset)

    assert undetected_offsets == []


async def test_scrub_marks_a_corrupt_pack_whose_other_chunks_stay_readable(tmp_path):
    data = create_random_version(12 * MIB)
    store = open_store(tmp_path)
    await store_version(store, data)
    await scrub_pack(store, data.update_id, bytes_per_second=1e12)
    assert store.is_rebuildable(data.update_id)
    with next(store.directory.glob("*.pack")).open("r+b") as file:
        file.seek(11 * MIB)
        file.write(b"corrupt")

    await scrub_pack(store, data.update_id, bytes_per_second=1e12)

    assert not store.is_rebuildable(data.update_id)
    assert_chunks_stored(store, data, [43, 45])
    with pytest.raises(ChecksumMismatchError, match="index=44"):
        PackSource.open_pack(store, data.update_id).read_payload(44, None)


async def test_only_partial_and_truncated_packs_are_removed_at_start(tmp_path):
    store = open_store(tmp_path)
    await store_version(store, create_random_version(MIB))
    os.truncate(next(store.directory.glob("*.pack")), MIB // 2)
    foreign_names = {"download.partial", "results.pack", f"pack-{'a' * 40}.pack"}
    for name in (f"{'a' * 32}.0123abcd.partial", f"{'b' * 32}.partial", *foreign_names):
        (store.directory / name).write_bytes(b"content")

    assert open_store(tmp_path).packs == {}
    assert {path.name for path in store.directory.iterdir()} == foreign_names


async def test_removal_neither_blocks_the_loop_nor_removes_a_newer_pack(tmp_path, monkeypatch):
    def unlink_when_permitted(path, **options):
        assert may_unlink.wait(30)
        unlink(path, **options)

    store, data = open_store(tmp_path), create_random_version(MIB)
    await store_version(store, data)
    may_unlink, unlink = threading.Event(), Path.unlink
    monkeypatch.setattr(Path, "unlink", unlink_when_permitted)
    removal = asyncio.create_task(store.remove_packs([data.update_id]))
    rewrite = asyncio.create_task(store_version(store, data))
    await asyncio.wait([rewrite], timeout=0.5)
    assert len(list(store.directory.glob("*.pack"))) == 1 and not rewrite.done()
    may_unlink.set()
    await asyncio.gather(removal, rewrite)

    assert open_store(tmp_path).packs.keys() == {data.update_id}


async def test_pack_of_a_later_format_is_refused_and_kept(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(pack, "PACK_FORMAT_VERSION", 3)
        await store_version(open_store(tmp_path), create_random_version(10))

    with pytest.raises(ConfigurationError, match="format_version=3"):
        open_store(tmp_path)
    assert len(list(tmp_path.glob("archive/*.pack"))) == 1


async def test_write_beyond_the_limit_fails_and_returns_its_space(tmp_path):
    store = open_store(tmp_path, limit_bytes=20 * MIB)

    with pytest.raises(InsufficientSpaceError, match="limit_bytes=20971520"):
        await store_version(store, create_random_version(40 * MIB))

    assert (store.used_bytes, list(store.directory.iterdir())) == (0, [])


async def test_default_limit_grows_when_a_full_disk_is_freed(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda path: (160 * MIB, 160 * MIB, 0))
    store = open_store(tmp_path)
    with pytest.raises(InsufficientSpaceError, match="file system is full"):
        await store_version(store, create_random_version(MIB))
    monkeypatch.setattr(shutil, "disk_usage", lambda path: (160 * MIB, 0, 160 * MIB))

    await store.measure_capacity()

    assert store.available_bytes == 80 * MIB


async def test_archives_with_the_default_limit_leave_a_shared_disk_free_space(
    tmp_path, monkeypatch
):
    def get_disk_usage(path):
        used_bytes = other_bytes + sum(file.stat().st_size for file in tmp_path.glob("*/*.pack"))
        return 64 * MIB, used_bytes, 64 * MIB - used_bytes

    other_bytes = 0
    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    stores = [ArchiveStore(tmp_path / name, ArchiveSpace(None), lambda: None) for name in "abc"]
    for store in stores * 25:
        await store.measure_capacity()
        with contextlib.suppress(InsufficientSpaceError):
            await store_version(store, create_random_version(MIB))
    assert 14 * MIB < get_disk_usage(tmp_path)[2] < 20 * MIB

    other_bytes = 10 * MIB
    await stores[0].measure_capacity()
    assert stores[0].available_bytes == 0  # No stored version has to be dropped.


@pytest.mark.parametrize("first_protected_version", ["", "x", "8", "7"])
async def test_damaged_retention_marks_are_ignored(tmp_path, first_protected_version):
    settings = ClusterSettings("cluster", lease_seconds=1, max_pin_seconds=900)
    head = create_log(10)[-1]
    log = Mock(settings=settings, head=head, get_undecided_entries=list, list_versions=list)
    log.read_entry = AsyncMock(return_value=head)
    log.registry, log.live_settings, log.saved_version = RegistryState(), settings, head.version
    retention = create_retention(log, open_store(tmp_path))
    (tmp_path / "archive" / "retention.json").write_text(
        first_protected_version
        and '{"cluster_id": "cluster", "first_kept_version": 1, '
        f'"first_protected_version": {first_protected_version}}}'
    )

    await retention.run_periodic_work()

    expected_version = 7 if first_protected_version == "7" else 1
    assert retention.horizon.first_protected_version == expected_version


async def test_failed_fsync_leaves_no_pack(tmp_path, monkeypatch):
    def fail_fsync(descriptor: int) -> None:
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    store = open_store(tmp_path)
    monkeypatch.setattr(os, "fsync", fail_fsync)

    with pytest.raises(InsufficientSpaceError, match="No space left on device"):
        await store_version(store, create_random_version(MIB))

    assert (store.packs, list(store.directory.iterdir())) == ({}, [])


async def test_descriptor_limit_does_not_mark_a_pack_as_corrupt(tmp_path, monkeypatch):
    def fail_open(*arguments: object) -> int:
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    store, data = open_store(tmp_path), create_random_version(MIB)
    await store_version(store, data)

    with monkeypatch.context() as patch, pytest.raises(NotReadyError, match="Too many open files"):
        patch.setattr(os, "open", fail_open)
        store.read_table(data.update_id)

    assert store.is_rebuildable(data.update_id)


@pytest.mark.parametrize(
    ("name", "expected_digests"),
    [
        ("format-1", ("5062e82fd25b7ff086f9930f5c2e161b30de77f72cf8d3fd5a58dd1db4ee2e7f", "")),
        (
            "format-2",
            (
                "5062e82fd25b7ff086f9930f5c2e161b30de77f72cf8d3fd5a58dd1db4ee2e7f",
                "7daa723d08d3688c8c5405d95fd5da81d4180cbe374e15b7ad76857d1e81cc8d",
            ),
        ),
    ],
)
async def test_packs_of_every_format_stay_readable(tmp_path, name, expected_digests):
    def assert_readable(summary) -> None:
        source = PackSource.open_pack(store, summary.update_id)
        layout, table = ChunkLayout(summary.manifest), ChunkTable(summary.manifest)
        for index in range(layout.chunk_count):
            encodings.add(source.read_stored_payload(index).header.encoding)
            header, payload = read_payload(source, index)
            content = memoryview(bytearray(layout.locate_chunk(index).length))
            decode_payload(EncodedChunk(header.encoding, payload), content)
            table.set_row(index, ChunkRow.from_content(content))
        assert table.compute_digests().digest == summary.digest
        assert store.read_table(summary.update_id).compute_digests() == summary.digests

    shutil.copytree(FIXTURE_DIRECTORY / name, tmp_path / "archive")
    store, encodings = open_store(tmp_path), set()
    chain = [stored.summary for stored in store.get_chain("3" * 32)]

    for summary in chain:
        assert_readable(summary)

    assert (encodings, chain[-1].digests) == (set(Encoding), expected_digests)
    await write_full_copy(store, chain[-1])
    store = open_store(tmp_path)
    assert [stored.summary.digests for stored in store.get_chain("3" * 32)] == [expected_digests]
    assert_readable(chain[-1])


def test_version_is_protected_until_max_pin_seconds_after_four_later_ones():
    horizon = PinHorizon()
    horizon.observe_head(4, now_seconds=0)
    horizon.observe_head(5, now_seconds=100)

    horizon.advance(now_seconds=999, max_pin_seconds=900)
    assert horizon.first_protected_version == 1
    horizon.advance(now_seconds=1000, max_pin_seconds=900)
    assert horizon.first_protected_version == 2
    horizon.advance(now_seconds=1e9, max_pin_seconds=900)
    assert horizon.first_protected_version == 2


@pytest.mark.parametrize(
    ("candidates", "protected", "excess_bytes", "expected"),
    [
        ("abcde", "e", 0, ""),
        ("abcde", "e", 1, "cba"),
        ("abcde", "e", 1000, "cba"),
        ("abcde", "be", 1000, "c"),
        ("abcde", "ce", 1000, ""),
        ("a", "", 1000, ""),
    ],
)
def test_base_is_dropped_only_with_all_its_dependents(
    candidates, protected, excess_bytes, expected
):
    bases = {"a": None, "b": "a", "c": "b", "d": None, "e": "d"}
    sizes = dict.fromkeys(bases, 10)

    dropped = select_packs_to_drop(bases, sizes, candidates, set(protected), excess_bytes)

    assert "".join(dropped) == expected


async def test_cancelled_writer_leaves_no_file_descriptor_or_reservation(tmp_path):
    async def write_one_chunk() -> None:
        async with store.open_writer(data.manifest) as writer:
            writer.add_payload(0, *encode_payloads(data)[0])
            await asyncio.Event().wait()

    store, data = open_store(tmp_path), create_random_version(MIB)
    open_files = list_open_files()
    task = asyncio.create_task(write_one_chunk())
    await asyncio.sleep(0)
    assert len(list(store.directory.glob("*.partial"))) == 1

    await cancel_tasks([task])

    assert (store.used_bytes, list(store.directory.iterdir())) == (0, [])
    assert list_open_files() <= open_files and not store.is_writing(data.update_id)


async def test_concurrent_writers_drop_old_packs_when_the_freed_space_runs_out(tmp_path):
    """An upload and a full copy each find space for one version before either writes."""
    store = open_store(tmp_path, limit_bytes=7 * MIB)
    log = SimpleNamespace(is_active=True, head=None, settings=None, get_undecided_entries=list)
    log.registry, log.live_settings, log.get_update_id = RegistryState(), None, None
    retention = create_retention(log, store)
    versions = [create_random_version(2 * MIB) for _ in range(4)]
    for data in versions[:2]:
        await store_version(store, data)
    await retention.free_space(2 * MIB)

    await asyncio.gather(*(store_version(store, data) for data in versions[2:]))

    assert store.packs.keys() == {data.update_id for data in versions[1:]}
    assert store.used_bytes <= store.limit_bytes
