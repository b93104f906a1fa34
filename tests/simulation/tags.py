"""Schedules in which tags race with retention, and `max_pin_seconds` changes under requests."""

import random
from contextlib import nullcontext, suppress
from dataclasses import replace
from functools import partial

from tests.faults.history import get_time
from tests.simulation.archive_pins import SHAPE
from tests.simulation.kernel import kernel
from tests.simulation.scenarios import ACTIVATION_TIMEOUT_SECONDS, Scenario, require_events
from tests.simulation.storage import PACK_BYTES, SCAN_WAIT_SECONDS
from tests.simulation.storage_injector import StorageInjector
from tests.simulation.world import World
from weightcast.errors import WeightcastError
from weightcast.publisher.settings import commit_settings
from weightcast.publisher.tag_commit import commit_tag

LOW_PIN_SECONDS = 4.0
HIGH_PIN_SECONDS = 40.0
MAX_TAG_COUNT = 4


def try_tagging(world: World, version: int) -> bool:
    async def tag_version() -> bool:
        with suppress(WeightcastError):
            await commit_tag(world.cluster.config, version, f"v{version}", 5.0)
            world.invariants.pinned_versions.add(version)
        return version in world.invariants.pinned_versions

    return world.run_coroutine(tag_version()).result()


def require_tagged_versions(world: World) -> None:
    if not world.invariants.pinned_versions:
        kernel.fail("coverage", "no tag was confirmed")
    for version in sorted(world.invariants.pinned_versions):
        if (fetch := world.fetch_version(version)).weights_sha256 is None:
            kernel.fail("P2", f"a tagged version is lost: {fetch}")


def tag_oldest_versions(world: World) -> None:
    """Each tag names the version that goes next, while one origin is cut off or replaced."""
    generator, origins = random.Random(kernel.event_count), world.cluster.origins
    world.publish_versions(14, is_dense=True)
    kernel.sleep(LOW_PIN_SECONDS + 1)
    version = 1
    for _ in range(MAX_TAG_COUNT):
        origin = generator.choice(origins)
        machines = [other.machine for other in origins if other is not origin]
        faults = [
            partial(world.injector.partition, origin.machine, "both", machines),
            partial(world.injector.kill, origin, disk="empty"),
            nullcontext,
        ]
        with generator.choice(faults)():
            publishes = world.run_function(world.publish_versions, 2, True)
            kernel.sleep(generator.uniform(0, 0.05))
            while not try_tagging(world, version := version + 1) and version < 14:
                pass
            publishes.result()
            kernel.sleep(LOW_PIN_SECONDS + 1)
        world.wait_until(partial(world.read_health, origin), "liveness", "the origin is healthy")
    if world.cluster.shape.has_archive_url:
        StorageInjector(world).replace_origins(is_clean=generator.random() < 0.5)
    for _ in range(8):
        world.publish_versions(2, is_dense=True)
        kernel.sleep(LOW_PIN_SECONDS + 1)
    require_events(world, "dropped_pack")
    require_tagged_versions(world)


def tag_past_late_removal(world: World) -> None:
    """The deletion of a version's segments takes effect after a tag has asked for it."""
    (origin,) = world.cluster.origins
    world.publish_versions(7, is_dense=True)
    kernel.sleep(LOW_PIN_SECONDS + 1)
    with StorageInjector(world).hold_writes(origin.machine, path_part="/segments/") as impairment:
        world.publish_versions(is_dense=True)
        world.wait_until(lambda: impairment.held_writes, "coverage", "an origin removes a version")
        impairment.machines.clear()
        for version in range(1, 5):
            try_tagging(world, version)
    kernel.sleep(SCAN_WAIT_SECONDS)
    require_tagged_versions(world)


def set_max_pin_seconds(world: World, seconds: float) -> None:
    world.run_coroutine(commit_settings(world.cluster.config, seconds, None, 5.0)).result()


def lower_limit_under_request(world: World) -> None:
    """The request outlasts the new limit, and then needs the archive, which is at its limit."""
    cluster = world.cluster
    world.advance_fleet()
    request = world.start_request(cluster.gateways[0], HIGH_PIN_SECONDS - 15)
    kernel.sleep(1.0)
    set_max_pin_seconds(world, LOW_PIN_SECONDS)
    world.publish_versions(7, is_dense=True)
    kernel.sleep(SCAN_WAIT_SECONDS)
    with world.injector.kill(*cluster.agents, *cluster.workers, disk="empty"):
        pass
    world.wait_for_outcome([request])


def revoke_under_raised_limit(world: World) -> None:
    """A worker that learns of nothing generates for longer than `init` allowed."""
    world.advance_fleet()
    set_max_pin_seconds(world, HIGH_PIN_SECONDS)
    kernel.sleep(1.0)
    request = world.start_request(world.cluster.workers[0], 5 * LOW_PIN_SECONDS)
    with world.injector.pause(*world.cluster.agents):
        world.publish_versions()
        world.revoke_version(1, 2 * HIGH_PIN_SECONDS)
        confirmation_time = get_time()
        world.wait_for_outcome([request])
    if request.last_token_time > confirmation_time:
        kernel.fail("revocation", f"a token has followed the revocation: {request}")


def _create_scenario(run: object, **shape_fields: object) -> Scenario:
    shape = replace(SHAPE, **{"max_pin_seconds": LOW_PIN_SECONDS} | shape_fields)
    return Scenario(run, lambda seed: shape, ACTIVATION_TIMEOUT_SECONDS)


_create_race = partial(
    _create_scenario, tag_oldest_versions, origin_count=3, archive_limit_bytes=15 * PACK_BYTES
)

TAG_SCENARIOS = {
    "tag_race": _create_race(),
    "storage_tag_race": _create_race(has_archive_url=True),
    "storage_tag_and_late_removal": _create_scenario(tag_past_late_removal, has_archive_url=True),
    "raised_pin_limit": _create_scenario(revoke_under_raised_limit, lease_seconds=1.0),
    "storage_lowered_pin_limit": _create_scenario(
        lower_limit_under_request, has_archive_url=True, max_pin_seconds=HIGH_PIN_SECONDS
    ),
}
