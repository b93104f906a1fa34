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
from unittest.mock import Mock

import pytest

from tests.support.log_scenarios import create_log
from tests.support.weights import create_version_data
from weightcast.archive import direct_file, pack
from weightcast.archive.pack import ArchivedChunk, PackFile
from weightcast.archive.repair import scrub_pack, write_full_copy
from weightcast.archive.retention import PinHorizon, select_packs_to_drop
from weightcast.archive.store import ArchiveStore
from weightcast.codec.chunk_decoder import decode_chunk
from weightcast.config import MIB
from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    InsufficientSpaceError,
    NotReadyError,
)
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.parallel import hash_all_chunks
from weightcast.format.version_data import VersionData
from weightcast.log.entry import ClusterSettings
from weightcast.origin import resident_versions
from weightcast.origin.archive_retention import ArchiveRetention

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures" / "format-1"


def create_random_version(*file_sizes: int) -> VersionData:
    contents = {f"file{i}": random.Random(i).randbytes(size) for i, size in enumerate(file_sizes)}
    data = create_version_data(contents)
    hash_all_chunks(data)
    return data


def open_store(directory: Path, limit_bytes: int | None = None) -> ArchiveStore:
    return ArchiveStore(directory / "archive", limit_bytes, on_corruption=lambda: None)


async def read_chunks(store: ArchiveStore, update_id: str, indexes) -> dict[int, EncodedChunk]:
    chunks = {}

    def copy_chunk(chunk: ArchivedChunk) -> None:
        chunks[chunk.index] = EncodedChunk(chunk.encoding, bytes(chunk.payload))

    await store.read_chunks(update_id, indexes, copy_chunk)
    return chunks


def get_raw_chunks(data: VersionData, indexes) -> dict[int, EncodedChunk]:
    return {index: EncodedChunk(Encoding.RAW, bytes(data.get_chunk(index))) for index in indexes}


@pytest.mark.parametrize("block_size", [4096, 1], ids=["direct", "alignment-refused"])
async def test_copied_and_mapped_chunks_in_any_order_survive_a_restart(
    tmp_path, monkeypatch, block_size
):
    monkeypatch.setattr(direct_file, "BLOCK_SIZE", block_size)
    data = create_random_version(0, 1, 20 * MIB + 5, 4096, 300_000)
    store = open_store(tmp_path)
    writer = store.create_writer(data.manifest)
    generator = random.Random(1)
    for index in generator.sample(range(data.layout.chunk_count), data.layout.chunk_count):
        if generator.random() < 0.5:
            writer.add_content(index, data.get_chunk(index), data.get_chunk_digest(index))
        else:
            writer.add_chunk(index, EncodedChunk(Encoding.RAW, data.get_chunk(index)))
    await writer.seal(bytes(data.chunk_digests))

    reopened = open_store(tmp_path)

    assert reopened.used_bytes == store.used_bytes < data.manifest.total_size * 1.01
    assert reopened.get_pack(data.update_id).summary.digest == data.compute_digest()
    assert await reopened.read_chunk_digests(data.update_id) == data.chunk_digests
    indexes = range(data.layout.chunk_count)
    assert await read_chunks(reopened, data.update_id, indexes) == get_raw_chunks(data, indexes)


async def test_every_flipped_byte_is_detected_or_is_padding(tmp_path):
    data = create_random_version(40, 7)
    await write_full_copy(open_store(tmp_path), data)
    (path,) = tmp_path.glob("archive/*.pack")
    original = path.read_bytes()
    undetected_offsets = []
    with path.open("r+b", buffering=0) as raw_file:
        for offset, value in enumerate(original):
            os.pwrite(raw_file.fileno(), bytes([value ^ 1]), offset)
            try:
                with PackFile(path) as file:
                    file.read_chunk_digests()
                    if len(list(file.read_chunks(range(2)))) == 2:
                        undetected_offsets.append(offset)
            except ChecksumMismatchError:
                pass
            os.pwrite(raw_file.fileno(), bytes([value]), offset)

    assert undetected_offsets == list(range(47, 47 + len(undetected_offsets)))
    assert not any(original[offset] for offset in undetected_offsets)


