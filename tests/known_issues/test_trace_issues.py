"""Open bugs of the trace of an engine's load. docs/known-issues.md lists them."""

import pytest
import torch

from tests.engines.test_rank_mapping import (  # noqa: F401
    create_tensors,
    negate_through_pointers,
    start_rank,
)


def overwrite_ones_untraced(rank) -> None:
    rank.state.negated = torch.ones_like(rank.model.qk)
    negate_through_pointers(rank.model.qk, rank.state.negated)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no dispatch mode sees the read")
def test_copy_made_outside_the_dispatcher_prevents_updates(start_rank):  # noqa: F811
    assert start_rank(create_tensors(1), overwrite_ones_untraced).mapping.unverified_names
