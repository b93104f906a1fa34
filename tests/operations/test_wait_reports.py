"""A wait that times out shows the values that its predicate saw."""

import pytest

from tests.support.cluster import wait_until, wait_until_async


def count_reloads(counts):
    return sum(counts)


def test_timeout_names_the_predicate_and_its_values():
    counts = [2, 3]
    with pytest.raises(AssertionError) as error:
        wait_until(lambda: count_reloads(counts) == 4, timeout_seconds=0)
    for text in (__file__, "count_reloads() returned 5", "counts = [2, 3]"):
        assert text in str(error.value)


async def test_asynchronous_timeout_names_the_local_variables():
    async def has_four_reloads():
        reload_count = count_reloads([2, 3])
        return reload_count == 4

    with pytest.raises(AssertionError, match="reload_count = 5"):
        await wait_until_async(has_four_reloads, timeout_seconds=0)
