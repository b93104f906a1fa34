"""Open bugs of the archive's limit. The README lists them under "Known issues"."""

import pytest

from tests.simulation.test_cluster_simulation import run_simulations


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a chain is dropped only after its full copy exists"
)
def test_compaction_stays_within_the_limit():
    (result,) = run_simulations("compaction").values()
    if result.violations:
        raise RuntimeError(f"the simulation has failed: {result.violations=}")
    assert "write_above_archive_limit" not in result.counts
