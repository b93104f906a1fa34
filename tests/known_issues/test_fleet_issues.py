"""Open bugs of retention and of engines that hold one version."""

import pytest
from msgspec.structs import replace

from tests.fleet import test_engine_planner, test_planner
from tests.fleet.test_engine_load_eviction import create_load_plan, create_shared_host
from tests.fleet.test_engine_planner import HEAD_VERSION
from tests.support.cluster import wait_until_async
from tests.support.host import (
    RecordingSink,
    install_version,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.standin import StandinEngine
from weightcast.errors import RequestRefusedError
from weightcast.fleet.eviction import LoadTimes, select_early_evictions
from weightcast.versions.state import EngineAction, EngineAssignment, HostState, WorkerState


def expect_failure(reason: str):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("an engine with one version cannot both finish a request and serve the head")
def test_worker_with_a_long_request_serves_the_head_within_30_seconds():
    fleet = test_engine_planner.Fleet((HEAD_VERSION - 1, 1), (HEAD_VERSION, 1))
    fleet.run(30.0)
    assert fleet.count_versions() == {HEAD_VERSION: 2}


@expect_failure("if the loads do not fit in the deadline, more workers reload at once")
def test_slow_loads_pause_at_most_15_percent_of_the_workers():
    deadline_seconds = 5 * test_engine_planner.RELOAD_SECONDS  # As 30 s is for loads of 6 s.
    fleet = test_engine_planner.Fleet(*[(8, 0)] * 64, deadline_seconds=deadline_seconds)
    fleet.run(deadline_seconds)
    assert fleet.max_loading_count <= 0.15 * 64


@expect_failure("a fleet retains only hosts x (max_resident_versions - 2) old versions")
def test_small_fleet_finishes_requests_on_more_old_versions_than_it_has_slots():
    fleet = test_planner.Fleet({8: 1, 9: 0})
    assert not fleet.converge([7]).unplaceable_versions


@expect_failure("a single worker that holds one version keeps no old one")
def test_session_outlasts_a_publish_on_a_single_worker_with_one_version():
    fleet = test_engine_planner.Fleet((HEAD_VERSION - 1, 0))
    assert not fleet.run(5.0, [HEAD_VERSION - 1]).unplaceable_versions


@expect_failure("three slots hold the retained, the served and the loading version")
def test_deferred_download_leaves_time_for_its_own_load():
    times, load_seconds = LoadTimes(), 18
    for version in (1, 2):
        worker = WorkerState("a:1", loaded_version=version - 1, loading_version=version)
        times.record_state(HostState(version, workers=(worker,)), version * load_seconds)
    publish_seconds = 2 * load_seconds
    assert not times.has_timely_load(publish_seconds + 30 - load_seconds)


@expect_failure("one slot has the version that the workers load, and the other their fallback")
def test_new_keeper_gets_one_of_two_slots_beside_workers_that_always_trail():
    state = replace(create_shared_host([7, 9], [0, 9], serving_version=7), max_resident_versions=2)
    assert select_early_evictions(state, create_load_plan(1))


@expect_failure("an engine with one version can evaluate an old one only by being behind")
async def test_keeper_that_is_too_far_behind_refuses_a_new_evaluation(tmp_path):
    engine = StandinEngine(max_loaded_versions=1)
    async with open_host(tmp_path) as host, run_executor(tmp_path, engine) as executor:
        entry = await install_version(host, 1)
        await wait_for_serving_version(executor, 1)
        assignment = EngineAssignment(EngineAction.KEEP, 1)
        host.set_engine_assignments({executor.get_state().address: assignment}, 0)
        await wait_until_async(lambda: executor.versions.get_engine_notice().assignment)
        await install_version(host, 5)
        request = GenerationRequest(
            "a", 1, version=1, digest=entry.digest, can_hand_off=True, needs_admission=True
        )
        refusal_code = ""
        try:
            executor.start(request, RecordingSink())
        except RequestRefusedError as error:
            refusal_code = error.code
        assert refusal_code == "version_lag_exceeded"
