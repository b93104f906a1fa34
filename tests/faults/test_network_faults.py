"""Partitions, slow links and corrupt packets between network namespaces."""

import pytest

from tests.faults.harness import StartScenario
from tests.faults.injector import Direction

LINK_MBIT = 1000


@pytest.mark.parametrize("direction", ["both", "inbound", "outbound"])
def test_partition_of_each_role(start_scenario: StartScenario, direction: Direction):
    harness = start_scenario(seed=11, agent_count=5, link_mbit=LINK_MBIT)
    cluster, injector = harness.cluster, harness.injector
    agent = cluster.agents[0]
    with injector.partition(agent.host, direction):
        harness.advance_fleet(5, agent)
        refusal_code = harness.wait_for_refusal(cluster.workers[0])
        assert refusal_code in ("lease_expired", "version_lag_exceeded")
    with (
        injector.partition(cluster.origins[0].host, direction),
        injector.partition(cluster.gateways[0].host, direction),
    ):
        harness.advance_fleet(5)
    with injector.partition(injector.learner_host, direction):
        assert harness.recorder.training.attempt_publish(timeout_seconds=1).version is None
    harness.assert_promises_kept()


def test_host_that_reaches_only_a_stale_origin_stops_admitting(start_scenario: StartScenario):
    harness = start_scenario(seed=12, link_mbit=LINK_MBIT)
    cluster, injector = harness.cluster, harness.injector
    agent, majority = cluster.agents[0], cluster.origins[1:]
    with (
        injector.partition(agent.host, peers=majority),
        injector.partition(cluster.origins[0].host, peers=majority),
    ):
        harness.advance_fleet(5, agent)
        harness.wait_for_refusal(cluster.workers[0])
    harness.assert_promises_kept()


def test_slow_links_do_not_delay_healthy_hosts(start_scenario: StartScenario):
    harness = start_scenario(seed=13, agent_count=6, link_mbit=LINK_MBIT)
    cluster, injector = harness.cluster, harness.injector
    with (
        injector.slow_link(cluster.agents[0].host, 0.5),
        injector.slow_link(cluster.origins[0].host, 0.5),
    ):
        for is_dense in (True, False, True):
            version = harness.recorder.publish_versions(1, is_dense)
            harness.recorder.wait_until_served(
                version, harness.get_other_workers(cluster.agents[0])
            )
    with injector.slow_link(injector.learner_host, 30):
        harness.recorder.publish_versions(1, is_dense=True)
    harness.assert_promises_kept()


def test_corrupt_packets_change_no_output(start_scenario: StartScenario):
    harness = start_scenario(seed=14, agent_count=5, link_mbit=LINK_MBIT)
    cluster, injector = harness.cluster, harness.injector
    senders = (cluster.agents[0], cluster.origins[0], cluster.gateways[0])
    for sender in senders:
        with injector.corrupt_packets(sender.host):
            for is_dense in (True, False):
                version = harness.recorder.publish_versions(1, is_dense)
                harness.recorder.wait_until_served(version, harness.get_other_workers(sender))
    with injector.corrupt_packets(injector.learner_host, percent=2):
        for is_dense in (True, False):
            harness.recorder.training.attempt_publish(is_dense, timeout_seconds=3)
    assert injector.corrupted_packet_count > 0
    harness.assert_promises_kept()


def test_peers_recover_from_half_open_connections(start_scenario: StartScenario):
    harness = start_scenario(seed=15, link_mbit=LINK_MBIT)
    cluster = harness.cluster
    for process in (cluster.agents[0], *cluster.origins, cluster.gateways[0]):
        with harness.injector.kill_silently(process.host):
            pass
        harness.wait_for_archives()
        harness.advance_fleet()
    harness.assert_promises_kept()
