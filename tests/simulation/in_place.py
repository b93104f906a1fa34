"""Workers whose engines hold one version, under the random campaign and in schedules."""

import math
import random
from dataclasses import replace
from unittest.mock import patch

from tests.faults.history import Completion
from tests.simulation.campaign import Campaign, draw_shape
from tests.simulation.cluster import ClusterShape, Server
from tests.simulation.kernel import kernel
from tests.simulation.replicas import draw_replica_shape
from tests.simulation.scenarios import (
    ACTIVATION_TIMEOUT_SECONDS,
    HEARTBEAT_WAIT_SECONDS,
    Scenario,
    add_schedule,
    create_session,
)
from tests.simulation.world import World
from weightcast.fleet import claims
from weightcast.fleet.allocator import Allocation, Allocator

SHAPE = {"is_in_place": True, "load_seconds": 0.3, "gateway_count": 1}


def draw_in_place_shape(seed: int) -> ClusterShape:
    generator = random.Random(f"in-place-shape-{seed}")
    shape = generator.choice([draw_shape, draw_shape, draw_replica_shape])(seed)
    load_seconds = generator.choice([0.0, 0.2, 0.6])
    return replace(shape, is_in_place=True, load_seconds=load_seconds, max_pin_seconds=12.0)


IN_PLACE_SCENARIOS = {
    "in_place_campaign": Scenario(
        lambda world: Campaign(world).run(6), draw_in_place_shape, ACTIVATION_TIMEOUT_SECONDS
    )
}


def advance_all_but_one(world: World, workers: list[Server], is_dense: bool = True) -> Server:
    """Publish a version, wait until all but one of `workers` admit it, and return that one."""
    version, admitted_versions = (
        world.publish_versions(is_dense=is_dense).version,
        world.invariants.admitted_versions,
    )

    def list_others() -> list[Server]:
        return [worker for worker in workers if admitted_versions[worker.name] < version]

    world.wait_until(lambda: len(list_others()) <= 1, "P4", f"the workers admit {version=}")
    kernel.sleep(1.0)
    if not list_others():
        kernel.fail("retention", f"no worker keeps the session's version at {version=}")
    return list_others()[0]


def delete_session(world: World, session_id: str) -> None:
    address = world.cluster.gateways[0].address
    world.run_coroutine(world.client.delete_session(address, session_id)).result()


@add_schedule("lost_keeper", host_count=3, max_resident_versions=2, **SHAPE)
@add_schedule(
    "lost_keeper_replica", host_count=6, partition_count=2, max_resident_versions=2, **SHAPE
)
@add_schedule("lost_keeper_with_standby", host_count=3, **SHAPE)
def kill_last_keeper(world: World, is_dense: bool = True) -> None:
    """The keeper's hosts have reused the slot. Without a spare one, its successor downloads."""
    has_spare_slot = world.cluster.shape.max_resident_versions > 2
    world.training.has_uniform_updates = True
    cluster, (gateway,) = world.cluster, world.cluster.gateways
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    session_id, turns = create_session(world), list[Completion]()
    for _ in range(4):
        keeper = advance_all_but_one(world, cluster.leaders, is_dense)
        turns.append(world.start_request(gateway, 3.0, session_id))
    if world.invariants.counts["reload"] or world.invariants.counts["revocation"]:
        kernel.fail("retention", "a version was reloaded or revoked although no host failed")
    if (keeper.data_directory / "versions/1").exists():
        kernel.fail("retention", "the kept version still occupies a slot")
    copy_count = sum((w.data_directory / "versions/1").exists() for w in cluster.leaders)
    if copy_count != (is_dense and has_spare_slot):
        kernel.fail("retention", f"{copy_count=} with {is_dense=} and {has_spare_slot=}")
    with world.injector.kill(keeper):
        world.wait_for_outcome(turns)
        others = [worker for worker in cluster.leaders if worker is not keeper]
        advance_all_but_one(world, others, is_dense)
        world.wait_for_outcome([world.start_request(gateway, 0.5, session_id)])
    if bool(reload_count := world.invariants.counts["reload"]) == has_spare_slot:
        kernel.fail("retention", f"{reload_count=} from the archive with {has_spare_slot=}")
    delete_session(world, session_id)


@add_schedule("lost_keeper_with_undo_log", host_count=3, **SHAPE)
def kill_last_keeper_after_sparse_updates(world: World) -> None:
    """No host keeps a standby copy, and the successor rebuilds the version without the archive."""
    kill_last_keeper(world, is_dense=False)


