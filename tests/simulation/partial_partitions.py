"""Schedules in which some links to an origin fail. Those that violate a promise are open bugs."""

from tests.simulation.kernel import kernel
from tests.simulation.scenarios import HEARTBEAT_WAIT_SECONDS, add_schedule
from tests.simulation.world import World


def serve_head_beside_old_request(world: World, isolated_index: int) -> None:
    """One origin reaches only the hosts and the gateway, which follows the first origin."""
    cluster, (gateway,) = world.cluster, world.cluster.gateways
    world.timeout_seconds = 60.0  # A new request can wait for the head's turn.
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    origins = [origin.machine for origin in cluster.origins]
    isolated = origins.pop(isolated_index)
    with world.injector.partition(isolated, peers=[*origins, cluster.learner_machine]):
        world.advance_fleet()
        old_request = world.start_request(gateway, 90.0)
        version = world.publish_versions().version
        world.wait_until(
            lambda: world.start_request(gateway, 0.0).version == version,
            "P4",
            f"the gateway serves {version=}",
        )
    world.wait_for_outcome([old_request])


SINGLE_WORKER_SHAPE = {"origin_count": 3, "gateway_count": 1, "is_in_place": True}


@add_schedule("followed_origin_lags", load_seconds=0.3, **SINGLE_WORKER_SHAPE)
def isolate_followed_origin(world: World) -> None:
    serve_head_beside_old_request(world, 0)


@add_schedule("other_origin_lags", load_seconds=0.3, **SINGLE_WORKER_SHAPE)
def isolate_other_origin(world: World) -> None:
    serve_head_beside_old_request(world, 2)


def revoke_without_links(world: World, origin_indexes: tuple[int, int]) -> None:
    """Each of two hosts loses its link to one origin, and keeps a majority."""
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    first, second = (
        world.injector.partition(agent.machine, peers=[world.cluster.origins[index].machine])
        for agent, index in zip(world.cluster.agents, origin_indexes, strict=True)
    )
    with first, second:
        world.advance_fleet()
        world.revoke_version(1, 20.0)


@add_schedule("hosts_lose_different_origins", origin_count=3, host_count=2)
def revoke_without_different_origins(world: World) -> None:
    revoke_without_links(world, (1, 2))


@add_schedule("hosts_lose_one_origin", origin_count=3, host_count=2)
def revoke_without_one_origin(world: World) -> None:
    revoke_without_links(world, (1, 1))
