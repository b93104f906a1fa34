"""Faults with TLS, the Python client, several zones, and an archive at its limit."""

from tests.faults.harness import MIB, StartScenario
from tests.faults.history import Completion
from tests.faults.recorder import wait_until
from tests.faults.workload import LoadProfile

LINK_MBIT = 1000
SHORT_REQUESTS = LoadProfile(max_token_count=30)


def test_tls_connections_recover_from_corruption_and_restarts(start_scenario: StartScenario):
    harness = start_scenario(
        seed=71, agent_count=3, has_tls=True, link_mbit=LINK_MBIT, profile=SHORT_REQUESTS
    )
    cluster, injector = harness.cluster, harness.injector
    agent, origin = cluster.agents[0], cluster.origins[0]
    with injector.corrupt_packets(agent.host), injector.corrupt_packets(origin.host):
        for is_dense in (True, False):
            version = harness.recorder.publish_versions(1, is_dense)
            harness.recorder.wait_until_served(version, harness.get_other_workers(agent))
    assert injector.corrupted_packet_count > 0
    with injector.kill(*injector.get_host_processes(cluster.agents[1]), origin, disk="empty"):
        harness.advance_fleet(1, cluster.agents[1])
    harness.wait_for_archives()
    harness.assert_promises_kept()


def test_python_client_resumes_after_host_and_origin_faults(start_scenario: StartScenario):
    harness = start_scenario(
        seed=72,
        agent_count=3,
        uses_publish_async=True,
        gateway_count=1,
        python_client_count=1,
        profile=SHORT_REQUESTS,
    )
    cluster, injector = harness.cluster, harness.injector
    client = cluster.gateways[1]
    session = harness.create_session(1, client)
    streams = [harness.start_request(client, 100_000 + index) for index in range(8)]
    harness.advance_fleet(3)
    with injector.kill(*cluster.agents, *cluster.workers, cluster.origins[0], disk="empty"):
        token_counts = [len(completion.token_ids) for completion, _ in streams]
    harness.advance_fleet()
    turn = harness.run_request(client, session=session)
    assert (turn.outcome, turn.version) == ("finished", 1), turn
    for (completion, future), token_count in zip(streams, token_counts, strict=True):
        wait_until(
            lambda c=completion, f=future, n=token_count: len(c.token_ids) > n + 20 or f.done(),
            "the stream continued",
        )
        assert future.cancel(), completion
    harness.assert_promises_kept()
    completions = harness.history.get_records(Completion)
    assert any(c.address == client.address and c.labels and not c.is_stream for c in completions)


def test_zone_is_cut_off_then_loses_every_host(start_scenario: StartScenario):
    harness = start_scenario(
        seed=73, agent_count=4, zone_count=2, link_mbit=LINK_MBIT, profile=SHORT_REQUESTS
    )
    cluster, injector = harness.cluster, harness.injector
    agents = cluster.get_zone_agents(1)
    with injector.partition_zone(1):
        harness.advance_fleet(4, *agents)
        for agent in agents:
            harness.wait_for_refusal(cluster.get_agent_workers(agent)[0])
    harness.advance_fleet()
    with injector.kill(agents[0], disk="empty"):
        with injector.kill(agents[1], disk="empty"):
            harness.advance_fleet(1, *agents)
        harness.advance_fleet(1, agents[0])  # The zone's only host has no source but the origins.
    harness.assert_promises_kept()


def test_archive_at_its_limit_keeps_every_version_that_may_be_pinned(start_scenario: StartScenario):
    harness = start_scenario(
        seed=74,
        agent_count=3,
        model_bytes=MIB,
        archive_limit_bytes=8 * MIB,
        max_pin_seconds=6,
        profile=SHORT_REQUESTS,
    )
    cluster, injector, recorder = harness.cluster, harness.injector, harness.recorder
    recorder.publish_versions(6, is_dense=True)  # With version 1, these leave no space for another.
    recorder.start_publishing(0.2)
    with injector.kill(cluster.origins[0], *cluster.agents, disk="empty"):
        recorder.fetch_version(recorder.find_oldest_protected_version())
    harness.wait_for_archives()
    with injector.kill(cluster.origins[1]):
        recorder.fetch_version(recorder.find_oldest_protected_version())
    wait_until(lambda: recorder.fetch_version(1).weights_sha256 is None, "version 1 was dropped")
    harness.assert_promises_kept()
