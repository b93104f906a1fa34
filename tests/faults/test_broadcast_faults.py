"""Hosts that join late, and sources that die in the middle of a transfer."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults.harness import MIB, StartScenario
from tests.faults.history import Completion, get_time
from tests.faults.recorder import wait_until
from tests.faults.workload import LoadProfile
from weightcast.broadcast.state.topology import ORIGINS, STRIPE_COUNT, Topology
from weightcast.devtools.cluster.process import ServerProcess

MASS_JOIN_AGENT_COUNT = int(os.environ.get("MASS_JOIN_AGENT_COUNT", "20"))
MAX_ORIGIN_COPY_COUNT = 8  # Whatever the fleet size.


def read_link_bytes(process: ServerProcess) -> tuple[int, int]:
    """Return the bytes that the process's namespace has received and sent."""
    lines = Path(f"/proc/{process.pid}/net/dev").read_text().splitlines()
    fields = next(line for line in lines if "eth0:" in line).split(":")[1].split()
    return int(fields[0]), int(fields[8])


def test_replacement_host_and_worker_serve_only_the_current_version(start_scenario: StartScenario):
    harness = start_scenario(seed=51)
    cluster, injector = harness.cluster, harness.injector
    stale_host, empty_host = (injector.get_host_processes(agent) for agent in cluster.agents[:2])
    with injector.kill(*stale_host), injector.kill(*empty_host, disk="empty"):
        version = harness.advance_fleet(4, *cluster.agents[:2])
        with injector.kill(cluster.workers[2]):
            restart_time = get_time()
    harness.recorder.wait_until_served(version)
    wait_until(lambda: harness.run_request(cluster.workers[2]).labels, "the worker served again")
    completions = harness.history.get_records(Completion)
    for worker in cluster.workers[:3]:
        later = [c for c in completions if c.address == worker.address and c.start > restart_time]
        assert {completion.version for completion in later if completion.labels} == {5}
    harness.assert_promises_kept()


def test_sources_die_when_relays_have_half_a_version(start_scenario: StartScenario):
    model_bytes = 8 * MIB
    harness = start_scenario(seed=52, model_bytes=model_bytes, link_mbit=1000)
    cluster, injector, recorder = harness.cluster, harness.injector, harness.recorder
    version = harness.advance_fleet(3)  # Every slot has now held another version's bytes.
    half_bytes = read_link_bytes(cluster.agents[0])[0] + model_bytes // 2
    with injector.slow_link(injector.learner_host, 10), ThreadPoolExecutor(1) as executor:
        future = executor.submit(recorder.training.attempt_publish, is_dense=True)
        wait_until(lambda: read_link_bytes(cluster.agents[0])[0] > half_bytes, "half had arrived")
        with injector.kill_learner(recorder.training.learner), injector.kill(*cluster.origins):
            assert future.result().version is None
    wait_until(lambda: harness.run_request(cluster.workers[0]).labels, "admission resumed")
    assert set(recorder.get_served_versions().values()) == {version}
    assert harness.advance_fleet() == version + 1
    harness.assert_promises_kept()


def test_publish_outlasts_a_restart_of_every_origin_in_mid_upload(start_scenario: StartScenario):
    model_bytes = 48 * MIB  # The encoders then wait for the origins to take their chunks.
    harness = start_scenario(seed=54, agent_count=1, model_bytes=model_bytes, link_mbit=1000)
    cluster, injector, training = harness.cluster, harness.injector, harness.recorder.training
    started_bytes = read_link_bytes(cluster.agents[0])[0] + 2 * MIB
    with ThreadPoolExecutor(1) as executor:
        with injector.slow_link(injector.learner_host, 10):
            future = executor.submit(training.attempt_publish, is_dense=True)
            wait_until(lambda: read_link_bytes(cluster.agents[0])[0] > started_bytes, "it began")
            with injector.kill(*cluster.origins):
                pass
        assert future.result().version == 2, future.result()
    harness.assert_promises_kept()


def test_mass_join_survives_the_first_level_relays(start_scenario: StartScenario):
    model_bytes = 8 * MIB
    profile = LoadProfile(
        gateway_client_count=2, probe_interval_seconds=MASS_JOIN_AGENT_COUNT / 100
    )
    harness = start_scenario(
        seed=53,
        agent_count=MASS_JOIN_AGENT_COUNT,
        gateway_count=1,
        model_bytes=model_bytes,
        lease_seconds=8,
        link_mbit=50,
        profile=profile,
    )
    cluster, injector = harness.cluster, harness.injector
    topology = Topology()
    for agent in cluster.agents:
        topology.add_host(agent.address, "")
    topology.rebuild_trees(0.0)
    relays = [a for a in cluster.agents if ORIGINS in topology.get_parents(a.address)]
    assert len(relays) == STRIPE_COUNT  # The root of every tree.

    def count_received_bytes() -> int:
        return sum(read_link_bytes(worker)[0] for worker in cluster.workers)

    def count_origin_bytes() -> int:
        return sum(read_link_bytes(origin)[1] for origin in cluster.origins)

    with injector.kill(*cluster.agents, disk="empty"):
        version = harness.recorder.publish_versions(1, is_dense=True)
        harness.wait_for_archives()
        initial_origin_bytes = count_origin_bytes()
        half_bytes = count_received_bytes() + len(cluster.agents) * model_bytes // 2
    wait_until(lambda: count_received_bytes() > half_bytes, "half had arrived")
    with injector.kill(*relays):
        harness.recorder.wait_until_served(version, harness.get_other_workers(*relays))
        copy_count = (count_origin_bytes() - initial_origin_bytes) / model_bytes
    print(f"origins sent {copy_count:.2f} copies to {len(cluster.agents)} hosts")
    assert copy_count <= MAX_ORIGIN_COPY_COUNT
    harness.assert_promises_kept()
