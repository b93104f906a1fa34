"""A worker that stops reporting while it has a request on an old version."""

from tests.support.cluster import wait_until_async
from tests.support.host import install_version, open_host, run_executor, wait_for_serving_version
from tests.worker.test_executor_slow_engine import start_request
from weightcast.agent.retention import IDLE_RETIREMENT_SECONDS, RetentionController
from weightcast.engines.standin import StandinEngine
from weightcast.fleet.evaluations import find_evaluation_versions
from weightcast.fleet.eviction import rank_eviction_candidates
from weightcast.fleet.messages import HostReport, RetentionPlan
from weightcast.versions.link import MAX_MISSED_KEEPALIVE_COUNT
from weightcast.versions.state import HostState, WorkerState


async def test_silent_worker_reports_no_pins_but_keeps_a_spare_slot(tmp_path):
    async with (
        open_host(tmp_path, 4) as host,
        run_executor(tmp_path, StandinEngine(0.01)) as executor,
    ):
        for version in (1, 2, 3):
            await install_version(host, version)
        await wait_for_serving_version(executor, 3)
        start_request(executor, version=1, is_evaluation=True)
        await wait_until_async(lambda: any(w.evaluation_counts for w in host.get_state().workers))
        for _ in range(MAX_MISSED_KEEPALIVE_COUNT + 1):
            host._link._timer.cancel()
            host._link._mark_silent_workers()
        state = host.get_state()
        assert state.versions[0].pin_count == 0
        ranking = rank_eviction_candidates(state, RetentionPlan())
        assert [resident.version for _, resident in ranking] == [2, 1]
        controller = RetentionController(host, reload_version=None)
        controller._select_evictions(state, 0.0)
        assert list(controller._select_evictions(state, IDLE_RETIREMENT_SECONDS)) == [2]
        await wait_until_async(lambda: host.get_state().versions[0].pin_count == 1)


def test_requests_of_a_silent_keeper_do_not_count_as_training():
    keeper = WorkerState(
        "w:1", 1, is_single_version=True, loaded_version=1, refusal_code="worker_lost"
    )
    report = HostReport("h:1", "", HostState(3, workers=(keeper,)))
    assert find_evaluation_versions([report], [1], []) == {1}
