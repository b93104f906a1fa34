"""Schedules in which an archive at its limit must keep the version of an evaluation."""

from contextlib import ExitStack
from dataclasses import replace
from functools import partial

from tests.faults.history import Completion
from tests.simulation.cluster import ClusterShape
from tests.simulation.kernel import kernel
from tests.simulation.scenarios import ACTIVATION_TIMEOUT_SECONDS, Scenario, require_events
from tests.simulation.storage import PACK_BYTES
from tests.simulation.storage_injector import StorageInjector
from tests.simulation.world import World
from weightcast.config import EVALUATION_GRACE_SECONDS

MAX_PIN_SECONDS = 60.0
EVALUATION_SECONDS = 52.0
OUTAGE_SECONDS = EVALUATION_GRACE_SECONDS + 5.0
SHAPE = ClusterShape(
    origin_count=1,
    host_count=1,
    max_pin_seconds=MAX_PIN_SECONDS,
    archive_limit_bytes=8 * PACK_BYTES,
    step_interval_seconds=1.0,
)


def fill_archive(world: World) -> None:
    """Afterward the age of version 1 does not protect it, and a host holds it."""
    world.advance_fleet(6)
    world.wait_for_outcome([world.start_request(world.cluster.workers[0], 0.0)])  # It shows P4.
    kernel.sleep(1.05 * MAX_PIN_SECONDS)
    world.wait_for_outcome([world.start_request(world.cluster.gateways[0], 0.0, weight_version=1)])


def start_evaluation(world: World) -> Completion:
    world.invariants.pinned_versions.add(1)
    return world.start_request(world.cluster.gateways[0], EVALUATION_SECONDS, weight_version=1)


def drop_old_versions(world: World) -> None:
    origin = world.cluster.origins[0]
    world.wait_until(partial(world.read_health, origin), "liveness", "the origin is healthy")
    kernel.sleep(OUTAGE_SECONDS)
    world.publish_versions(2)
    kernel.sleep(1.0)
    require_events(world, "dropped_pack")


def reload_evaluation(world: World, evaluation: Completion) -> None:
    """The host loses its memory, so the request needs the archive."""
    cluster = world.cluster
    with world.injector.kill(*cluster.agents, *cluster.workers, disk="empty"):
        pass
    world.wait_for_outcome([evaluation])
    world.invariants.pinned_versions.clear()


def restart_origin_under_unreported_evaluation(world: World) -> None:
    """The host is cut off before the request, and the gateway right after its start."""
    cluster, injector = world.cluster, world.injector
    machines = [origin.machine for origin in cluster.origins]
    fill_archive(world)
    with ExitStack() as stack:
        stack.enter_context(injector.partition(cluster.agents[0].machine, "both", machines))
        evaluation = start_evaluation(world)
        stack.enter_context(injector.partition(cluster.gateways[0].machine, "both", machines))
        with injector.kill(*cluster.origins):
            pass
        drop_old_versions(world)
    reload_evaluation(world, evaluation)


def replace_cluster_under_evaluation(world: World) -> None:
    """The new cluster has no session, and the gateway cannot reach it."""
    cluster = world.cluster
    fill_archive(world)
    start_evaluation(world)
    kernel.sleep(1.0)
    with world.injector.partition(
        cluster.gateways[0].machine, "both", [cluster.origins[0].machine]
    ):
        StorageInjector(world).replace_origins(is_clean=True)
        drop_old_versions(world)


def roll_back_disk_under_evaluation(world: World) -> None:
    """The origin's older disk lacks the gateway's session, and the host cannot report its pin."""
    fill_archive(world)
    kernel.sleep(EVALUATION_GRACE_SECONDS)
    world.injector.save_disk(origin := world.cluster.origins[0])
    evaluation = start_evaluation(world)
    kernel.sleep(1.0)
    with world.injector.partition(world.cluster.agents[0].machine, "both", [origin.machine]):
        with world.injector.kill(origin, disk="old"):
            pass
        drop_old_versions(world)
    reload_evaluation(world, evaluation)


