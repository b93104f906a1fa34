"""A drained version stays in a spare slot while requests on other hosts use it."""

from types import SimpleNamespace

import pytest

from weightcast.agent.retention import IDLE_RETIREMENT_SECONDS, RetentionController
from weightcast.fleet.messages import RetentionPlan
from weightcast.versions.state import HostState, ResidentVersion


@pytest.mark.parametrize(
    ("versions", "plan", "expected_evictions"),
    [
        ((5, 6), RetentionPlan(1, (6,), released_versions=(5,)), []),
        ((5, 6), RetentionPlan(1, (6,)), [5]),
        ((5, 6, 7), RetentionPlan(1, (6,), released_versions=(5,)), [5]),
        ((5, 6), RetentionPlan(1, (3,), released_versions=(5,), reload_versions=(3,)), [5]),
    ],
)
def test_drained_version_stays_until_its_demand_ends_or_its_slot_is_needed(
    versions, plan, expected_evictions
):
    host = SimpleNamespace(needs_allocation=False, add_change_callback=lambda callback: None)
    controller = RetentionController(host, reload_version=None)
    controller.set_plan(plan)
    state = HostState(
        current_version=versions[-1],
        refusal_code="",
        max_resident_versions=3,
        versions=tuple(ResidentVersion(version, pin_count=0) for version in versions),
    )
    controller._select_evictions(state, 0.0)
    assert list(controller._select_evictions(state, IDLE_RETIREMENT_SECONDS)) == expected_evictions
