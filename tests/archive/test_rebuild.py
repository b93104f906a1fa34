"""What an origin sends from a chain of packs, without a cluster."""

import errno
import os
import random
import shutil
import tempfile
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from tests.support.forgery import create_checksum_collision
from tests.support.packs import (
    create_random_version,
    create_successor,
    encode_payloads,
    get_contents,
    list_open_files,
    open_store,
    perturb_bytes,
    read_payload,
    store_payloads,
    store_version,
)
from tests.support.weights import create_version_data, generate_bf16_words
from weightcast.archive.rebuild import PackSink, PackSource
from weightcast.archive.repair import write_full_copy
from weightcast.codec.chunk_decoder import decode_payload
from weightcast.config import KIB, MIB
from weightcast.errors import (
    ChecksumMismatchError,
    StorageUnavailableError,
    VersionUnavailableError,
)
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import ChunkRange, Extent
from weightcast.store.interface import PayloadHeader


@pytest.fixture
async def store(tmp_path):
    return open_store(tmp_path)


async def store_chain(store, size, chunk_sizes):
    chain = [await store_version(store, create_random_version(size, chunk_size=chunk_sizes[0]))]
    for seed, chunk_size in enumerate(chunk_sizes[1:]):
        data = create_successor(chain[-1], seed, chunk_size)
        chain.append(await store_version(store, data, chain[-1]))
    return chain


def assert_rebuilt(store, data, base=None):
    """Decode every chunk, in random order, as a receiver that holds `base`; return encodings."""
    source, encodings = PackSource.open_pack(store, data.update_id), set()
    for index in random.Random(0).sample(range(data.layout.chunk_count), data.layout.chunk_count):
        header, payload = read_payload(source, index, base and base.update_id)
        byte_range = data.layout.locate_chunk(index)
        content = bytearray(base.get_range(byte_range) if base else byte_range.length)
        decode_payload(EncodedChunk(header.encoding, payload), memoryview(content))
        assert (content == data.get_chunk(index), header.row) == (True, data.table.get_row(index))
        encodings.add(header.encoding)
    assert base or Encoding.DELTA not in encodings
    return encodings


def flip_byte(store, data, offset):
    with (store.directory / f"{data.update_id}.pack").open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


@pytest.mark.parametrize(
    "chunk_kib", [(256, 4096, 4096), (4096, 256), (256, 4096, 512, 2048, 256, 1024)], ids=str
)
async def test_chain_with_different_chunk_sizes_is_rebuilt(store, chunk_kib):
    chain = await store_chain(store, 9 * MIB + 3, [size * KIB for size in chunk_kib])
    open_files = list_open_files()

    for data in chain:
        assert_rebuilt(store, data)

    assert list_open_files() <= open_files
    assert len(list(store.directory.iterdir())) == len(chain)


async def test_chain_that_mixes_raw_compressed_and_delta_chunks_is_rebuilt(store):
    first = create_version_data({"a": generate_bf16_words(MIB).tobytes(), "b": b"", "c": b"x"})
    second = create_successor(first, seed=1)
    second.get_chunk(1)[:] = random.Random(1).randbytes(256 * KIB)
    third = create_successor(second, seed=2, chunk_size=MIB)
    await store_version(store, first, compress=True)
    await store_version(store, second, first)
    await store_version(store, third, second)

    assert Encoding.COMPRESSED in assert_rebuilt(store, first)
    assert assert_rebuilt(store, second, first) == {Encoding.RAW, Encoding.DELTA}
    assert assert_rebuilt(store, third) == {Encoding.RAW}


async def test_chain_with_a_layout_change_in_every_other_version_is_rebuilt(store):
    base = await store_version(store, create_random_version(5 * MIB, 300 * KIB))
    for seed in range(12):
        first, second = (perturb_bytes(content, seed) for content in get_contents(base).values())
        shift, cut = 1000 + 2 * seed, 3 * MIB  # The halves of the first file change places.
        extents = (
            Extent(0, 0, len(first) - cut, 0, cut),
            Extent(0, len(first) - cut + shift, cut, 0, 0),
            Extent(1, 0, len(second), 1, 0),
        )
        contents = {"a": first[cut:] + b"\x01" * shift + first[:cut], "b": second}
        moved = create_version_data(
            contents, 256 * KIB << seed % 5, base_update_id=base.update_id, base_extents=extents
        )
        await store_version(store, moved, base)
        base = await store_version(store, create_successor(moved, seed, 2 * MIB), moved)

    assert len(store.get_chain(base.update_id)) == 25
    assert_rebuilt(store, base)
    output = memoryview(bytearray(3 * MIB))
    PackSource.open_pack(store, base.update_id).read_range(ChunkRange(0, 77, 3 * MIB), output)
    assert output == base.files[0].view[77:][: 3 * MIB]
    oldest = store.get_chain(base.update_id)[0].summary
    os.truncate(store.directory / f"{oldest.update_id}.pack", 100)
    store.open_payload = Mock(wraps=store.open_payload)
    with pytest.raises(ChecksumMismatchError, match=oldest.update_id):
        read_payload(PackSource.open_pack(store, base.update_id), 0)
    assert store.open_payload.call_count < 100  # A retry in each layout would take thousands.


