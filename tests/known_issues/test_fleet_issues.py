"""Open bugs of the planner and of the allocation of versions."""

from unittest.mock import MagicMock

import pytest

from tests.support.allocation import HEAD_VERSION, EngineHost, Fleet
from tests.support.throughput_model import AllocatorPolicy, Scenario, simulate_fleet
from weightcast.versions.admission import AdmissionRecord
from weightcast.versions.state import WorkerTarget
from weightcast.worker.version_set import VersionSet


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each old version occupies a whole worker"
)
def test_sixteen_capped_workers_keep_their_throughput_with_seven_old_versions():
    assert simulate_fleet(Scenario(worker_count=16), AllocatorPolicy()).worst_second >= 0.85


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a turn begins only on the head")
def test_single_worker_gives_old_requests_a_turn_while_publishes_outpace_its_loads():
    fleet = Fleet(EngineHost(HEAD_VERSION, load_seconds=3.0))
    fleet.waiting_counts[HEAD_VERSION - 1] = 1
    for _ in range(100):
        fleet.publish_version()
        fleet.run(2.0)
    assert fleet.run_seconds[HEAD_VERSION - 1] > 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it names its fallback only after its own failure"
)
def test_keeper_keeps_its_fallback_across_an_agent_restart_if_only_others_failed_on_the_head():
    """Its lease then rises to the head, and a lease never falls."""
    versions = MagicMock()
    target = WorkerTarget(head_version=3, old_versions=(1,), loadable_version=2)
    versions.get_engine_notice.return_value = MagicMock(target=target, head_version=3)
    version_set = VersionSet(
        MagicMock(max_loaded_versions=1), versions, MagicMock(), 30.0, MagicMock(), MagicMock()
    )
    version_set.admitted_version, version_set.kept_version = 2, 1
    version_set._observe_agent(AdmissionRecord(agent_id="new", current_version=3), 0.0)
    assert version_set.lease_version == 2
