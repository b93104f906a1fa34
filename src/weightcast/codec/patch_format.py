"""Lossless differences between two buffers of equal length, taken over 16-bit words.

An optimizer step moves a few bf16 weights to a neighboring value, so the difference of their bit
patterns is almost always +1 or -1. Other dtypes need no special case: a wider element is several
words, and a word is two narrower elements. See journal/delta-codec.md.

A delta is a sequence of patches, applied in order, so concatenated deltas are a delta too. A patch
is a header, the planes of its kind, and the bytes of its range after the last multiple of 8.
"""

import struct
from enum import IntEnum

import numpy
from numpy.typing import NDArray

from weightcast.kernels.interface import DIFFERENCE_BIAS

Words = NDArray[numpy.uint16]

PATCH_HEADER = struct.Struct("<BBIII")  # Kind, planes per index gap, changed words, offset, length.
BIAS = numpy.uint16(DIFFERENCE_BIAS)


class PatchKind(IntEnum):
    SPARSE = 1  # Gaps between the indexes of changed words, then the differences of those words.
    DENSE = 2  # The differences of all words, in pairs, so that fp32 gets four distinct planes.
    LITERAL = 3  # The new bytes.


def split_words(content: memoryview) -> tuple[Words, memoryview]:
    length = len(content) & ~7
    return numpy.frombuffer(content, numpy.uint16, length // 2), content[length:]
