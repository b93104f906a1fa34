"""The kernels for dense chunks give the same bytes as the numpy code."""

from itertools import pairwise

import numpy
import pytest

from tests.codec.test_kernels import allocate_view, compiled_kernels, kernels, view_bytes
from tests.support.weights import generate_bf16_words, perturb_words
from weightcast.codec.chunk_decoder import decode_payload
from weightcast.codec.chunk_encoder import encode_content
from weightcast.config import KIB, MIB
from weightcast.errors import ChecksumMismatchError, InvalidWeightsError
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.tensors.cast import CastSegment
from weightcast.tensors.source import MemorySegment, read_segment

__all__ = ["compiled_kernels", "kernels"]

WORDS = generate_bf16_words(MIB // 2)
SAMPLE_STRIDE = MIB // 64 | 2


def split_content(words):
    bounds = [0, 0, 1, 70, SAMPLE_STRIDE // 2 + 10, 300_001, words.nbytes]
    return [memoryview(bytes(view_bytes(words)[start:end])) for start, end in pairwise(bounds)]


@pytest.mark.parametrize(
    ("changed_fraction", "is_dense"), [(0, False), (0.2, False), (0.7, True), (1, True)]
)
def test_base_is_overwritten_only_if_dense(kernels, changed_fraction, is_dense):
    base, words = WORDS.copy(), perturb_words(WORDS, changed_fraction)
    parts = split_content(words)
    assert kernels.overwrite_if_dense(parts, view_bytes(base), SAMPLE_STRIDE) == is_dense
    assert numpy.array_equal(base, words if is_dense else WORDS)


def test_frozen_range_in_the_last_part_leaves_the_whole_base(kernels):
    base, words = WORDS.copy(), perturb_words(WORDS, 1)
    words[-16 * KIB :] = base[-16 * KIB :]
    assert not kernels.overwrite_if_dense(split_content(words), view_bytes(base), SAMPLE_STRIDE)
    assert numpy.array_equal(base, WORDS)


def test_dense_kernels_refuse_unequal_lengths_and_read_only_outputs(kernels):
    plane = allocate_view(64)
    for output in (allocate_view(127), memoryview(bytes(128))):
        with pytest.raises(ValueError, match="cannot copy"):
            kernels.overwrite_if_dense([plane, plane], output, SAMPLE_STRIDE)
        with pytest.raises(ValueError, match="cannot join"):
            kernels.join_two_planes(plane, plane, output)


@pytest.mark.parametrize("length", [256 * KIB, MIB, MIB + 3, 8 * MIB])
def test_compressed_chunk_decodes_with_the_kernels(kernels, length):
    content = view_bytes(generate_bf16_words(length // 2 + 1))[:length]
    chunk = encode_content(content, None, compress=True)
    assert chunk.encoding is Encoding.COMPRESSED
    decode_payload(chunk, output := allocate_view(length))
    assert output == content
    for payload in (chunk.payload[:-1], chunk.payload + b"\0", chunk.payload[:5]):
        with pytest.raises(ChecksumMismatchError):
            decode_payload(EncodedChunk(Encoding.COMPRESSED, payload), output)
    with pytest.raises(ChecksumMismatchError):
        decode_payload(chunk, allocate_view(2 * length))


@pytest.mark.parametrize("sign_bit", [0, 0x80000000])
@pytest.mark.parametrize(
    ("bits", "expected_word"),
    [(0x7F7F7FFF, 0x7F7F), (0x7F7F8000, None), (0x7F7FFFFF, None), (0x7F800000, 0x7F80)],
)
@pytest.mark.parametrize("index", [0, 21, 99])
def test_cast_raises_only_if_a_finite_value_overflows(
    kernels, sign_bit, bits, expected_word, index
):
    values = numpy.zeros(100, numpy.uint32)
    values[index] = sign_bit | bits
    segment = CastSegment(MemorySegment.from_buffer(values), "F32", "BF16", 200, "w")
    if expected_word is None:
        with pytest.raises(InvalidWeightsError, match="would become infinite"):
            read_segment(segment, 200)
    else:
        words = numpy.frombuffer(read_segment(segment, 200), numpy.uint16)
        assert words[index] == sign_bit >> 16 | expected_word


def test_cast_range_may_begin_and_end_within_an_element(kernels):
    values = WORDS[:1000].astype(numpy.uint32) << 16
    segment = CastSegment(MemorySegment.from_buffer(values), "F32", "BF16", 2000, "w")
    for start, end in pairwise([0, 1, 100, 301, 900, 1028, 1030, 2000]):
        segment.copy_to(start, output := allocate_view(end - start))
        assert output == view_bytes(WORDS)[start:end]
