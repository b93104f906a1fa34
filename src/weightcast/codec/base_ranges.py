"""The bytes of a base that a delta refers to, which a change of layout may have moved."""

from bisect import bisect_right

import numpy

from weightcast.config import KIB
from weightcast.format.manifest import ChunkRange, Manifest, RangeReader
from weightcast.format.version_data import VersionData

MIN_LENGTH_TO_RELEASE_GIL = 64 * KIB


def copy_bytes(destination: memoryview, source: memoryview) -> None:
    """Copy between buffers of equal length, without holding the GIL if they are large.

    It costs nothing if both are the same memory.
    """
    if len(source) < MIN_LENGTH_TO_RELEASE_GIL:
        destination[:] = source
    else:
        numpy.frombuffer(destination, numpy.uint8)[:] = numpy.frombuffer(source, numpy.uint8)


def create_range_reader(data: VersionData) -> RangeReader:
    return lambda byte_range, output: copy_bytes(output, data.get_range(byte_range))


def copy_base_range(
    manifest: Manifest, byte_range: ChunkRange, read_base: RangeReader, output: memoryview
) -> None:
    """Fill `output` with the bytes of the base that deltas compare `byte_range` with."""
    extents = manifest.base_extents
    if extents is None:
        read_base(byte_range, output)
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
        read_base(ChunkRange(extent.base_file_index, base_offset, end - start), output[start:end])
        position = end
    zeros[position:] = 0
