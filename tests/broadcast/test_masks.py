import random

import pytest

from weightcast.broadcast.state.masks import (
    create_stripe,
    get_lowest_index,
    pack_mask,
    take_highest,
    unpack_mask,
)
from weightcast.errors import ProtocolError
from weightcast.format.manifest import MAX_CHUNK_COUNT


def create_mask(indexes):
    return sum(1 << index for index in indexes)


def test_stripe_equals_its_range():
    for chunk_count in range(40):
        for step in range(1, 10):
            for first_index in range(step):
                expected = create_mask(range(first_index, chunk_count, step))
                assert create_stripe(chunk_count, first_index, step) == expected


def test_masks_agree_with_sorted_lists():
    generator = random.Random(1)
    for _ in range(300):
        indexes = sorted(generator.sample(range(2000), generator.randrange(1, 40)))
        mask = create_mask(indexes)
        assert get_lowest_index(mask) == indexes[0]
        assert unpack_mask(pack_mask(mask)) == mask
        for count in range(-1, len(indexes) + 2):
            assert take_highest(mask, count) == create_mask(indexes[::-1][: max(count, 0)])


def test_empty_mask_takes_no_bytes():
    assert (pack_mask(0), unpack_mask(b""), take_highest(0, 3)) == (b"", 0, 0)


def test_mask_is_limited_to_the_largest_version():
    mask = create_stripe(MAX_CHUNK_COUNT)
    assert unpack_mask(pack_mask(mask)) == mask
    with pytest.raises(ProtocolError, match="MAX_CHUNK_COUNT"):
        unpack_mask(pack_mask(mask + 1))
