"""The convergence campaigns on a simulated cluster. The seed draws the cluster and the timing."""

import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from math import inf
from typing import NoReturn

from tests.faults.convergence import (
    PUBLISH_TIMEOUT_SECONDS,
    ConvergenceCampaign,
    compute_archive_limit,
    list_packs,
)
from tests.faults.history import Fetch
from tests.faults.learner import write_constant_file
from tests.simulation.cluster import ROOT_DIRECTORY, ClusterShape, Server
from tests.simulation.kernel import Machine, kernel
from tests.simulation.network import network
from tests.simulation.processor import REBUILD_COST, RECEIVE_COST, slow_machines
from tests.simulation.resource_limits import ResourceLimits
from tests.simulation.scenarios import ACTIVATION_TIMEOUT_SECONDS, Scenario
from tests.simulation.world import World
from weightcast.config import KIB
from weightcast.format.manifest import MIN_CHUNK_SIZE
from weightcast.publisher import planning
from weightcast.store import deltas

ARCHIVE_INTERVAL_SECONDS = 0.5
MAX_REBUILD_SHARE = 0.5  # Of a publish interval. A slower host could not carry the deltas.


class SimulatedCampaign(ConvergenceCampaign):
    def __init__(self, world: World) -> None:
        super().__init__(world.cluster, world.injector, world.training, world.history.setup.seed)
        self._world = world
        self._limits = ResourceLimits()

    def fail(self, violated_property: str, message: str) -> NoReturn:
        kernel.fail(violated_property, message)

    def is_healthy(self, server: Server) -> bool:
        return self._world.read_health(server) is not None

    def fetch_version(self, version: int) -> Fetch:
        return self._world.fetch_version(version)

    @contextmanager
    def limit_resource(self, server: Server, resource: str) -> Iterator[None]:
        if resource == "processor":
            yield from self._add_busy_process(server.machine)
        else:
            rates = network.download_rates if resource == "link" else self._limits.disk_rates
            rates[server.machine] = self._cluster.shape.model_bytes / self.timing.full_copy_seconds
            yield
            del rates[server.machine]

    def _add_busy_process(self, machine: Machine) -> Iterator[None]:
        """The times apply to an agent that gets its half of one core."""
        slow_machines.append(machine)
        timing, half_core_bytes = self.timing, 2 * self._cluster.shape.model_bytes
        machine.cpu_time_multiplier = min(
            timing.full_copy_seconds / (half_core_bytes * RECEIVE_COST),
            MAX_REBUILD_SHARE * timing.interval_seconds / (half_core_bytes * REBUILD_COST),
        )
        machine.update_idle_seconds(kernel.now_seconds)
        machine.saturation_start_seconds = kernel.now_seconds
        self._limits.contended_machines.append(machine)
        yield
        self._limits.contended_machines.remove(machine)
        machine.update_idle_seconds(kernel.now_seconds)
        machine.cpu_time_multiplier, machine.saturation_start_seconds = 0.0, inf


def draw_shape(seed: int) -> ClusterShape:
    generator = random.Random(f"convergence-shape-{seed}")
    return ClusterShape(
        origin_count=generator.choice([3, 3, 3, 5]),
        host_count=generator.choice([1, 2, 3]),
        gateway_count=0,
        max_resident_versions=generator.choice([2, 3, 3, 4]),
        model_bytes=generator.choice([2200, 4400]) * KIB,
        host_core_count=1,
    )


def draw_archive_shape(seed: int) -> ClusterShape:
    """Even seeds publish dense updates."""
    shape, interval_count = draw_shape(seed), random.Random(f"pin-{seed}").choice([1, 2, 4, 10])
    return replace(
        shape,
        max_pin_seconds=interval_count * ARCHIVE_INTERVAL_SECONDS,
        archive_limit_bytes=compute_archive_limit(shape.model_bytes, seed % 2 == 0, interval_count),
    )


def recover_origin(world: World) -> None:
    choose = world.generator.choice
    SimulatedCampaign(world).run_origin_recovery(
        choose(["link", "disk"]), choose(["intact", "empty"])
    )


def recover_host(world: World) -> None:
    disk = world.generator.choice(["intact", "empty", "empty"])
    SimulatedCampaign(world).run_host_recovery("link", disk)


def draw_relay_shape(seed: int) -> ClusterShape:
    """With odd seeds, most hosts have no link to the origins."""
    return replace(draw_shape(seed), host_count=18 if seed % 2 else 4, model_bytes=4400 * KIB)


def recover_host_behind_relays(world: World) -> None:
    """As with a large model, a version has many chunks, and relays keep about 18 updates."""
    planning.SPARSE_CHUNK_SIZE, deltas.MIN_CACHE_BYTES = MIN_CHUNK_SIZE, 0
    recover_host(world)


def recover_busy_host(world: World) -> None:
    disk = world.generator.choice(["intact", "empty"])
    SimulatedCampaign(world).run_host_recovery("processor", disk)


def publish_at_documented_limit(world: World) -> None:
    world.cluster.extra_files = write_constant_file(ROOT_DIRECTORY / "extra-files")
    is_dense = world.history.setup.seed % 2 == 0
    SimulatedCampaign(world).run_at_archive_limit(
        is_dense, 24 if is_dense else 110, ARCHIVE_INTERVAL_SECONDS
    )


def publish_after_damaged_payload(world: World) -> None:
    """In half of the runs, no host reads the damaged version."""
    absent_agents = world.generator.choice([[], world.cluster.agents])
    with world.injector.kill(*absent_agents):
        SimulatedCampaign(world).run_damaged_payload(world.history.setup.seed % 2 == 1)
    world.wait_until_admitted(world.training.head_version)


def publish_after_power_cut(world: World) -> None:
    """The publisher's idle upload links are half-open, and no keepalive is due yet."""
    origins = world.cluster.origins
    with world.injector.cut_power(*(origin.machine for origin in origins)):
        kernel.sleep(0.1)
    stored_packs = set().union(*map(list_packs, origins))
    with ThreadPoolExecutor(1) as executor:  # The commit also waits for the hosts' leases.
        executor.submit(world.training.attempt_publish, False, PUBLISH_TIMEOUT_SECONDS)
        kernel.sleep(3.0)
        if not all(list_packs(origin) - stored_packs for origin in origins):
            kernel.fail("liveness", "an origin has not stored the upload 3 s after a power cut")


CONVERGENCE_SCENARIOS = {
    name: Scenario(run, get_shape, ACTIVATION_TIMEOUT_SECONDS)
    for name, run, get_shape in (
        ("origin_recovery", recover_origin, draw_shape),
        ("host_recovery", recover_host, draw_shape),
        ("relayed_host_recovery", recover_host_behind_relays, draw_relay_shape),
        ("busy_host_recovery", recover_busy_host, draw_shape),
        ("documented_archive_limit", publish_at_documented_limit, draw_archive_shape),
        ("half_open_upload_link", publish_after_power_cut, draw_shape),
        ("damaged_payload", publish_after_damaged_payload, draw_shape),
    )
}
