"""The choice of an encoding for each chunk. Thread-safe."""

from typing import Any

import numpy
from numpy.typing import NDArray

from weightcast.codec import delta_encoder
from weightcast.codec.byte_planes import (
    VALUE_TYPES,
    encode_planes,
    estimate_plane_ratio,
    sample_values,
)
from weightcast.config import KIB
from weightcast.format.encoding import EncodedChunk, Encoding

# A smaller saving does not repay the time that every host spends on decoding.
_MAX_USEFUL_RATIO = 0.92
_MIN_COMPRESSED_LENGTH = 4 * KIB


def encode_content(
    content: memoryview, base_content: memoryview | None, *, compress: bool
) -> EncodedChunk:
    """Return a sparse delta if few words changed, else the raw content.

    `compress` also allows the encodings that cost more time than a fast link would save.
    """
    if base_content and (delta := find_delta(content, base_content, may_be_dense=compress)):
        return EncodedChunk(Encoding.DELTA, delta)
    if compress and len(content) >= _MIN_COMPRESSED_LENGTH:
        values, ratio = _choose_value_width(content)
        if ratio < _MAX_USEFUL_RATIO:
            planes = encode_planes(values, values.itemsize)
            payload = b"".join([bytes([values.itemsize]), *planes, content[values.nbytes :]])
            if len(payload) <= _MAX_USEFUL_RATIO * len(content):
                return EncodedChunk(Encoding.COMPRESSED, payload)
    return EncodedChunk(Encoding.RAW, content)


def find_delta(
    content: memoryview, base_content: memoryview, *, may_be_dense: bool
) -> bytes | None:
    """Return None unless a delta is the best encoding."""
    ratio = 0.0
    if may_be_dense and len(content) >= _MIN_COMPRESSED_LENGTH:
        ratio = min(_choose_value_width(content)[1], _MAX_USEFUL_RATIO)
    payload = delta_encoder.encode_delta(content, base_content, max_dense_ratio=ratio)
    return payload if payload is not None and len(payload) <= len(content) else None


def _choose_value_width(content: memoryview) -> tuple[NDArray[Any], float]:
    """Return the view of `content` whose sample compresses best, and its expected ratio."""
    value_arrays = [
        numpy.frombuffer(content, value_type, len(content) // width)
        for width, value_type in VALUE_TYPES.items()
    ]
    ratios = [estimate_plane_ratio(sample_values(values)) for values in value_arrays]
    # Two planes decode faster than four, so they win a near tie.
    best_index = int(ratios[1] < ratios[0] - 0.04)
    return value_arrays[best_index], ratios[best_index]
