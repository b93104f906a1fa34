"""Requests without a seed, resumed by gateways and by their callers."""

from tests.faults.harness import StartScenario
from tests.faults.history import Completion
from tests.faults.recorder import wait_until
from tests.faults.workload import LoadProfile


def test_requests_without_a_seed_keep_theirs_when_they_move(start_scenario: StartScenario):
    profile = LoadProfile(omits_seeds=True)
    harness = start_scenario(seed=62, agent_count=2, python_client_count=1, profile=profile)
    cluster = harness.cluster

    def count_resumptions() -> int:
        completions = harness.history.get_records(Completion)
        return sum(bool(c.is_seed_omitted and c.resumed_version and c.labels) for c in completions)

    for process in (cluster.workers[0], *cluster.gateways):
        with harness.injector.kill(process):
            harness.advance_fleet(1, process)
    wait_until(lambda: count_resumptions() >= 5, "callers had resumed outputs without a seed")
    harness.assert_promises_kept()
