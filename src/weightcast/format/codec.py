"""The choice of an encoding for each chunk, and its inverse. Both are thread-safe."""

from bisect import bisect_right

import numpy

from weightcast.config import KIB
from weightcast.errors import ChecksumMismatchError
from weightcast.format import delta
from weightcast.format.byte_planes import (
    PayloadReader,
    PlaneDecoder,
    encode_planes,
    estimate_plane_ratio,
    sample_values,
)
from weightcast.format.digest import LEAF_SIZE, hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.heap import allocate_buffer
from weightcast.format.manifest import ChunkRange, Manifest
from weightcast.format.parallel import get_thread_count
from weightcast.format.version_data import VersionData

# A smaller saving does not repay the time that every host spends on decoding.
_MAX_USEFUL_RATIO = 0.92
_MIN_COMPRESSED_LENGTH = 4 * KIB
MIN_LENGTH_TO_RELEASE_GIL = 64 * KIB
_MAX_LEAVES_PER_BLOCK = 2
_VALUE_TYPES = {2: numpy.uint16, 4: numpy.uint32}


def copy_bytes(destination: memoryview, source: memoryview) -> None:
    """Copy between buffers of equal length, without holding the GIL if they are large."""
    if len(source) < MIN_LENGTH_TO_RELEASE_GIL:
        destination[:] = source
    else:
        numpy.frombuffer(destination, numpy.uint8)[:] = numpy.frombuffer(source, numpy.uint8)


def encode_chunk(
    target: VersionData, index: int, base: VersionData | None, *, compress: bool
) -> EncodedChunk:
    """Return a sparse delta if few words changed, else the raw content.

    `compress` also allows the encodings that cost more time than a fast link would save.
    """
    content = target.get_chunk(index)
    base_content = None
    if base is not None:
        base_content = read_base_range(target.manifest, target.layout.locate_chunk(index), base)
        payload = delta.encode_sparse_delta(content, base_content)
        if payload is not None and len(payload) <= len(content):
            return EncodedChunk(Encoding.DELTA, payload)
    if compress and len(content) >= _MIN_COMPRESSED_LENGTH:
        chunk = _compress_chunk(content, base_content)
        if len(chunk.payload) <= _MAX_USEFUL_RATIO * len(content):
            return chunk
    return EncodedChunk(Encoding.RAW, content)


def decode_chunk(
    chunk: EncodedChunk, target: VersionData, index: int, base: VersionData | None
) -> None:
    """Write the content into `target.get_chunk(index)`. The caller must then check its digest.

    `base` may be `target` itself, unless the manifest has `base_extents`.
    """
    content = target.get_chunk(index)
    reader = PayloadReader(chunk.payload)
    if chunk.encoding == Encoding.RAW:
        copy_bytes(content, reader.read_bytes(len(content)))
    elif chunk.encoding == Encoding.COMPRESSED:
        _decompress_chunk(reader, content)
    elif chunk.encoding == Encoding.DELTA and base is not None:
        if base is not target:
            _copy_base_range(target.manifest, target.layout.locate_chunk(index), base, content)
        delta.apply_delta(reader, content)
    else:
        raise ChecksumMismatchError(
            f"chunk {index=} has encoding={chunk.encoding!r}, which is unknown or needs a base"
        )
    if not reader.is_at_end:
        raise ChecksumMismatchError(f"the payload of chunk {index=} has trailing bytes")


def decode_and_hash_chunk(
    chunk: EncodedChunk, target: VersionData, index: int, base: VersionData | None
) -> bytes:
    """Do what `decode_chunk` does, and return the digest of the content that it wrote."""
    content = target.get_chunk(index)
    if (
        chunk.encoding == Encoding.DELTA
        and base is not None
        and base is not target
        and target.manifest.base_extents is None
    ):
        base_content = _get_range(base, *target.layout.locate_chunk(index))
        # A block and its base should fit the L2 cache, but each block releases the GIL twice.
        block_size = LEAF_SIZE * min(get_thread_count(), _MAX_LEAVES_PER_BLOCK)
        return delta.rebuild_content(chunk.payload, base_content, content, block_size)
    decode_chunk(chunk, target, index, base)
    return hash_chunk(content)


def read_base_range(manifest: Manifest, byte_range: ChunkRange, base: VersionData) -> memoryview:
    """Return the bytes of `base` that correspond to `byte_range` of the version `manifest`."""
    if manifest.base_extents is None:
        return _get_range(base, *byte_range)
    output = allocate_buffer(byte_range.length)
    _copy_base_range(manifest, byte_range, base, output)
    return output


def _get_range(base: VersionData, file_index: int, offset: int, length: int) -> memoryview:
    if file_index >= len(base.files) or offset + length > base.files[file_index].size:
        raise ChecksumMismatchError(
            f"base update_id={base.update_id} has no range {file_index=} {offset=} {length=}"
        )
    return base.files[file_index].view[offset : offset + length]


def _copy_base_range(
    manifest: Manifest, byte_range: ChunkRange, base: VersionData, output: memoryview
) -> None:
    extents = manifest.base_extents
    if extents is None:
        copy_bytes(output, _get_range(base, *byte_range))
        return
    file_index, offset, length = byte_range
    zeros = numpy.frombuffer(output, numpy.uint8)
    position = 0
    first_index = bisect_right(
        extents, (file_index, offset), key=lambda item: (item.file_index, item.offset + item.length)
    )
    for extent_index in range(first_index, len(extents)):
        extent = extents[extent_index]
        if extent.file_index != file_index or extent.offset >= offset + length:
            break
        start = max(0, extent.offset - offset)
        end = min(length, extent.offset + extent.length - offset)
        base_offset = extent.base_offset + offset + start - extent.offset
        zeros[position:start] = 0
        source = _get_range(base, extent.base_file_index, base_offset, end - start)
        copy_bytes(output[start:end], source)
        position = end
    zeros[position:] = 0


def _compress_chunk(content: memoryview, base_content: memoryview | None) -> EncodedChunk:
    """Return the dense encoding with the smallest sample; raw if none is useful."""
    value_arrays = [
        numpy.frombuffer(content, value_type, len(content) // width)
        for width, value_type in _VALUE_TYPES.items()
    ]
    ratios = [estimate_plane_ratio(sample_values(values)) for values in value_arrays]
    # Two planes decode faster than four, so they win a near tie.
    best_index = int(ratios[1] < ratios[0] - 0.04)
    values, ratio = value_arrays[best_index], min(ratios[best_index], _MAX_USEFUL_RATIO)
    if base_content is not None and delta.estimate_dense_ratio(content, base_content) < ratio:
        return EncodedChunk(Encoding.DELTA, delta.encode_dense_delta(content, base_content))
    if ratio == _MAX_USEFUL_RATIO:
        return EncodedChunk(Encoding.RAW, content)
    planes = encode_planes(values, values.itemsize)
    payload = b"".join([bytes([values.itemsize]), *planes, content[values.nbytes :]])
    return EncodedChunk(Encoding.COMPRESSED, payload)


def _decompress_chunk(reader: PayloadReader, content: memoryview) -> None:
    width = reader.read_bytes(1)[0]
    if width not in _VALUE_TYPES:
        raise ChecksumMismatchError(f"a compressed chunk has the invalid value {width=}")
    values = numpy.frombuffer(content, _VALUE_TYPES[width], len(content) // width)
    PlaneDecoder(reader, width, len(values)).read_values(values)
    content[values.nbytes :] = reader.read_bytes(len(content) - values.nbytes)
