"""Replicas under the random campaign, and in schedules in which one of their hosts fails."""

import random
from dataclasses import replace
from unittest.mock import patch

from tests.faults.check_progress import MIN_THROUGHPUT_RATIO
from tests.faults.history import get_time
from tests.simulation.campaign import Campaign, draw_shape
from tests.simulation.cluster import ClusterShape
from tests.simulation.kernel import kernel
from tests.simulation.network import network
from tests.simulation.scenarios import (
    ACTIVATION_TIMEOUT_SECONDS,
    HEARTBEAT_WAIT_SECONDS,
    Scenario,
    add_schedule,
    pin_two_versions,
)
from tests.simulation.world import World
from weightcast.config import KIB, MIB


def draw_replica_shape(seed: int) -> ClusterShape:
    generator = random.Random(f"replica-shape-{seed}")
    partition_count = generator.choice([2, 3, 3, 4])
    return replace(
        draw_shape(seed),
        host_count=partition_count * generator.choice([1, 2, 2, 3]),
        partition_count=partition_count,
        workers_per_host=1,
    )


REPLICA_SCENARIOS = {
    "replica_campaign": Scenario(
        lambda world: Campaign(world).run(6), draw_replica_shape, ACTIVATION_TIMEOUT_SECONDS
    )
}


def require_output(world: World, version: int) -> None:
    request = world.start_request(world.cluster.leaders[0], 3.0)
    world.wait_for_outcome([request])
    if request.version != version:
        kernel.fail("P4", f"expected {version=}, but the result is {request}")


@add_schedule(
    "replica_with_lagging_member", host_count=3, partition_count=3, max_resident_versions=6
)
def publish_past_lagging_member(world: World) -> None:
    """The replica serves the version that all hosts have, until that is four behind."""
    leader = world.cluster.leaders[0]
    with world.injector.pause(world.cluster.agents[1]):
        for _ in range(4):
            world.start_request(leader, 6.0)
            world.publish_versions()
            kernel.sleep(0.5)
        world.start_request(leader, 3.0)
        kernel.sleep(3.0)
    world.wait_until_admitted(5)


@add_schedule("replica_with_restarted_leader", host_count=2, partition_count=2, lease_seconds=5.0)
def restart_leader_beside_outdated_member(world: World) -> None:
    """Both hosts hold the older version again, which the replica must not admit."""
    agent, (leader, member) = world.cluster.agents[1], world.cluster.workers
    world.injector.save_disk(agent)
    world.advance_fleet()
    with world.injector.degrade_links("slow_link", agent.machine, bytes_per_second=30e3):
        with world.injector.kill(leader), world.injector.kill(agent, member, disk="old"):
            pass
        kernel.sleep(2.0)
    world.wait_until(lambda: world.read_health(leader), "P4", "the replica admits requests")
    require_output(world, 2)


@add_schedule("replica_with_revoked_member", host_count=2, partition_count=2)
def revoke_version_of_paused_member(world: World) -> None:
    """Steps wait in the member's socket while its files change and its agent revokes them."""
    agent, (leader, member) = world.cluster.agents[1], world.cluster.workers
    requests = [world.start_request(leader, 10.0) for _ in range(3)]
    with world.injector.pause(member):
        for path in (agent.data_directory / "versions").rglob("*.safetensors"):
            path.chmod(0o600)
            with path.open("r+b") as file:
                file.write(bytes(path.stat().st_size))
        kernel.sleep(1.5)
    world.wait_until(lambda: all(r.end < get_time() for r in requests), "P6", "requests end", 15.0)


@add_schedule("replica_host_losses", host_count=6, partition_count=2, gateway_count=1)
def lose_one_host_of_a_replica(world: World) -> None:
    """Its requests resume on the other replicas, which reload the version that it retained."""
    cluster, injector = world.cluster, world.injector
    for fault in (
        injector.cut_power(cluster.agents[1].machine, disk="empty"),
        injector.pause(cluster.workers[3]),
        injector.kill(cluster.agents[4], cluster.workers[4]),
    ):
        requests = pin_two_versions(world, 6 * cluster.gateways, 8.0)
        kernel.sleep(HEARTBEAT_WAIT_SECONDS)
        with fault:
            kernel.sleep(6.0)
            world.wait_for_outcome(requests)
        world.advance_fleet()
        # The checker of P4 observes a worker only through direct requests.
        world.wait_for_outcome([world.start_request(leader, 0.0) for leader in cluster.leaders])