def drop_versions_under_direct_evaluation(world: World) -> None:
    """No gateway knows of the request, so its agent pins the version."""
    fill_archive(world)
    world.invariants.pinned_versions.add(1)
    evaluation = world.start_request(world.cluster.workers[0], EVALUATION_SECONDS, weight_version=1)
    drop_old_versions(world)
    world.wait_for_outcome([evaluation])
    world.invariants.pinned_versions.clear()


def drop_versions_under_unreported_direct_evaluation(world: World) -> None:
    """The host is cut off right after the request's start, so its reports pin nothing."""
    cluster = world.cluster
    fill_archive(world)
    world.invariants.pinned_versions.add(1)
    world.start_request(cluster.workers[0], EVALUATION_SECONDS, weight_version=1)
    with world.injector.partition(cluster.agents[0].machine, "both", [cluster.origins[0].machine]):
        drop_old_versions(world)


def refuse_direct_evaluation_without_origins(world: World) -> None:
    """The host still has its lease, but cannot pin the version."""
    cluster = world.cluster
    fill_archive(world)
    with world.injector.partition(cluster.agents[0].machine, "both", [cluster.origins[0].machine]):
        if world.start_request(cluster.workers[0], 0.0, weight_version=1).labels:
            kernel.fail("retention", "an evaluation has run without a pin in the archive")


def drop_version_after_direct_evaluation(world: World) -> None:
    """The agent releases its pin, so the version stays for the grace period only."""
    fill_archive(world)
    kernel.sleep(2.0)  # The host still holds the version.
    world.wait_for_outcome([world.start_request(world.cluster.workers[0], 0.0, weight_version=1)])
    check_grace_period(world)


def drop_version_after_evaluation(world: World) -> None:
    """The version stays for the grace period after the last request, and then goes."""
    fill_archive(world)
    check_grace_period(world)


def check_grace_period(world: World) -> None:
    def has_version(publish_count: int) -> bool:
        world.publish_versions(publish_count)
        kernel.sleep(1.0)
        require_events(world, "dropped_pack")
        return world.fetch_version(1).weights_sha256 is not None

    kernel.sleep(EVALUATION_GRACE_SECONDS - 3.0)
    if not has_version(2):
        kernel.fail("retention", "version 1 has gone within the grace period")
    kernel.sleep(10.0)
    if has_version(1):
        kernel.fail("retention", "version 1 stays although no request needs it")


def _create_scenario(run: object, **shape_fields: object) -> Scenario:
    return Scenario(run, lambda seed: replace(SHAPE, **shape_fields), ACTIVATION_TIMEOUT_SECONDS)


_create_storage_scenario = partial(_create_scenario, has_archive_url=True)

ARCHIVE_PIN_SCENARIOS = {
    "unreported_evaluation": _create_scenario(restart_origin_under_unreported_evaluation),
    "direct_evaluation": _create_scenario(drop_versions_under_direct_evaluation),
    "unreported_direct_evaluation": _create_scenario(
        drop_versions_under_unreported_direct_evaluation
    ),
    "refused_direct_evaluation": _create_scenario(refuse_direct_evaluation_without_origins),
    "ended_direct_evaluation": _create_scenario(drop_version_after_direct_evaluation),
    "storage_direct_evaluation": _create_storage_scenario(drop_versions_under_direct_evaluation),
    "ended_evaluation": _create_scenario(drop_version_after_evaluation),
    "storage_unreported_evaluation": _create_storage_scenario(
        restart_origin_under_unreported_evaluation
    ),
    "storage_evaluation_and_takeover": _create_storage_scenario(replace_cluster_under_evaluation),
    "storage_evaluation_and_old_disk": _create_storage_scenario(roll_back_disk_under_evaluation),
}
