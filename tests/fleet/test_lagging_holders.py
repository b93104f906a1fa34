"""A worker that is too far behind starts no evaluation (P5), so another host gets the version."""

import pytest
from msgspec.structs import replace

from tests.fleet import test_engine_planner, test_planner
from tests.fleet.test_engine_planner import HEAD_VERSION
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
from weightcast.fleet.planner import RetentionPlanner
from weightcast.log.lease_table import exceeds_lag


@pytest.fixture(autouse=True)
def report_lag_refusals(monkeypatch):
    update_host = RetentionPlanner.update_host

    def update_with_refusal(planner, report, **options):
        is_behind = exceeds_lag(report.state.current_version, HEAD_VERSION)
        code = "version_lag_exceeded" if is_behind else ""
        state = replace(report.state, is_admitting=not is_behind, refusal_code=code)
        update_host(planner, replace(report, state=state), **options)

    monkeypatch.setattr(RetentionPlanner, "update_host", update_with_refusal)


async def test_worker_that_is_too_far_behind_refuses_a_new_evaluation(tmp_path):
    async with open_host(tmp_path) as host, run_executor(tmp_path, StandinEngine()) as executor:
        entry = await install_version(host, 1)
        await wait_for_serving_version(executor, 1)
        host.set_admission(0.0, "version_lag_exceeded")
        request = GenerationRequest(
            "a", 2, version=1, digest=entry.digest, can_hand_off=True, is_evaluation=True
        )
        with pytest.raises(RequestRefusedError) as raised:
            executor.start(replace(request, needs_admission=True), RecordingSink())
        assert raised.value.code == "version_lag_exceeded"
        assert executor.start(request, RecordingSink()).version == 1  # Such as a session's turn.


@pytest.mark.parametrize("options", [{"evaluation_versions": [1]}, {"session_counts": {1: 1}}])
def test_one_host_reloads_an_awaited_version_whose_retainer_lags(options):
    fleet = test_planner.Fleet({1: 0}, {HEAD_VERSION: 1}, {HEAD_VERSION: 5})
    fleet.converge([1], **options)
    assert [host.plan.reload_versions for host in fleet.hosts] == [(), (1,), ()]
    fleet.hosts[1].pin_counts[HEAD_VERSION] = 50
    assert not fleet.plan([1], **options).changed_addresses
    fleet.hosts[1].pin_counts[1] = 0
    fleet.converge([1], **options)
    assert fleet.get_retained() == [(1,), (1,), (HEAD_VERSION,)]


@pytest.mark.parametrize("evaluation_versions", [[], [HEAD_VERSION - 1]])
def test_second_copy_takes_no_slot_that_another_version_needs(evaluation_versions):
    fleet = test_planner.Fleet({1: 0}, {HEAD_VERSION - 1: 0, HEAD_VERSION: 1})
    fleet.converge([1], session_counts={1: 1})
    assert fleet.get_retained() == [(1,), (1,)]
    fleet.converge(
        [1], session_counts={1: 1, HEAD_VERSION - 1: 1}, evaluation_versions=evaluation_versions
    )
    assert fleet.get_retained() == [(1,), (HEAD_VERSION - 1,)]


def test_one_worker_loads_an_awaited_version_whose_keeper_lags():
    fleet = test_engine_planner.Fleet((1, 0), *[(HEAD_VERSION, 0)] * 3)
    fleet.host_versions["w000:1"] = 1
    fleet.run(20.0, [1], evaluation_versions=[1])
    assert fleet.count_versions() == {1: 2, HEAD_VERSION: 2}
    assert len(fleet.start_times) == 1
