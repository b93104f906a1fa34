"""A publish on a host with two slots, whose worker is loading an old version for requests."""

import pytest

from weightcast.fleet.eviction import rank_eviction_candidates, select_early_evictions
from weightcast.fleet.messages import RetentionPlan
from weightcast.versions.state import (
    EngineAction,
    EngineAssignment,
    HostState,
    ResidentVersion,
    WorkerState,
)


def select_victim(assignment: EngineAssignment, *workers: WorkerState) -> int:
    versions = ResidentVersion(1, 1), ResidentVersion(9)
    state = HostState(9, True, "", 2, versions=versions, workers=workers)
    plan = RetentionPlan(retained_versions=(1,), engine_assignments={"a:1": assignment})
    return rank_eviction_candidates(state, plan, is_urgent=True)[0][1].version


@pytest.mark.parametrize("serving_version", [8, 9])
def test_publish_skips_the_current_version_for_an_assigned_load(serving_version):
    loader = WorkerState(
        "a:1", serving_version=serving_version, loading_version=1, is_single_version=True
    )
    assignment = EngineAssignment(EngineAction.LOAD, 1)
    assert select_victim(assignment, loader) == 9
    assert select_victim(EngineAssignment(), loader) == 1
    other = WorkerState("b:1", serving_version=9, loaded_version=9, is_single_version=True)
    assert select_victim(assignment, loader, other) == 1


@pytest.mark.parametrize(
    ("addresses", "pin_count", "slot_count", "expected"),
    [(["a:1"], 0, 2, [8]), (["a:1", "b:1"], 0, 2, []), (["a:1"], 1, 2, []), (["a:1"], 0, 3, [])],
)
def test_version_in_service_yields_the_only_slot_to_an_assigned_load(
    addresses, pin_count, slot_count, expected
):
    workers = tuple(WorkerState(a, loaded_version=8, is_single_version=True) for a in addresses)
    versions = ResidentVersion(8, pin_count, is_in_service=True), ResidentVersion(9)
    state = HostState(9, True, "", slot_count, versions=versions, workers=workers)
    assignments = {"a:1": EngineAssignment(EngineAction.FETCH, 1)}
    plan = RetentionPlan(0, (1,), (), (1,), assignments)
    assert select_early_evictions(state, plan) == expected
