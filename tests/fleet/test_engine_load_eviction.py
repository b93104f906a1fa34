"""A publish on a host with two slots, whose worker is loading an old version for requests."""

import pytest
from msgspec.structs import replace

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


def create_shared_host(
    versions: list[int], loading_versions: list[int], **worker_fields
) -> HostState:
    """It has three slots, and a worker for each of `loading_versions`. Version 7 is in service."""
    fields = {
        "is_single_version": True,
        "copies_weights": True,
        "serving_version": 8,
        **worker_fields,
    }
    workers = tuple(WorkerState(f"w{v}:1", loading_version=v, **fields) for v in loading_versions)
    residents = tuple(ResidentVersion(v, is_in_service=v == 7) for v in versions)
    return HostState(9, True, "", 3, versions=residents, workers=workers)


def create_load_plan(*versions: int) -> RetentionPlan:
    assignments = {f"w{v}:1": EngineAssignment(EngineAction.LOAD, v) for v in versions}
    return RetentionPlan(0, versions, (), versions, assignments)


@pytest.mark.parametrize(
    ("versions", "loading_versions", "assigned_versions", "expected_version"),
    [
        ([1, 8, 9], [1, 8, 9], [1], 8),
        ([1, 7, 9], [1, 9], [1], 7),
        ([1, 7, 9], [9], [1], 7),  # The keeper has not started yet.
        ([1, 2, 9], [2, 9], [1, 2], 1),
    ],
)
def test_publish_spares_an_assigned_load_beside_other_workers(
    versions, loading_versions, assigned_versions, expected_version
):
    state = create_shared_host(versions, loading_versions)
    plan = create_load_plan(*assigned_versions)
    assert rank_eviction_candidates(state, plan, is_urgent=True)[0][1].version == expected_version


@pytest.mark.parametrize(
    ("worker_fields", "expected_versions"),
    [
        ({}, [7]),
        ({"serving_version": 7}, []),
        ({"copies_weights": False}, []),
        ({"engine_error": "invalid weights"}, []),
    ],
)
def test_copied_version_yields_its_slot_to_an_assigned_load(worker_fields, expected_versions):
    state = create_shared_host([7, 8, 9], [8, 9], **worker_fields)
    assert select_early_evictions(state, create_load_plan(1)) == expected_versions
    assert select_early_evictions(state, create_load_plan()) == []
    state = create_shared_host([7, 9], [9], **worker_fields)
    assert select_early_evictions(state, create_load_plan(1)) == []


def test_assigned_load_gets_one_of_two_shared_slots_but_displaces_no_current_version():
    plan = create_load_plan(1)
    state = replace(create_shared_host([7, 9], [0, 9]), max_resident_versions=2)
    assert select_early_evictions(state, plan) == [7]
    state = replace(create_shared_host([1, 9], [1, 9]), max_resident_versions=2)
    assert rank_eviction_candidates(state, plan, is_urgent=True)[0][1].version == 1
