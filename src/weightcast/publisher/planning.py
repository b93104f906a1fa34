"""Builds the manifest of an upload: its base, where each tensor is in that base, its chunk size."""

import secrets
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy

from weightcast.codec.base_ranges import read_base_range
from weightcast.config import KIB, MIB
from weightcast.format.manifest import (
    MAX_CHUNK_SIZE,
    MAX_EXTENT_COUNT,
    MIN_CHUNK_SIZE,
    UPDATE_ID_LENGTH,
    ChunkLayout,
    ChunkRange,
    Extent,
    FileSpec,
    Manifest,
    RangeReader,
)
from weightcast.format.safetensors import Header, get_name_prefix
from weightcast.format.version_data import VersionData

# A relay adds one chunk's transfer time per hop, so a dense update needs many small chunks. A
# sparse one needs large chunks, because each costs a fixed number of interpreter steps.
DENSE_CHUNK_COUNT = 512
SPARSE_CHUNK_COUNT = 16
SPARSE_CHUNK_SIZE = 4 * MIB
MAX_SPARSE_UPDATE_FRACTION = 0.2
_MAX_SIZE_CHUNK_COUNT = 1024  # The fewest dense chunks of MAX_CHUNK_SIZE.
_SAMPLE_COUNT = 48
_SAMPLE_LENGTH = 1 * KIB


class Base(NamedTuple):
    """The publisher's private copy of a committed version."""

    data: VersionData
    headers: Mapping[str, Header]


def plan_dense_upload(files: tuple[FileSpec, ...]) -> Manifest:
    total_size = sum(file.size for file in files)
    chunk_size = MIN_CHUNK_SIZE
    while chunk_size < MAX_CHUNK_SIZE and total_size >= 2 * chunk_size * (
        DENSE_CHUNK_COUNT if 2 * chunk_size < MAX_CHUNK_SIZE else _MAX_SIZE_CHUNK_COUNT
    ):
        chunk_size *= 2
    return Manifest(secrets.token_hex(UPDATE_ID_LENGTH // 2), files, chunk_size)


def plan_delta_upload(manifest: Manifest, headers: Mapping[str, Header], base: Base) -> Manifest:
    """Add `base` to a dense manifest."""
    has_same_layout = manifest.files == base.data.manifest.files and headers == base.headers
    extents = None if has_same_layout else _match_extents(manifest.files, headers, base)
    return msgspec.structs.replace(
        manifest, base_update_id=base.data.update_id, base_extents=extents
    )


def choose_chunk_size(
    manifest: Manifest, chunk_indexes: Sequence[int], read_range: RangeReader, base: Base
) -> Manifest:
    """Enlarge the chunks if samples from `chunk_indexes` show that few words changed."""
    layout = ChunkLayout(manifest)
    sample_count = min(_SAMPLE_COUNT, len(chunk_indexes))
    samples = numpy.zeros((2, sample_count, _SAMPLE_LENGTH), numpy.uint8)
    sampled_length = 0
    for sample_index in range(sample_count):
        chunk_index = chunk_indexes[
            (2 * sample_index + 1) * len(chunk_indexes) // (2 * sample_count)
        ]
        file_index, offset, chunk_length = layout.locate_chunk(chunk_index)
        length = min(chunk_length, _SAMPLE_LENGTH)
        byte_range = ChunkRange(file_index, offset + (chunk_length - length) // 2, length)
        read_range(byte_range, samples[0, sample_index, :length].data)
        samples[1, sample_index].data[:length] = read_base_range(manifest, byte_range, base.data)
        sampled_length += length
    words, base_words = samples.view(numpy.uint16)
    if 2 * numpy.count_nonzero(words != base_words) > MAX_SPARSE_UPDATE_FRACTION * sampled_length:
        return manifest
    return msgspec.structs.replace(manifest, chunk_size=get_sparse_chunk_size(manifest))


def get_sparse_chunk_size(manifest: Manifest) -> int:
    chunk_size = max(manifest.chunk_size, SPARSE_CHUNK_SIZE)
    while (
        chunk_size < MAX_CHUNK_SIZE and manifest.total_size >= 2 * chunk_size * SPARSE_CHUNK_COUNT
    ):
        chunk_size *= 2
    return chunk_size


def _list_ranges(
    files: tuple[FileSpec, ...], headers: Mapping[str, Header]
) -> Iterator[tuple[object, ChunkRange]]:
    """Yield, in file order, each tensor and other file with a key that survives added rows."""
    for file_index, file in enumerate(files):
        if (header := headers.get(file.name)) is None:
            yield file.name, ChunkRange(file_index, 0, file.size)
            continue
        prefix = get_name_prefix(file.name)
        yield (
            file.name,
            ChunkRange(file_index, 0, file.size - sum(t.length for t in header.tensors)),
        )
        for tensor in header.tensors:
            key = (prefix + tensor.name, tensor.dtype, tensor.shape[1:])
            yield key, ChunkRange(file_index, tensor.offset, tensor.length)


def _match_extents(
    files: tuple[FileSpec, ...], headers: Mapping[str, Header], base: Base
) -> tuple[Extent, ...]:
    base_ranges = dict(_list_ranges(base.data.manifest.files, base.headers))
    extents: list[Extent] = []
    for key, (file_index, offset, length) in _list_ranges(files, headers):
        base_file_index, base_offset, base_length = base_ranges.get(key, (0, 0, 0))
        if not (length := min(length, base_length)):
            continue
        if extents and (file_index, offset, base_file_index, base_offset) == _get_ends(extents[-1]):
            extents[-1] = msgspec.structs.replace(extents[-1], length=extents[-1].length + length)
        else:
            extents.append(Extent(file_index, offset, length, base_file_index, base_offset))
    longest = sorted(extents, key=lambda extent: extent.length)[-MAX_EXTENT_COUNT:]
    return tuple(sorted(longest, key=lambda extent: (extent.file_index, extent.offset)))


def _get_ends(extent: Extent) -> tuple[int, int, int, int]:
    return (
        extent.file_index,
        extent.offset + extent.length,
        extent.base_file_index,
        extent.base_offset + extent.length,
    )
