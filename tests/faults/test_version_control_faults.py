"""Control over versions, under load and faults."""

import pytest

from tests.faults.harness import StartScenario
from tests.faults.history import Completion, Publish
from tests.faults.revocations import record_revocation
from tests.faults.rollbacks import record_rollback
from tests.faults.workload import LoadProfile


def test_named_versions_survive_lost_hosts_and_origins(start_scenario: StartScenario):
    harness = start_scenario(seed=17, agent_count=5, profile=LoadProfile(evaluation_client_count=3))
    cluster = harness.cluster
    harness.advance_fleet(5)
    for process in (cluster.agents[1], cluster.origins[0]):
        with harness.injector.kill(process):
            harness.advance_fleet(2, process)
        harness.advance_fleet()
    harness.assert_promises_kept()
    outputs = [c for c in harness.history.get_records(Completion) if c.outcome == "finished"]
    assert any(output.weight_version for output in outputs)
    assert any(output.min_weight_version for output in outputs)


@pytest.mark.parametrize("deployment", ["disks", "replicas_on_storage", "in_place"])
def test_rollbacks_race_with_publishes_and_restarts(
    start_scenario: StartScenario, tmp_path, deployment
):
    fields = {
        "disks": {},
        "replicas_on_storage": {
            "archive_url": (tmp_path / "storage").as_uri(),
            "partition_count": 2,
        },
        "in_place": {"is_in_place": True, "profile": LoadProfile(max_token_count=30)},
    }
    harness = start_scenario(seed=18, agent_count=4, **fields[deployment])
    cluster, recorder = harness.cluster, harness.recorder

    def roll_back_to(version: int) -> int:
        request_id = f"rollback-{len(harness.history.get_records(Publish))}"
        operation = record_rollback(harness.history, cluster.config, version, request_id)
        publish = recorder.run_coroutine(operation)
        assert publish.version, publish
        return publish.version

    for process in (cluster.agents[1], cluster.origins[0]):
        version = harness.advance_fleet(2)
        recorder.wait_until_served(roll_back_to(version - 1))
        recorder.start_publishing(0.5)
        with harness.injector.kill(process):
            for target in (version, 1, version - 1):
                last_version = roll_back_to(target)
            recorder.stop_publishing()
        recorder.wait_until_served(last_version)
    harness.advance_fleet()
    harness.assert_promises_kept()
    assert len(recorder.learners) == 1


@pytest.mark.parametrize("fields", [{}, {"is_in_place": True, "partition_count": 2}])
def test_revocations_hold_while_processes_are_paused_or_lost(start_scenario: StartScenario, fields):
    client_counts = {} if fields else {"evaluation_client_count": 2}
    profile = LoadProfile(max_token_count=30, **client_counts)
    harness = start_scenario(seed=19, agent_count=4, profile=profile, **fields)
    cluster, injector, recorder = harness.cluster, harness.injector, harness.recorder
    for inject, process in (
        (injector.pause, cluster.workers[0]),
        (injector.kill, cluster.origins[0]),
    ):
        version = harness.advance_fleet()
        streams = [harness.start_request(cluster.gateways[0], 3000) for _ in range(4)]
        recorder.publish_versions()
        with inject(process):
            operation = record_revocation(harness.history, cluster.config, version, 30.0)
            assert recorder.run_coroutine(operation)
        for completion, future in streams:
            future.result()
            assert completion.error_code == "version_revoked", completion
    harness.assert_promises_kept()
