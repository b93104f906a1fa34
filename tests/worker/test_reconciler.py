"""The worker's state machine, as states and the actions that it must return for them."""

import math
from dataclasses import replace

import pytest

from weightcast.versions.admission import AdmissionRecord
from weightcast.versions.state import VersionPhase, WorkerTarget
from weightcast.worker.engine_state import (
    AbandonLoad,
    CancelHandOff,
    EngineState,
    HandOff,
    IgnoreTarget,
    Load,
    OpenVersion,
    Prepare,
    RecordFallback,
    Unload,
)
from weightcast.worker.load_failures import LoadFailure
from weightcast.worker.reconciler import compute_admission_end, reconcile

RECORD = AdmissionRecord(current_version=5, lease_version=2)
NO_PLAN, STALE, RELEASE, KEEP = (
    WorkerTarget(),
    WorkerTarget(4),
    WorkerTarget(5),
    WorkerTarget(5, (4,)),
)
WAIT = WorkerTarget(5, (4,), surplus_versions=(4,))
HEAD = OpenVersion(5)
BUSY = {"request_count": 1, "demand_count": 1, "training_count": 1}


def create_single(load_seconds=2.0, publish_times=None, **fields) -> EngineState:
    """Version 4 is loaded, and version 5 was published at time 0."""
    item = OpenVersion(4, **{"superseded_seconds": 0.0} | fields)
    return EngineState((item,), 1, load_seconds=load_seconds, publish_times=publish_times or {5: 0})


def find_unload(state, target, start_seconds=0.0) -> tuple[float, list]:
    for step_index in range(4000):
        actions = reconcile(state, target, RECORD, seconds := start_seconds + step_index / 4)
        if any(isinstance(action, Unload) for action in actions):
            return seconds, actions
    return math.inf, []


def test_one_version_goes_through_every_phase():
    state, target = create_single(**BUSY), WorkerTarget(5, handoff_seconds=4)
    assert reconcile(state, WAIT, RECORD, 1) == [Prepare(5)]
    assert reconcile(state, target, RECORD, 2) == [Unload(4, 2, 6, abort_seconds=12)]
    fields = {"phase": VersionPhase.UNLOADING, "handoff_end_seconds": 6, "abort_seconds": 12}
    state = create_single(**BUSY, **fields)
    assert reconcile(state, target, RECORD, 3) == []
    assert reconcile(state, WorkerTarget(5, handoff_seconds=1), RECORD, 3) == [
        Unload(4, 3, 4, 13, True)
    ]
    assert reconcile(replace(state, versions=()), target, RECORD, 6) == [Load(5)]
    for phase in (VersionPhase.LOADING, VersionPhase.LOADED):
        assert reconcile(replace(state, versions=(OpenVersion(5, phase),)), target, RECORD, 7) == []


@pytest.mark.parametrize(
    ("target", "load_seconds", "transfer_seconds", "expected_range"),
    [
        (WAIT, 2, 0, (23, 25.5)),
        (STALE, 2, 0, (9.75, 16)),
        (NO_PLAN, 0.2, 0, (2, 3)),
        (WAIT, 2, 20, (25, 25.5)),
        (STALE, 2, 29, (47, 59)),
        (STALE, 40, 0, (360, 600)),
    ],
)
def test_starts_are_spread_before_the_deadline_or_after_a_missed_one(
    target, load_seconds, transfer_seconds, expected_range
):
    state = create_single(load_seconds, superseded_seconds=transfer_seconds)
    states = (replace(state, random_share=share) for share in (0.0, 1.0))
    assert tuple(find_unload(s, target, transfer_seconds)[0] for s in states) == expected_range


@pytest.mark.parametrize("target", [NO_PLAN, STALE])
@pytest.mark.parametrize("load_seconds", [0.1, 2, 10])
def test_reload_without_a_permit_leaves_the_drain_time(target, load_seconds):
    state = replace(create_single(load_seconds, **BUSY), random_share=0.9)
    seconds, actions = find_unload(state, target)
    assert actions == [Unload(4, seconds + 10, seconds + 10, seconds + 10)]
    assert seconds + 10 + load_seconds <= 28


def test_only_a_deadline_that_can_be_met_shortens_the_drain_time():
    state = create_single(**BUSY)
    assert reconcile(state, RELEASE, RECORD, 20) == [Unload(4, 20, 20, abort_seconds=26)]
    assert reconcile(state, RELEASE, RECORD, 29) == [Unload(4, 29, 29, abort_seconds=39)]
    former_keeper = create_single(last_kept_seconds=19.0, **BUSY)
    assert reconcile(former_keeper, RELEASE, RECORD, 20) == [Unload(4, 20, 20, abort_seconds=30)]


@pytest.mark.parametrize("load_seconds", [0.1, 2, 10])
def test_preparation_delays_a_permitted_reload_but_leaves_the_drain_time(load_seconds):
    state = replace(create_single(load_seconds, **BUSY), needs_preparation=True, random_share=0.9)
    assert reconcile(state, RELEASE, RECORD, 0) == [Prepare(5)]
    between_requests = replace(state, versions=create_single(last_use_seconds=0.5).versions)
    assert reconcile(between_requests, RELEASE, RECORD, 1) == [Prepare(5)]
    seconds, actions = find_unload(state, RELEASE)
    assert actions == [Unload(4, seconds, seconds, seconds + 10)]
    assert seconds + 10 + load_seconds <= 28


@pytest.mark.parametrize(
    ("fields", "current_version"),
    [
        ({}, 5),
        (BUSY, 6),
        (BUSY | {"last_kept_seconds": 0}, 5),
        (BUSY | {"is_pinned_only": True}, 5),
    ],
)
def test_idle_lagging_or_keeping_worker_waits_for_no_preparation(fields, current_version):
    state = replace(create_single(**fields), needs_preparation=True)
    record = AdmissionRecord(current_version=current_version)
    assert reconcile(state, WorkerTarget(current_version), record, 0) == [Unload(4, 0, 0, 10)]