async def test_scrub_marks_a_corrupt_pack_whose_other_chunks_stay_readable(tmp_path):
    data = create_random_version(12 * MIB)
    store = open_store(tmp_path)
    await write_full_copy(store, data)
    await scrub_pack(store, data.update_id, bytes_per_second=1e12)
    assert store.is_rebuildable(data.update_id)
    with next(store.directory.glob("*.pack")).open("r+b") as file:
        file.seek(11 * MIB)
        file.write(b"corrupt")

    await scrub_pack(store, data.update_id, bytes_per_second=1e12)

    assert not store.is_rebuildable(data.update_id)
    assert await read_chunks(store, data.update_id, [43, 45]) == get_raw_chunks(data, [43, 45])


async def test_only_partial_and_truncated_packs_are_removed_at_start(tmp_path):
    store = open_store(tmp_path)
    await write_full_copy(store, create_random_version(MIB))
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
    await write_full_copy(store, data)
    may_unlink, unlink = threading.Event(), Path.unlink
    monkeypatch.setattr(Path, "unlink", unlink_when_permitted)
    removal = asyncio.create_task(store.remove_packs([data.update_id]))
    rewrite = asyncio.create_task(write_full_copy(store, data))
    await asyncio.wait([rewrite], timeout=0.5)
    assert len(list(store.directory.glob("*.pack"))) == 1 and not rewrite.done()
    may_unlink.set()
    await asyncio.gather(removal, rewrite)

    assert open_store(tmp_path).packs.keys() == {data.update_id}


