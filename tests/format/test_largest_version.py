"""The metadata of a version at the size limit. No test allocates its content."""

import random
from types import SimpleNamespace

import msgspec
import pytest

from weightcast.archive.messages import ChunkTableRows, PackChain, PackSummary
from weightcast.archive.reader import read_table_pages
from weightcast.broadcast.messages import SubscribeChunks
from weightcast.broadcast.state import masks
from weightcast.config import GIB
from weightcast.errors import LimitExceededError
from weightcast.format.chunk_table import ROW_SIZE, ChunkTable
from weightcast.format.manifest import (
    MAX_CHUNK_SIZE,
    MAX_EXTENT_COUNT,
    MAX_FILE_COUNT,
    MAX_VERSION_SIZE,
    ChunkLayout,
    Extent,
    FileSpec,
    validate_manifest,
)
from weightcast.format.partition import MAX_PARTITION_COUNT
from weightcast.publisher.planning import plan_dense_upload
from weightcast.tensors.tensor_files import split_into_shards
from weightcast.transport.framing import MAX_FRAME_SIZE


def create_largest_manifest():
    """Every file but the last ends with a chunk of one byte."""
    sizes = [MAX_VERSION_SIZE // MAX_FILE_COUNT + 1] * (MAX_FILE_COUNT - 1)
    sizes.append(MAX_VERSION_SIZE - sum(sizes))
    files = (FileSpec(f"{i:0255}", n, i % MAX_PARTITION_COUNT, i) for i, n in enumerate(sizes))
    return plan_dense_upload(tuple(files))


def test_limit_is_16_tib():
    validate_manifest(manifest := create_largest_manifest())
    assert (manifest.total_size, manifest.chunk_size) == (1 << 44, MAX_CHUNK_SIZE)
    with pytest.raises(LimitExceededError, match="total_size"):
        validate_manifest(plan_dense_upload((FileSpec("file", MAX_VERSION_SIZE + 1),)))


def test_tensors_of_2048_ranks_fit_the_file_limit():
    content = SimpleNamespace(length=GIB // 4 - 4096)
    tensors = [
        SimpleNamespace(name=str(i), dtype="BF16", content=content, partition=None, rank=i % 2047)
        for i in range(MAX_VERSION_SIZE // (GIB // 4))
    ]
    assert 4096 < len(split_into_shards(tensors)) < MAX_FILE_COUNT


def test_manifest_and_masks_fit_a_frame():
    extents = (Extent(8191, 1 << 30, 1 << 30, 8191, 1 << 30),) * MAX_EXTENT_COUNT
    manifest = msgspec.structs.replace(create_largest_manifest(), base_extents=extents)
    chunk_count = ChunkLayout(manifest).chunk_count
    packed = masks.pack_mask(masks.create_stripe(chunk_count))
    for message in (
        PackChain.create_last_page([PackSummary(manifest, "", None, MAX_VERSION_SIZE)] * 32),
        SubscribeChunks(manifest.update_id, None, packed, packed, packed, packed, False),
    ):
        assert len(msgspec.msgpack.encode(message)) < MAX_FRAME_SIZE
    indexes = list(masks.iterate_indexes(masks.unpack_mask(packed)))
    assert indexes == list(range(chunk_count))
    assert masks.create_mask(indexes[3::8]) == masks.create_stripe(chunk_count, 3, 8)


async def test_chunk_table_is_read_in_pages_that_fit_a_frame():
    manifest = create_largest_manifest()
    rows = random.Random(0).randbytes(ChunkLayout(manifest).chunk_count * ROW_SIZE)
    table = ChunkTable(manifest, rows)

    async def read_page(request):
        page = ChunkTableRows.create_page(table, request.offset)
        assert len(msgspec.msgpack.encode(page)) < MAX_FRAME_SIZE < len(rows)
        return page

    assert (await read_table_pages(manifest, read_page)).rows == rows