def test_worker_that_has_just_loaded_serves_until_a_deadline_that_it_can_meet():
    state = create_single(20, {5: -15, 6: -5}, loaded_seconds=0.0)
    assert 0 < find_unload(state, STALE)[0] <= 3
    assert compute_admission_end(state, STALE, RECORD) == 25


def test_version_after_a_failed_one_has_a_whole_window():
    state = create_single(publish_times={3: 0, 5: 500}, superseded_seconds=0.0)
    assert find_unload(replace(state, random_share=0.0), WAIT, 500)[0] == 523


def test_keeper_stays_while_it_has_demand_and_admits_until_the_deadline():
    state = create_single(last_kept_seconds=0.0, **BUSY)
    assert find_unload(state, KEEP) == (math.inf, [])
    assert compute_admission_end(state, KEEP, RECORD) == 30
    failed = replace(state, failures={5: LoadFailure(5)})
    assert compute_admission_end(failed, KEEP, RECORD) == math.inf
    assert compute_admission_end(replace(state, max_loaded_versions=2), KEEP, RECORD) == math.inf


@pytest.mark.parametrize(("late_count", "expected_seconds"), [(0, 126), (1, 116)])
def test_unused_target_expires_in_time_for_the_deadline(late_count, expected_seconds):
    state = create_single(last_kept_seconds=100.0, request_count=late_count)
    expected = [Unload(4, 126, 126, 126), IgnoreTarget()]
    assert find_unload(state, KEEP, 100) == (expected_seconds, expected)


def test_one_version_loads_an_old_target_once_the_host_has_it():
    state, target = EngineState((HEAD,), 1), WorkerTarget(5, (1,), handoff_seconds=1)
    assert reconcile(state, target, RECORD, 0) == []
    state = replace(state, resident_versions=[1])
    assert reconcile(state, target, RECORD, 0) == [Unload(5, 0, 1, 10)]
    assert reconcile(replace(state, versions=()), target, RECORD, 1) == [Load(1, True)]


def test_one_version_waits_for_an_old_target_until_its_deadline():
    assert find_unload(create_single(), WorkerTarget(5, (1,)))[0] == 16


def test_version_in_service_stays_while_the_replica_lacks_the_next():
    state = replace(create_single(), is_current_blocked=True)
    assert find_unload(state, RELEASE) == (math.inf, [])
    assert compute_admission_end(state, RELEASE, RECORD) == math.inf


def test_previous_version_and_a_failing_one_alternate():
    failures = {5: LoadFailure(5, load_seconds=1, retry_boot_seconds=0.5)}
    state = EngineState((), 1, failures=failures, fallback_version=4, last_opened_version=5)
    assert reconcile(state, RELEASE, RECORD, 1) == [RecordFallback(4), Load(4)]
    state = replace(state, last_opened_version=4)
    assert reconcile(state, RELEASE, RECORD, 1) == [RecordFallback(4), Load(5)]
    assert find_unload(replace(state, versions=(OpenVersion(4),)), RELEASE)[0] == 110
    assert reconcile(replace(state, fallback_version=1), RELEASE, RECORD, 0) == []  # No lease.


def test_only_a_late_load_is_abandoned_for_a_newer_version():
    state = EngineState((OpenVersion(4, VersionPhase.LOADING),), load_limit_seconds=30)
    assert [reconcile(state, RELEASE, RECORD, s) for s in (29, 30)] == [[], [AbandonLoad(4)]]
    assert reconcile(state, STALE, AdmissionRecord(current_version=4), 30) == []


@pytest.mark.parametrize(
    ("fields", "target", "expected"),
    [
        ({}, RELEASE, [Unload(4, 9, 9, math.inf)]),
        ({}, KEEP, []),
        ({}, STALE, []),
        ({}, NO_PLAN, []),
        ({"is_pinned_only": True, "last_use_seconds": 8}, RELEASE, []),
        (BUSY, WorkerTarget(5, handoff_seconds=3), [HandOff(4, 9, 12)]),
        (BUSY, WorkerTarget(5, should_drain=True), [HandOff(4, 19, 19)]),
        (BUSY | {"handoff_head_version": 5}, RELEASE, []),
        (BUSY | {"handoff_head_version": 5}, KEEP, [CancelHandOff(4)]),
    ],
)
def test_several_versions_release_what_the_target_omits(fields, target, expected):
    assert reconcile(EngineState((OpenVersion(4, **fields), HEAD)), target, RECORD, 9) == expected


def test_several_versions_follow_the_host_and_keep_the_one_in_service():
    state = EngineState((OpenVersion(4, **BUSY),))
    assert reconcile(state, RELEASE, RECORD, 0) == [Load(5)]
    state = replace(state, versions=(*state.versions, OpenVersion(5, VersionPhase.LOADING)))
    assert reconcile(state, RELEASE, RECORD, 0) == []


def test_target_displaces_only_a_version_that_is_no_target():
    item = OpenVersion(4, handoff_head_version=5, **BUSY)
    state = EngineState((item, HEAD), 2, resident_versions=[3])
    assert reconcile(state, WorkerTarget(5, (3,)), RECORD, 9) == [Unload(4, 9, 9, math.inf)]
    assert reconcile(state, WorkerTarget(5, (3, 4)), RECORD, 9) == [CancelHandOff(4)]
    state = replace(state, versions=(HEAD,))
    assert reconcile(state, WorkerTarget(5, (3,)), RECORD, 9) == [Load(3, is_pinned_only=True)]
