"""A publisher proves whole planes, and the archive streams them. It must accept what was proved."""

import contextlib

import numpy
import pytest

from weightcast.codec.byte_planes import (
    BATCH_LENGTH,
    PayloadReader,
    PlaneDecoder,
    compress_planes,
    decompress_planes,
)
from weightcast.errors import ChecksumMismatchError

HEADER_BIT_COUNT = 8 * 16  # Of the frame and its first block.


@pytest.mark.parametrize("length", [1000, BATCH_LENGTH, BATCH_LENGTH + 1])
def test_damaged_frame_that_decompresses_whole_also_decodes_in_batches(length):
    plane = numpy.random.default_rng(0).integers(0, 4, length, numpy.uint8)
    prefix, frame = map(bytes, compress_planes([plane.data]))
    assert decompress_planes([(memoryview(frame), length)]) == [plane.data]
    for bit_index in range(HEADER_BIT_COUNT):
        (damaged_frame := bytearray(frame))[bit_index // 8] ^= 1 << bit_index % 8
        contents = []
        with contextlib.suppress(ChecksumMismatchError):
            contents = decompress_planes([(memoryview(damaged_frame), length)])
        if contents == [plane.data]:
            decoder = PlaneDecoder(PayloadReader(prefix + damaged_frame), 1, length)
            decoder.read_values(output := numpy.empty_like(plane))
            assert numpy.array_equal(output, plane)