@add_schedule("idle_session_on_keeper", host_count=2, **SHAPE)
def leave_session_idle(world: World) -> None:
    """Its keeper meets P4, and its next turn still finishes."""
    versions, (gateway,) = world.invariants.admitted_versions, world.cluster.gateways
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    session_id = create_session(world)
    version = world.publish_versions().version
    world.wait_until(
        lambda: min(versions.values()) >= version,
        "P4",
        "every worker admits the version",
        ACTIVATION_TIMEOUT_SECONDS,
    )
    world.wait_for_outcome([world.start_request(gateway, 0.5, session_id)])
    delete_session(world, session_id)


@add_schedule("keeper_unreachable_from_gateway", host_count=3, **SHAPE)
def partition_keeper_from_gateway(world: World) -> None:
    """The origin still reaches the keeper."""
    (gateway,) = world.cluster.gateways
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    session_id = create_session(world)
    keeper = advance_all_but_one(world, world.cluster.leaders)
    turn = world.start_request(gateway, 3.0, session_id)
    with world.injector.partition(keeper.machine, peers=[gateway.machine]):
        world.wait_until(lambda: turn.end < math.inf, "P8", "the turn has ended", 150.0)
        world.wait_for_outcome([turn])
    delete_session(world, session_id)


@add_schedule("shared_keeper_unreachable", host_count=3, **SHAPE | {"gateway_count": 2})
def partition_shared_keeper_from_gateway(world: World) -> None:
    """The second keeper stays, although the first has more requests and capacity for all."""
    gateway, other_gateway = world.cluster.gateways
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    session_id = create_session(world)
    keeper = advance_all_but_one(world, world.cluster.leaders)
    other_turns = [world.start_request(other_gateway, 25.0, session_id) for _ in range(2)]
    turn = world.start_request(gateway, 12.0, session_id)
    with (
        world.injector.partition(keeper.machine, peers=[gateway.machine]),
        patch.object(claims, "Turn", wraps=claims.Turn) as start_turn,
    ):
        world.wait_until(lambda: start_turn.called, "P8", "another worker loads the version", 15.0)
        kernel.sleep(2.0)
        start_turn.reset_mock()
        world.wait_for_outcome([turn, *other_turns])
    if start_turn.called:
        kernel.fail("retention", "the version was loaded more than once")
    delete_session(world, session_id)


def stop_allocator():
    return patch.object(Allocator, "update_plans", return_value=Allocation([], {}, [], math.inf))


@add_schedule("stale_keeper", host_count=2, **SHAPE)
def stop_planning_with_a_keeper(world: World) -> None:
    """The target goes on keeping a version whose session has ended."""
    versions = world.invariants.admitted_versions
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    session_id = create_session(world)
    advance_all_but_one(world, world.cluster.leaders)
    with stop_allocator():
        delete_session(world, session_id)
        world.wait_until(
            lambda: len(set(versions.values())) == 1,
            "P4",
            "the keeper admits the head",
            ACTIVATION_TIMEOUT_SECONDS - 2.0,
        )


@add_schedule("long_request_on_keeper", host_count=2, **SHAPE)
def send_new_requests_to_keeper(world: World) -> None:
    """The history's checker decides whether a new request got the kept version too late."""
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    keeper = world.cluster.leaders[0]
    request = world.start_request(keeper, ACTIVATION_TIMEOUT_SECONDS + 8.0)
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    world.publish_versions()
    while request.end == math.inf:
        for worker in world.cluster.leaders:
            world.start_request(worker, 0.2)
        kernel.sleep(2.0)
    world.wait_for_outcome([request])


@add_schedule("stale_planner", host_count=4, **SHAPE)
def stop_planning(world: World) -> None:
    """The targets stay as they were during a rollout."""
    versions = world.invariants.admitted_versions
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    world.publish_versions()
    kernel.sleep(0.5)
    with stop_allocator():
        version = world.publish_versions().version
        world.wait_until(
            lambda: min(versions.values()) >= version,
            "P4",
            "every worker admits the version",
            ACTIVATION_TIMEOUT_SECONDS,
        )


@add_schedule("direct_load_on_keeper", host_count=2, **SHAPE)
def send_overlapping_direct_requests(world: World) -> None:
    """No worker is ever idle. The history's checker decides whether each advanced in time."""

    def send_requests(duration_seconds: float) -> None:
        deadline_seconds = kernel.now_seconds + duration_seconds
        while kernel.now_seconds < deadline_seconds:
            for worker in world.cluster.leaders:
                world.start_request(worker, 1.5)
            kernel.sleep(1.0)

    send_requests(HEARTBEAT_WAIT_SECONDS)
    world.run_function(world.publish_versions)
    send_requests(ACTIVATION_TIMEOUT_SECONDS + 6.0)