@add_schedule("replica_with_replaced_member", host_count=2, partition_count=2, gateway_count=1)
def replace_member_of_the_only_replica(world: World) -> None:
    """The new member reloads the old version that the leader still holds."""
    cluster = world.cluster
    request = world.start_request(cluster.gateways[0], 6.0)
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    world.advance_fleet()
    with world.injector.kill(cluster.agents[1], cluster.workers[1], disk="empty"):
        pass
    world.wait_for_outcome([request])


@add_schedule("replica_with_restored_origin", host_count=2, partition_count=2, lease_seconds=1.0)
def restore_origin_behind_a_member(world: World) -> None:
    """The member holds a version 2 that the restore has lost."""
    cluster, injector = world.cluster, world.injector
    injector.save_disk(cluster.origins[0])
    world.advance_fleet()
    with injector.pause(cluster.agents[1]):
        version = world.restore_origins(head_version=1)
        kernel.sleep(4.0)
        world.publish_versions()
        kernel.sleep(2.0)
        world.start_request(cluster.leaders[0], 2.0)
        kernel.sleep(2.5)
    world.wait_until_admitted(version + 1)


@add_schedule("outpaced_replica", host_count=6, partition_count=6, model_bytes=600 * KIB)
def publish_faster_than_hosts_download(world: World) -> None:
    """Every host skips versions, each at its own rate. The replica needs those that none skips."""
    interval_seconds = 1.0
    for agent in world.cluster.agents:
        paths = (agent.data_directory / "versions").rglob("*.safetensors")
        download_seconds = interval_seconds * world.generator.uniform(1.5, 1.95)
        byte_count = sum(path.stat().st_size for path in paths)
        if byte_count > 100 * KIB:  # On a slower link, control messages would dominate.
            network.download_rates[agent.machine] = byte_count / download_seconds
    admitted_versions = set()
    for _ in range(24):
        next_seconds = kernel.now_seconds + interval_seconds
        world.publish_versions()
        kernel.sleep(max(next_seconds - kernel.now_seconds, 0.0))
        admitted_versions.add(world.invariants.admitted_versions[world.cluster.leaders[0].name])
    network.download_rates.clear()
    if len(admitted_versions) < 10:
        kernel.fail("P4", f"of 24 versions, the replica served only {sorted(admitted_versions)}")


SLOW_LINK_SHAPE = {
    "host_count": 2,
    "partition_count": 2,
    "model_bytes": 8 * MIB,
    "step_interval_seconds": 0.05,
}


@add_schedule("replica_behind_fair_queue", **SLOW_LINK_SHAPE)
def update_replica_on_slow_links(world: World) -> None:
    """The replica's steps share each host's link with a dense update."""
    for agent in world.cluster.agents:
        network.download_rates[agent.machine] = 1e6
    requests = [world.start_request(world.cluster.leaders[0], 8.0) for _ in range(4)]

    def count_tokens_in_one_second() -> int:
        initial_count = sum(len(request.token_ids) for request in requests)
        kernel.sleep(1.0)
        return sum(len(request.token_ids) for request in requests) - initial_count

    steady_count = count_tokens_in_one_second()
    world.run_function(world.publish_versions)
    counts = [count_tokens_in_one_second() for _ in range(6)]
    if min(counts) < MIN_THROUGHPUT_RATIO * steady_count:
        kernel.fail("P7", f"{counts=} during the update, with {steady_count=}")
    network.download_rates.clear()


@add_schedule("replica_behind_fifo_queue", **SLOW_LINK_SHAPE)
def update_replica_without_fair_queuing(world: World) -> None:
    with patch("tests.simulation.network.MAX_PACKET_BYTES", 0):
        update_replica_on_slow_links(world)