async def test_pack_of_a_later_format_is_refused_and_kept(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(pack, "PACK_FORMAT_VERSION", 2)
        await write_full_copy(open_store(tmp_path), create_random_version(10))

    with pytest.raises(ConfigurationError, match="format_version=2"):
        open_store(tmp_path)
    assert len(list(tmp_path.glob("archive/*.pack"))) == 1


async def test_write_beyond_the_limit_fails_and_returns_its_space(tmp_path):
    store = open_store(tmp_path, limit_bytes=20 * MIB)

    with pytest.raises(InsufficientSpaceError, match="limit_bytes=20971520"):
        await write_full_copy(store, create_random_version(40 * MIB))

    assert (store.used_bytes, list(store.directory.iterdir())) == (0, [])


async def test_default_limit_grows_when_a_full_disk_is_freed(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda path: (160 * MIB, 160 * MIB, 0))
    store = open_store(tmp_path)
    with pytest.raises(InsufficientSpaceError, match="file system is full"):
        await write_full_copy(store, create_random_version(MIB))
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
    stores = [ArchiveStore(tmp_path / name, None, lambda: None) for name in "abc"]
    for store in stores * 25:
        await store.measure_capacity()
        with contextlib.suppress(InsufficientSpaceError):
            await write_full_copy(store, create_random_version(MIB))
    assert 14 * MIB < get_disk_usage(tmp_path)[2] < 20 * MIB

    other_bytes = 10 * MIB
    await stores[0].measure_capacity()
    assert stores[0].available_bytes == 0  # No stored version has to be dropped.


@pytest.mark.parametrize("first_protected_version", ["", "x", "8", "7"])
async def test_damaged_retention_marks_are_ignored(tmp_path, first_protected_version):
    settings = ClusterSettings("cluster", lease_seconds=1, max_pin_seconds=900)
    head = create_log(10)[-1]
    log = Mock(settings=settings, head=head, get_undecided_entries=list)
    retention = ArchiveRetention(log, open_store(tmp_path), get_resident_ids=list)
    (tmp_path / "archive" / "retention.json").write_text(
        first_protected_version
        and '{"cluster_id": "cluster", "first_kept_version": 1, '
        f'"first_protected_version": {first_protected_version}}}'
    )

    await retention.run_periodic_work()

    expected_version = 7 if first_protected_version == "7" else 1
    assert retention.horizon.first_protected_version == expected_version


async def test_version_larger_than_the_available_memory_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(resident_versions, "read_available_memory_bytes", lambda: MIB - 1)
    residents = resident_versions.ResidentVersions(None, open_store(tmp_path).executor)

    with pytest.raises(InsufficientSpaceError, match="required_bytes=1048576"):
        await residents.allocate(create_random_version(MIB).manifest)
    await residents.prepare_spare(create_random_version(1000).manifest)
    with pytest.raises(InsufficientSpaceError, match="required_bytes=2097152"):
        await residents.allocate(create_random_version(2 * MIB).manifest)


async def test_failed_fsync_leaves_no_pack(tmp_path, monkeypatch):
    def fail_fsync(descriptor: int) -> None:
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    store = open_store(tmp_path)
    monkeypatch.setattr(os, "fsync", fail_fsync)

    with pytest.raises(InsufficientSpaceError, match="No space left on device"):
        await write_full_copy(store, create_random_version(MIB))

    assert (store.packs, list(store.directory.iterdir())) == ({}, [])


async def test_descriptor_limit_does_not_mark_a_pack_as_corrupt(tmp_path, monkeypatch):
    def fail_open(*arguments: object) -> int:
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    store, data = open_store(tmp_path), create_random_version(MIB)
    await write_full_copy(store, data)

    with monkeypatch.context() as patch, pytest.raises(NotReadyError, match="Too many open files"):
        patch.setattr(os, "open", fail_open)
        await store.read_chunk_digests(data.update_id)

    assert store.is_rebuildable(data.update_id)


async def test_packs_of_format_1_stay_readable(tmp_path):
    shutil.copytree(FIXTURE_DIRECTORY, tmp_path / "archive")
    store = open_store(tmp_path)
    encodings = set()
    base = None
    for stored in store.get_chain("3" * 32):
        manifest = stored.summary.manifest
        blank = create_version_data({file.name: bytes(file.size) for file in manifest.files})
        data = VersionData(manifest, blank.files)
        chunks = await read_chunks(store, data.update_id, range(data.layout.chunk_count))
        for index, chunk in chunks.items():
            decode_chunk(chunk, data, index, base)
            encodings.add(chunk.encoding)
        hash_all_chunks(data)
        assert data.compute_digest() == stored.summary.digest
        base = data

    assert encodings == set(Encoding)
    assert (
        base.compute_digest() == "5062e82fd25b7ff086f9930f5c2e161b30de77f72cf8d3fd5a58dd1db4ee2e7f"
    )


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


async def test_failed_write_keeps_no_view_of_the_version(tmp_path):
    """A view in the error's traceback would keep the whole version in memory."""
    data = create_random_version(2 * MIB)
    store = open_store(tmp_path, limit_bytes=MIB)
    mapping = data.files[0].view.obj

    with pytest.raises(InsufficientSpaceError) as raised:
        await write_full_copy(store, data)
    data.files[0].close()

    assert mapping.closed, raised.traceback


async def test_concurrent_writers_drop_old_packs_when_the_freed_space_runs_out(tmp_path):
    """An upload and a full copy each find space for one version before either writes."""
    store = open_store(tmp_path, limit_bytes=7 * MIB)
    log = SimpleNamespace(is_active=True, head=None, settings=None, get_undecided_entries=list)
    retention = ArchiveRetention(log, store, get_resident_ids=list)
    versions = [create_random_version(2 * MIB) for _ in range(4)]
    for data in versions[:2]:
        await write_full_copy(store, data)
    await retention.free_space(2 * MIB)

    await asyncio.gather(*(write_full_copy(store, data) for data in versions[2:]))

    assert store.packs.keys() == {data.update_id for data in versions[1:]}
    assert store.used_bytes <= store.limit_bytes
