"""Open bugs of sessions and pacing. Each test asserts the correct behavior."""

import pytest

from tests.agent import test_cpu_load
from tests.agent.test_cpu_load import measure_rates  # noqa: F401
from weightcast.broadcast.state.pacing import MIN_SPARE_SHARE


def expect_failure(reason: str):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("an agent reads the quotas of its own control group and its ancestors only")
async def test_agent_is_paced_while_its_workers_exhaust_their_own_quota(
    measure_rates,  # noqa: F811
    monkeypatch,
):
    create_files = test_cpu_load.GROUP_FILES["version 2"]
    monkeypatch.setitem(  # The workers' group is `job`. The machine's other cores are idle.
        test_cpu_load.GROUP_FILES,
        "separate",
        lambda used_seconds: create_files(used_seconds) | {"cgroup": "0::/agent\n"},
    )
    rates = await measure_rates([{0, 3}] * 2, "separate", has_requests=True)
    assert rates[0] <= 2 * MIN_SPARE_SHARE
