import itertools
import random

import numpy
import pytest

from weightcast.format.linear_checksum import (
    BLOCK_SIZE,
    WORD_KEYS,
    LinearChecksum,
    compute_block_keys,
    compute_linear_checksum,
)

SEEDS = range(20)


def generate_key(index, lane):
    """SplitMix64, written independently of the product."""
    key = (2 * index + lane + 1) * 0x9E3779B97F4A7C15 % 2**64
    key = (key ^ key >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    key = (key ^ key >> 27) * 0x94D049BB133111EB % 2**64
    return key ^ key >> 31 | 1


def evaluate_specification(content, start):
    def compute_lane(lane):
        return sum(
            byte
            * 256 ** (offset % 4)
            * (generate_key(2**62 + offset % 4096 // 4, lane) % 2**32)
            * generate_key(offset // 4096, lane)
            for offset, byte in enumerate(content, start)
        )

    return LinearChecksum.from_lanes(compute_lane(0), compute_lane(1))


def test_keys_are_those_of_splitmix64():
    assert compute_block_keys(numpy.arange(1)).ravel().tolist() == [
        0xE220A8397B1DCDAF,
        0x6E789E6AA1B965F4 | 1,
    ]
    assert len(numpy.unique(WORD_KEYS)) == WORD_KEYS.size


@pytest.mark.parametrize("seed", SEEDS)
def test_checksum_follows_the_specification_and_adds_up_over_ranges(seed):
    generator = random.Random(seed)
    content = generator.randbytes(generator.choice([0, 1, 4095, 4096, 8192, 9001]))
    start = generator.choice([0, 1, 4094, 4096, 2**40 + 3])
    checksum = compute_linear_checksum(content, start)
    assert checksum == evaluate_specification(content, start)
    split = generator.randint(0, len(content))
    head = compute_linear_checksum(content[:split], start)
    assert head + compute_linear_checksum(content[split:], start + split) == checksum


def test_no_two_flips_of_a_high_bit_cancel():
    """A sum of differences modulo 2**16 would miss every such pair."""
    offsets = numpy.arange(0, 64 * BLOCK_SIZE, 2)
    keys = WORD_KEYS[:, offsets % BLOCK_SIZE // 4] * compute_block_keys(offsets // BLOCK_SIZE)
    changes = keys << (15 + offsets % 4 * 8).astype(numpy.uint64)
    signed_changes = numpy.concatenate([changes, -changes], axis=1)
    assert numpy.unique(signed_changes, axis=1).shape == signed_changes.shape


def test_swapped_words_and_blocks_change_the_checksum():
    content = random.Random(0).randbytes(4 * BLOCK_SIZE)
    variants = set()
    for length in (2, 4, 64, BLOCK_SIZE):
        parts = [content[index * length :][:length] for index in range(4)]
        for order in itertools.permutations(parts):
            variants.add(b"".join(order) + content[4 * length :])
    assert len(set(map(compute_linear_checksum, variants))) == len(variants)
