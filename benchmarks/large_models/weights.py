"""A large model that repeats one 256 MiB pattern, so that its sender needs little memory."""

import numpy
from numpy.typing import NDArray

from weightcast.config import MIB

PATTERN_SIZE = 256 * MIB
CHANGED_FRACTION = 0.01

Words = NDArray[numpy.uint16]


def generate_pattern(seed: int, extra_word_count: int = 0) -> Words:
    """Return normally distributed bf16 weights."""
    generator = numpy.random.default_rng(seed)
    values = generator.standard_normal(8 * MIB + 1, numpy.float32) * 0.02
    words = (values.view(numpy.uint32) >> 16).astype(numpy.uint16)
    return numpy.resize(words, PATTERN_SIZE // 2 + extra_word_count)


def apply_sparse_step(words: Words, seed: int) -> None:
    generator = numpy.random.default_rng(seed)
    indexes = generator.integers(len(words), size=int(len(words) * CHANGED_FRACTION))
    words[indexes] += generator.choice(numpy.array([1, 65535], numpy.uint16), len(indexes))