async def test_chain_longer_than_the_recursion_limit_is_rebuilt(store, monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    data = await store_version(store, create_random_version(4096))
    for seed in range(1100):
        base, data = data, create_successor(data, seed)
        await store_version(store, data, base)
        base.files[0].close()

    assert len(store.get_chain(data.update_id)) == 1101
    assert_rebuilt(store, data)


async def test_reader_with_an_old_base_gets_joined_deltas(store):
    chain = await store_chain(store, 300 * KIB, [256 * KIB] * 200)
    head, unrelated = chain[-1], create_random_version(300 * KIB)

    for base in chain[-60:-1]:  # Far more would be longer than the content.
        assert assert_rebuilt(store, head, base) == {Encoding.DELTA}
    assert assert_rebuilt(store, head, chain[0]) == {Encoding.RAW}
    assert assert_rebuilt(store, chain[2], unrelated) == {Encoding.RAW}


async def test_deltas_are_joined_across_a_full_copy_until_it_is_removed(store, tmp_path):
    chain = await store_chain(store, MIB, [256 * KIB] * 5)

    await write_full_copy(store, store.get_pack(chain[2].update_id).summary)

    for item in (store, open_store(tmp_path)):
        assert len(item.get_chain(chain[4].update_id)) == 3
        assert assert_rebuilt(item, chain[4], chain[0]) == {Encoding.DELTA}
        assert assert_rebuilt(item, chain[2], chain[1]) == {Encoding.DELTA}
        assert assert_rebuilt(item, chain[2], create_random_version(MIB)) == {Encoding.RAW}
    await store.remove_packs(data.update_id for data in chain[:2])
    assert assert_rebuilt(store, chain[4], chain[0]) == {Encoding.RAW}
    await store.remove_packs(data.update_id for data in chain[2:])
    assert (store.used_bytes, list(store.directory.iterdir())) == (0, [])


async def test_sink_refuses_a_payload_that_its_row_does_not_name(store):
    (base,) = await store_chain(store, MIB, [MIB])
    data = create_successor(base, seed=1)
    header, payload = encode_payloads(data, base)[0]
    payload = memoryview(payload[:-1] + bytes([payload[-1] ^ 1]))

    async with store.open_writer(data.manifest) as writer:
        sink = PackSink(store, writer, base.update_id)
        with pytest.raises(ChecksumMismatchError, match="payload_digest"):
            sink.write_payload(0, header._replace(digest=hash_chunk(payload)), payload)


async def test_deltas_of_different_chunk_sizes_are_not_joined(store):
    chain = await store_chain(store, MIB, [MIB, MIB, 256 * KIB, 256 * KIB])

    assert assert_rebuilt(store, chain[3], chain[1]) == {Encoding.DELTA}
    assert assert_rebuilt(store, chain[3], chain[0]) == {Encoding.RAW}


async def test_partial_upload_is_rebuilt_from_a_base_with_larger_chunks(store):
    (base,) = await store_chain(store, 4 * MIB, [4 * MIB])
    data = create_successor(base, seed=1, chunk_size=256 * KIB)
    header, payload = encode_payloads(data, base)[5]
    async with store.open_writer(data.manifest) as writer:
        sink = PackSink(store, writer, base.update_id)
        sink.table.set_row(5, header.row)
        sink.write_payload(5, header, memoryview(payload))
        open_files = list_open_files()

        assert read_payload(sink, 5, base.update_id) == (header, payload)
        assert read_payload(sink, 5)[1] == data.get_chunk(5)
        sink.close()
        assert list_open_files() <= open_files


async def test_only_a_pack_without_its_publishers_deltas_declines_holders_of_the_base(store):
    first, second = await store_chain(store, MIB, [MIB, MIB])
    dense = create_version_data({"file0": os.urandom(MIB)}, base_update_id=second.update_id)
    await store_version(store, dense, second)
    rows = [second.table.get_row(0)]
    raw_payloads = [
        (PayloadHeader(Encoding.RAW, row.digest, row), second.get_chunk(0)) for row in rows
    ]
    await store_payloads(store, second, raw_payloads)

    assert store.get_pack(dense.update_id).summary.base_update_id is None
    assert PackSource.open_pack(store, dense.update_id).base_update_id == second.update_id
    assert PackSource.open_pack(store, second.update_id).base_update_id is None
    assert assert_rebuilt(store, second, first) == {Encoding.RAW}


@pytest.mark.parametrize("chunk_size", [256 * KIB, MIB])
async def test_delta_that_does_not_rebuild_is_found_behind_later_ones(store, chunk_size):
    first, second = await store_chain(store, MIB, [MIB, MIB])
    invalid = create_successor(second, seed=8)
    await store_version(store, invalid, create_successor(second, seed=9))
    head = await store_version(store, create_successor(invalid, 10, chunk_size), invalid)

    with pytest.raises(ChecksumMismatchError, match=f"{invalid.update_id}' does not rebuild"):
        read_payload(PackSource.open_pack(store, head.update_id), 0)
    with pytest.raises(ChecksumMismatchError, match="does not rebuild"):
        await write_full_copy(store, store.get_pack(head.update_id).summary)

    assert store.find_invalid_pack(head.update_id).summary.update_id == invalid.update_id
    assert store.is_rebuildable(head.update_id) and not store.is_usable_base(head.update_id)
    assert store.is_usable_base(second.update_id)
    assert_rebuilt(store, second, first)


@pytest.mark.parametrize("level", [0, 1, 2])
async def test_corrupt_payload_marks_its_own_pack_and_no_publisher(store, level):
    chain = await store_chain(store, MIB, [256 * KIB] * 3)
    flip_byte(store, chain[level], offset=100)
    source = PackSource.open_pack(store, chain[-1].update_id)

    with pytest.raises(ChecksumMismatchError, match="is corrupt"):
        read_payload(source, 0)

    assert [pack.is_corrupt for pack in store.packs.values()] == [i == level for i in range(3)]
    assert store.find_invalid_pack(chain[-1].update_id) is None
    assert read_payload(source, 1)[1] == chain[-1].get_chunk(1)


async def test_corrupt_row_marks_its_pack_and_no_publisher(store):
    head = (await store_chain(store, MIB, [MIB, MIB]))[-1]
    content = (store.directory / f"{head.update_id}.pack").read_bytes()
    flip_byte(store, head, content.index(head.table.get_row(0).checksum))

    with pytest.raises(ChecksumMismatchError, match="chunk table"):
        read_payload(PackSource.open_pack(store, head.update_id), 0)

    assert store.is_corrupt(head.update_id) and store.find_invalid_pack(head.update_id) is None


async def test_open_source_survives_a_full_copy_and_the_removal_of_older_packs(store):
    chain = await store_chain(store, 2 * MIB, [MIB] * 4)
    source = PackSource.open_pack(store, chain[3].update_id)
    assert read_payload(source, 0)[1] == chain[3].get_chunk(0)

    await write_full_copy(store, store.get_pack(chain[2].update_id).summary)
    await store.remove_packs(data.update_id for data in chain[:2])

    assert read_payload(source, 1)[1] == chain[3].get_chunk(1)
    await store.remove_packs([chain[2].update_id])
    with pytest.raises(VersionUnavailableError):
        read_payload(source, 0)
    assert store.find_invalid_pack(chain[3].update_id) is None


async def test_full_copy_holds_a_few_chunks_and_keeps_the_digests(store, tmp_path):
    chain = await store_chain(store, 32 * MIB, [256 * KIB, 2 * MIB, 2 * MIB])
    head = chain[-1]

    tracemalloc.start()
    try:
        await write_full_copy(store, store.get_pack(head.update_id).summary)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()

    assert peak_bytes < 8 * MIB
    reopened = open_store(tmp_path)
    assert reopened.used_bytes == store.used_bytes
    (pack,) = reopened.get_chain(head.update_id)
    assert pack.summary.digests == head.table.compute_digests()
    assert_rebuilt(reopened, head)


@pytest.mark.parametrize("fault", ["nearly full", "write fails"])
async def test_chunks_are_rebuilt_on_a_full_disk(store, monkeypatch, fault):
    def fail_to_create_file(**options):
        assert fault == "write fails", "a temporary file would take the log's space"
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    chain = await store_chain(store, 4 * MIB, [4 * MIB, 2 * MIB])
    monkeypatch.setattr(tempfile, "TemporaryFile", fail_to_create_file)
    if fault == "nearly full":
        usage = shutil.disk_usage(store.directory)._replace(free=MIB)
        monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)

    assert_rebuilt(store, chain[-1])


async def test_full_copy_gets_no_chunk_that_only_has_the_right_checksum(store, monkeypatch):
    def decode_to_collision(chunk, content):
        decode_payload(chunk, content)
        content[:] = create_checksum_collision(content)

    _, head = await store_chain(store, MIB, [256 * KIB] * 2)
    monkeypatch.setattr("weightcast.archive.rebuild.decode_payload", decode_to_collision)
    with pytest.raises(ChecksumMismatchError):
        PackSource.open_pack(store, head.update_id).read_independent_payload(1)


def test_rebuild_that_outlasts_the_prefetch_pool_raises_a_retryable_error():
    """At the interpreter's exit, every pool refuses new tasks, and a rebuild may still run."""
    (pool := ThreadPoolExecutor()).shutdown()
    source = PackSource(Mock(prefetch_pool=pool), Mock(files=()), None, Mock())
    with pytest.raises(StorageUnavailableError):
        next(source._read_payloads([(source, 0, None)] * 2))
