"""Builds the manifest of an upload: its base, where each tensor is in that base, its chunk size."""

import secrets
from collections.abc import Iterator, Mapping
from typing import Protocol

import msgspec
import numpy

from weightcast.codec.base_ranges import copy_base_range
from weightcast.codec.chunk_encoder import find_delta
from weightcast.codec.delta_encoder import is_sparse
from weightcast.codec.patch_format import Words
from weightcast.config import KIB, MIB
from weightcast.format.manifest import (
    MAX_CHUNK_SIZE,
    MAX_EXTENT_COUNT,
    MIN_CHUNK_SIZE,
    UPDATE_ID_LENGTH,
    ChunkRange,
    Extent,
    FileSpec,
    Manifest,
    RangeReader,
)
from weightcast.format.safetensors import Header, get_name_prefix
from weightcast.format.version_data import VersionData
from weightcast.system.parallel import MAX_THREAD_COUNT, run_in_parallel

# A relay adds one chunk's transfer time per hop, so a dense update needs many small chunks. A
# sparse one needs large chunks, because each costs a fixed number of interpreter steps.
DENSE_CHUNK_COUNT = 256
SPARSE_CHUNK_COUNT = 16
SPARSE_CHUNK_SIZE = 4 * MIB
_SAMPLE_COUNT = 16  # An origin rebuilds a chunk for each.
_SAMPLE_LENGTH = 4 * KIB


class NewVersion(Protocol):
    """What planning reads of a snapshot."""

    data: VersionData
    local_manifest: Manifest
    headers: dict[str, Header]

    def read_range(self, byte_range: ChunkRange, destination: memoryview) -> None: ...


def plan_dense_upload(files: tuple[FileSpec, ...]) -> Manifest:
    total_size = sum(file.size for file in files)
    chunk_size = _choose_chunk_size(total_size, MIN_CHUNK_SIZE, DENSE_CHUNK_COUNT)
    update_id = secrets.token_hex(UPDATE_ID_LENGTH // 2)
    partition_count = max(file.partition or 0 for file in files) + 1
    return Manifest(update_id, files, chunk_size, partition_count=partition_count)


def add_base(
    version: NewVersion, base_manifest: Manifest, base_headers: Mapping[str, Header]
) -> Manifest:
    """Return the manifest of `version` with that base."""
    manifest, extents = version.data.manifest, None
    if manifest.files != base_manifest.files or version.headers != base_headers:
        base_ranges = dict(_list_ranges(base_manifest.files, base_headers))
        extents = _match_extents(manifest.files, version.headers, base_ranges)
    return msgspec.structs.replace(
        manifest, base_update_id=base_manifest.update_id, base_extents=extents
    )


def plan_delta_upload(version: NewVersion, manifest: Manifest, read_base: RangeReader) -> Manifest:
    """`manifest` has a base. Its chunks are enlarged if the update is sparse."""
    if not is_sparse_update(version, manifest, read_base):
        return manifest
    chunk_size = choose_sparse_chunk_size(manifest.total_size)
    return msgspec.structs.replace(manifest, chunk_size=chunk_size, is_sparse=True)


def choose_sparse_chunk_size(total_size: int) -> int:
    return _choose_chunk_size(total_size, SPARSE_CHUNK_SIZE, SPARSE_CHUNK_COUNT)


def is_sparse_update(
    version: NewVersion, manifest: Manifest, read_base: RangeReader, *, is_remote: bool = False
) -> bool:
    words, base_words = _read_samples(version, manifest, read_base, is_remote=is_remote)
    return bool(len(words)) and is_sparse(words != base_words)


def has_useful_dense_delta(version: NewVersion, manifest: Manifest, read_base: RangeReader) -> bool:
    samples = _read_samples(version, manifest, read_base, is_remote=False)
    content, base_content = (memoryview(words.tobytes()) for words in samples)
    return find_delta(content, base_content, may_be_dense=True) is not None


def _read_samples(
    version: NewVersion, manifest: Manifest, read_base: RangeReader, *, is_remote: bool
) -> Words:
    """Return two rows: evenly spaced words of this rank's files, and the same words of the base."""
    samples = [numpy.zeros((2, 0), numpy.uint16)]

    def read_sample(byte_range: ChunkRange) -> None:
        sample, base_sample = rows = numpy.zeros((2, byte_range.length + 1 >> 1), numpy.uint16)
        version.read_range(byte_range, sample.data.cast("B")[: byte_range.length])
        output = base_sample.data.cast("B")[: byte_range.length]
        copy_base_range(manifest, byte_range, read_base, output)
        samples.append(rows)

    thread_count = MAX_THREAD_COUNT if is_remote else 1
    run_in_parallel(read_sample, _list_samples(version.local_manifest), thread_count)
    return numpy.concatenate(samples, axis=1)


def _list_samples(manifest: Manifest) -> Iterator[ChunkRange]:
    stride = max(_SAMPLE_LENGTH, manifest.total_size // _SAMPLE_COUNT)
    position = (stride - _SAMPLE_LENGTH) // 2
    for file_index, file in enumerate(manifest.files):
        while position < file.size:
            offset = position & ~1
            yield ChunkRange(file_index, offset, min(_SAMPLE_LENGTH, file.size - offset))
            position += stride
        position -= file.size


def _choose_chunk_size(total_size: int, min_chunk_size: int, min_chunk_count: int) -> int:
    largest_size = 1 << (total_size // min_chunk_count).bit_length() >> 1
    return min(max(min_chunk_size, largest_size), MAX_CHUNK_SIZE)


def _list_ranges(
    files: tuple[FileSpec, ...], headers: Mapping[str, Header]
) -> Iterator[tuple[object, ChunkRange]]:
    """Yield, in file order, each tensor and other file with a key that survives added rows.

    The key includes the partition, because a host lacks the base of another partition.
    """
    for file_index, file in enumerate(files):
        if (header := headers.get(file.name)) is None:
            yield (file.partition, file.name), ChunkRange(file_index, 0, file.size)
            continue
        prefix = get_name_prefix(file.name)
        yield (
            (file.partition, file.name),
            ChunkRange(file_index, 0, file.size - sum(t.length for t in header.tensors)),
        )
        for tensor in header.tensors:
            key = (file.partition, prefix + tensor.name, tensor.dtype, tensor.shape[1:])
            yield key, ChunkRange(file_index, tensor.offset, tensor.length)


def _match_extents(
    files: tuple[FileSpec, ...],
    headers: Mapping[str, Header],
    base_ranges: Mapping[object, ChunkRange],
) -> tuple[Extent, ...]:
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
