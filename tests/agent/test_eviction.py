"""The order in which versions give up their slots."""

import pytest

from weightcast.agent.eviction import (
    compute_wait_seconds,
    list_fallback_versions,
    rank_victims,
    select_fill_victim,
)
from weightcast.versions.state import (
    HostState,
    ResidentVersion,
    VersionLoad,
    VersionPhase,
    WorkerState,
)

COPYING_ENGINE = {"max_loaded_versions": 1, "copies_weights": True}


def create_worker(loaded_version=0, loading_version=0, **fields):
    versions = (loaded_version, VersionPhase.LOADED), (loading_version, VersionPhase.LOADING)
    loads = tuple(VersionLoad(version, phase=phase) for version, phase in versions if version)
    return WorkerState("a:1", loads=loads, **fields)


def create_state(pin_counts, *workers, served_version=0, **fields):
    versions = tuple(
        ResidentVersion(version, count, is_in_service=version == served_version)
        for version, count in pin_counts.items()
    )
    fields = {"current_version": max(pin_counts)} | fields
    return HostState(versions=versions, workers=workers, **fields)


def list_victims(state, slot_versions=()):
    return [item.version for _, item in rank_victims(state, slot_versions, is_urgent=True)]


@pytest.mark.parametrize(
    ("pin_counts", "slot_versions", "expected_versions"),
    [
        pytest.param({1: 5, 2: 0}, (), [2, 1], id="unpinned, out of order"),
        pytest.param({1: 2, 2: 9}, (), [1, 2], id="fewest pins without a plan"),
        pytest.param({1: 0, 2: 9}, (1,), [2, 1], id="hand-off before reload"),
        pytest.param({1: 0, 2: 9}, (1, 2), [2, 1], id="last of the plan"),
    ],
)
def test_cheapest_version_is_first(pin_counts, slot_versions, expected_versions):
    assert list_victims(create_state(pin_counts | {3: 0}), slot_versions) == expected_versions


def test_restarted_agent_without_a_current_version_has_victims():
    assert list_victims(create_state({1: 5, 2: 1, 3: 5}, current_version=0))[0] == 2


def test_versions_that_workers_admit_or_load_are_last():
    worker = create_worker(loading_version=3)
    state = create_state(dict.fromkeys(range(1, 6), 0), worker, served_version=2)
    assert list_victims(state, (1,)) == [4, 1, 5, 3, 2]


@pytest.mark.parametrize(("served_version", "expected_version"), [(0, 8), (8, 9)])
def test_new_version_is_skipped_only_for_one_that_the_lease_covers(
    served_version, expected_version
):
    state = create_state({8: 0, 9: 0}, create_worker(8), served_version=served_version)
    assert list_victims(state)[0] == expected_version


def test_unloadable_head_displaces_no_planned_version():
    state = create_state({1: 0, 2: 0, 3: 0}, create_worker(2, error_version=3), served_version=2)
    assert list_victims(state, (1,)) == [3, 1, 2]


@pytest.mark.parametrize("serving_version", [8, 9])
def test_publish_skips_the_current_version_for_a_planned_load(serving_version):
    loader = create_worker(0, 1, serving_version=serving_version, max_loaded_versions=1)
    assert list_victims(create_state({1: 1, 9: 0}, loader), (1,))[0] == 9
    assert list_victims(create_state({1: 1, 9: 0}, loader))[0] == 1
    other = create_worker(9, serving_version=9, max_loaded_versions=1)
    assert list_victims(create_state({1: 1, 9: 0}, loader, other), (1,))[0] == 1


@pytest.mark.parametrize(
    ("versions", "loading_versions", "slot_versions", "expected_version"),
    [
        ([1, 8, 9], [1, 8, 9], (1,), 8),
        ([1, 7, 9], [1, 9], (1,), 7),
        ([1, 7, 9], [9], (1,), 7),  # The load of version 1 has not started yet.
        ([1, 2, 9], [2, 9], (1, 2), 1),
    ],
)
def test_publish_spares_a_planned_load_beside_other_workers(
    versions, loading_versions, slot_versions, expected_version
):
    workers = [create_worker(0, version, **COPYING_ENGINE) for version in loading_versions]
    state = create_state(dict.fromkeys(versions, 0), *workers, served_version=7)
    assert list_victims(state, slot_versions)[0] == expected_version


@pytest.mark.parametrize(
    ("fields", "is_taken"),
    [({}, True), ({"copies_weights": False}, False), ({"engine_error": "invalid weights"}, False)],
)
def test_new_keeper_gets_one_of_two_slots_beside_workers_that_always_trail(fields, is_taken):
    workers = [create_worker(7, **COPYING_ENGINE | fields), create_worker(0, 9, **COPYING_ENGINE)]
    state = create_state({7: 0, 9: 0}, *workers, served_version=7)
    victim = select_fill_victim(state, (1,), 1, takes_pins=False)
    assert (victim and victim.resident.version) == (7 if is_taken else None)


def test_fill_takes_only_what_the_plan_needs_less():
    state = create_state({2: 0, 3: 1, 9: 0})
    assert select_fill_victim(state, (2, 3, 1), 1, takes_pins=True) is None
    assert select_fill_victim(state, (2, 1, 3), 1, takes_pins=False) is None
    assert select_fill_victim(state, (2, 1, 3), 1, takes_pins=True).resident.version == 3


@pytest.mark.parametrize(("serving_version", "expected_versions"), [(8, (8,)), (5, ()), (0, ())])
def test_engine_that_fails_on_the_head_needs_its_previous_version(
    serving_version, expected_versions
):
    worker = create_worker(serving_version=serving_version, error_version=9, **COPYING_ENGINE)
    assert list_fallback_versions(create_state({9: 0}, worker)) == expected_versions


@pytest.mark.parametrize(
    "fields",
    [
        {"loaded_version": 9},
        {"loading_version": 10},
        {"error_version": 9},
        {"refusal_code": "worker_lost"},
    ],
)
def test_download_waits_for_no_load_that_frees_no_slot(fields):
    assert compute_wait_seconds(create_state({9: 0}, create_worker(**fields))) == 0


@pytest.mark.parametrize(("load_seconds", "download_seconds"), [(4, 20), (12, 10), (18, 10)])
def test_wait_leaves_other_processes_time_for_the_download_and_their_load(
    load_seconds, download_seconds
):
    keeper = create_worker(0, 1, load_seconds=load_seconds, **COPYING_ENGINE)
    for state in (
        create_state({1: 0, 9: 0}, keeper, create_worker(9, **COPYING_ENGINE)),
        create_state({1: 0, 9: 0}, keeper, local_client_count=1),
    ):
        assert 0 < compute_wait_seconds(state) <= 30 - download_seconds - load_seconds
