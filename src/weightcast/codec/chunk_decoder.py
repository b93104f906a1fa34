"""Rebuilds a chunk from a payload of any encoding. Thread-safe."""

import numpy
from xxhash import xxh3_128_digest

from weightcast.codec.base_ranges import copy_base_range, copy_bytes, create_range_reader
from weightcast.codec.byte_planes import (
    VALUE_TYPES,
    PayloadReader,
    PlaneDecoder,
    decompress_planes,
)
from weightcast.codec.delta_decoder import ContentHashes, apply_delta, patch_and_hash, patch_by_leaf
from weightcast.config import MIB
from weightcast.errors import ChecksumMismatchError
from weightcast.format.digest import compute_root, hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.version_data import VersionData
from weightcast.kernels.interface import ChunkPatch
from weightcast.kernels.loader import get_kernels, start_loading_kernels
from weightcast.system.parallel import get_thread_count

_MIN_SIZE_FOR_KERNELS = 128 * MIB  # They save 40% of the CPU time, and compile for a second.
# With numpy, one thread needs the least CPU time, with leaves that fit the L2 cache beside their
# base. Several take whole chunks, because each leaf hands the GIL over. See journal/data-path.md.
_MAX_SIZE_FOR_ONE_NUMPY_DECODER = 384 * MIB
_MAX_NUMPY_DECODER_COUNT = 6
_MAX_UNBATCHED_LENGTH = 4 * MIB  # Of a compressed chunk, whose planes then stay in the cache.


def prepare_decoders(version_size: int) -> None:
    """Start compiling the kernels if they are worth their memory."""
    if version_size >= _MIN_SIZE_FOR_KERNELS:
        start_loading_kernels()


def get_decoder_count(version_size: int, is_sparse: bool) -> int:
    """Return how many threads should rebuild a version. Only deltas decode in the kernels."""
    is_small = version_size <= _MAX_SIZE_FOR_ONE_NUMPY_DECODER
    if version_size >= _MIN_SIZE_FOR_KERNELS and (is_sparse or not is_small) and get_kernels():
        return get_thread_count()
    return 1 if is_small else min(get_thread_count(), _MAX_NUMPY_DECODER_COUNT)


def decode_payload(chunk: EncodedChunk, content: memoryview) -> None:
    """Write `content`, which must hold the base if `chunk` is a delta. The caller verifies it."""
    reader = PayloadReader(chunk.payload)
    if chunk.encoding == Encoding.RAW:
        copy_bytes(content, reader.read_bytes(len(content)))
    elif chunk.encoding == Encoding.COMPRESSED:
        _decompress_chunk(reader, content)
    else:
        apply_delta(reader, content)
    if not reader.is_at_end:
        raise ChecksumMismatchError(f"a payload of {len(chunk.payload)} bytes has trailing bytes")


def decode_chunk(
    chunk: EncodedChunk, target: VersionData, index: int, base: VersionData | None
) -> None:
    """Write the content into `target.get_chunk(index)`. The caller must then verify it.

    `base` may share the files of `target`, unless the manifest has `base_extents`.
    """
    content = target.get_chunk(index)
    if chunk.encoding == Encoding.DELTA:
        if base is None:
            raise ChecksumMismatchError(f"chunk {index=} is a delta, but there is no base")
        if base.files is not target.files:
            byte_range = target.layout.locate_chunk(index)
            copy_base_range(target.manifest, byte_range, create_range_reader(base), content)
    decode_payload(chunk, content)


def decode_and_hash_chunk(
    chunk: EncodedChunk, target: VersionData, index: int, base: VersionData | None
) -> ContentHashes:
    """Do what `decode_chunk` does, and return the hashes of the content that it wrote.

    A sparse delta takes one pass over the memory.
    """
    content, payload = target.get_chunk(index), chunk.payload
    if (
        chunk.encoding == Encoding.DELTA
        and base is not None
        and target.manifest.base_extents is None
    ):
        base_content = base.get_range(target.layout.locate_chunk(index))
        if hashes := patch_and_hash(payload, base_content, content):
            return hashes
        is_serial = get_decoder_count(target.size, target.manifest.is_sparse) == 1
        if is_serial and (hashes := patch_by_leaf(payload, base_content, content)):
            return hashes
    decode_chunk(chunk, target, index, base)
    if kernels := get_kernels(len(content)):
        [result] = kernels.patch_chunks([ChunkPatch(content, (), content)])
        assert result is not None, "a patch without changes cannot fail"
        return ContentHashes(compute_root(result.leaf_digests), result.checksum)
    return ContentHashes(hash_chunk(content), xxh3_128_digest(content))


def _decompress_chunk(reader: PayloadReader, content: memoryview) -> None:
    width = reader.read_bytes(1)[0]
    if width not in VALUE_TYPES:
        raise ChecksumMismatchError(f"a compressed chunk has the invalid value {width=}")
    kernels = get_kernels(len(content))
    if kernels and width == 2 and len(content) <= _MAX_UNBATCHED_LENGTH:
        planes = [(plane, len(content) // 2) for plane in reader.read_stored_planes(2)]
        low_plane, high_plane = decompress_planes(planes)
        kernels.join_two_planes(low_plane, high_plane, content)
        return
    values = numpy.frombuffer(content, VALUE_TYPES[width], len(content) // width)
    PlaneDecoder(reader, width, len(values)).read_values(values)
    content[values.nbytes :] = reader.read_bytes(len(content) - values.nbytes)
