"""The choice of an encoding for each chunk. Thread-safe."""

import numpy

from weightcast.codec import delta_encoder
from weightcast.codec.base_ranges import read_base_range
from weightcast.codec.byte_planes import (
    VALUE_TYPES,
    encode_planes,
    estimate_plane_ratio,
    sample_values,
)
from weightcast.config import KIB
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.version_data import VersionData

# A smaller saving does not repay the time that every host spends on decoding.
_MAX_USEFUL_RATIO = 0.92
_MIN_COMPRESSED_LENGTH = 4 * KIB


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
        payload = delta_encoder.encode_sparse_delta(content, base_content)
        if payload is not None and len(payload) <= len(content):
            return EncodedChunk(Encoding.DELTA, payload)
    if compress and len(content) >= _MIN_COMPRESSED_LENGTH:
        chunk = _compress_chunk(content, base_content)
        if len(chunk.payload) <= _MAX_USEFUL_RATIO * len(content):
            return chunk
    return EncodedChunk(Encoding.RAW, content)


def _compress_chunk(content: memoryview, base_content: memoryview | None) -> EncodedChunk:
    """Return the dense encoding with the smallest sample; raw if none is useful."""
    value_arrays = [
        numpy.frombuffer(content, value_type, len(content) // width)
        for width, value_type in VALUE_TYPES.items()
    ]
    ratios = [estimate_plane_ratio(sample_values(values)) for values in value_arrays]
    # Two planes decode faster than four, so they win a near tie.
    best_index = int(ratios[1] < ratios[0] - 0.04)
    values, ratio = value_arrays[best_index], min(ratios[best_index], _MAX_USEFUL_RATIO)
    if (
        base_content is not None
        and delta_encoder.estimate_dense_ratio(content, base_content) < ratio
    ):
        return EncodedChunk(Encoding.DELTA, delta_encoder.encode_dense_delta(content, base_content))
    if ratio == _MAX_USEFUL_RATIO:
        return EncodedChunk(Encoding.RAW, content)
    planes = encode_planes(values, values.itemsize)
    payload = b"".join([bytes([values.itemsize]), *planes, content[values.nbytes :]])
    return EncodedChunk(Encoding.COMPRESSED, payload)
