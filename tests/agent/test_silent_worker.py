"""A worker that stops reporting while it has a request on an old version."""

from tests.support.cluster import wait_until_async
from tests.support.host import install_version, open_host, run_executor, wait_for_serving_version
from tests.worker.test_executor_slow_engine import start_request
from weightcast.agent.eviction import EvictionCost, rank_victims
from weightcast.engines.standin import StandinEngine
from weightcast.versions.link import MAX_MISSED_KEEPALIVE_COUNT


async def test_silent_worker_reports_no_pins_but_keeps_a_spare_slot(tmp_path):
    async with (
        open_host(tmp_path, 4) as host,
        run_executor(tmp_path, StandinEngine(0.01)) as executor,
    ):
        for version in (1, 2, 3):
            await install_version(host, version)
        await wait_for_serving_version(executor, 3)
        start_request(executor, version=1, is_evaluation=True)
        await wait_until_async(
            lambda: any(i.evaluation_count for w in host.get_state().workers for i in w.loads)
        )
        for _ in range(MAX_MISSED_KEEPALIVE_COUNT + 1):
            host._link._timer.cancel()
            host._link._mark_silent_workers()
        state = host.get_state()
        assert state.versions[0].pin_count == 0
        victims = [(cost, item.version) for cost, item in rank_victims(state, ())]
        assert victims == [(EvictionCost.NONE, 2), (EvictionCost.HANDOFF, 1)]
        await wait_until_async(lambda: host.get_state().versions[0].pin_count == 1)
