"""The cluster run that calibration has not seen, and the projections to large models."""

from concurrent.futures import Executor

import msgspec
from msgspec.structs import replace
from weightcast.agent.worker_delay import MIN_WAIT_WEIGHT

from benchmarks.projection.machine import GB
from benchmarks.projection.scenario import Costs, Faults, MachineSpec, Result, Scenario
from benchmarks.projection.simulation import simulate_update
from weightcast.config import KIB, MIB
from weightcast.format.manifest import MAX_CHUNK_SIZE, FileSpec
from weightcast.publisher.planning import plan_dense_upload

SPARSE_DELTA_RATIO = 0.0067  # Measured: 1.8 MB when 1% of the words of 256 MiB change.
SHORT_CHUNK_COUNT = 64
LONG_CHUNK_COUNT = 1024
SMALL_HOST_COUNT = 48


class Projection(msgspec.Struct, frozen=True):
    """The three simulated times are the inputs of the two estimates."""

    host_count: int
    size_gb: float
    link_gbit: float
    origin_disk_gb_per_second: float
    is_sparse: bool
    small_short_seconds: float
    small_long_seconds: float
    full_fleet: Result  # SHORT_CHUNK_COUNT chunks on every host.
    projected_seconds: float  # The full fleet's time, plus the steady rate for the other chunks.
    coarse_chunk_seconds: float  # The full fleet's time, if its few chunks were the whole model.


def predict_cluster(costs: Costs, executor: Executor, host_count: int) -> dict[str, Result]:
    """Simulate one-core virtual machines, whose tunnels and not whose links limit the rate."""
    server = MachineSpec(core_count=8)
    dense = Scenario(
        host_count,
        chunk_size=512 * KIB,
        host=MachineSpec(core_count=1),
        origin=server,
        learner=server,
        round_trip_seconds=0.0025,
        speed_sigma=0.15,
        wait_weight=MIN_WAIT_WEIGHT,
        costs=costs,
    )
    sparse = replace(dense, chunk_size=4 * MIB, delta_ratio=SPARSE_DELTA_RATIO)
    scenarios = {
        "dense": dense,
        "dense, 5% killed": replace(dense, faults=Faults(killed_share=0.05)),
        "sparse": sparse,
        "sparse, 5% killed": replace(sparse, faults=Faults(killed_share=0.05)),
    }
    return dict(zip(scenarios, executor.map(simulate_update, scenarios.values()), strict=True))


def project_updates(costs: Costs, executor: Executor) -> list[Projection]:
    """Simulate each target on the full fleet with few chunks, and on a few hosts with many."""
    targets = [
        _create_target(costs, host_count, size_gb, link_gbit, disk_gb_per_second, is_sparse)
        for host_count, size_gb in ((10_000, 1000), (2000, 140))
        for link_gbit, disk_gb_per_second, is_sparse in ((50, 7, False), (10, 1, True))
    ]
    futures = [
        [
            executor.submit(
                simulate_update,
                replace(target, host_count=host_count, size_bytes=chunk_count * target.chunk_size),
            )
            for host_count, chunk_count in (
                (target.host_count, SHORT_CHUNK_COUNT),
                (SMALL_HOST_COUNT, SHORT_CHUNK_COUNT),
                (SMALL_HOST_COUNT, LONG_CHUNK_COUNT),
            )
        ]
        for target in targets
    ]
    return [
        _extrapolate_update(target, *(future.result() for future in target_futures))
        for target, target_futures in zip(targets, futures, strict=True)
    ]


def _create_target(
    costs: Costs,
    host_count: int,
    size_gb: float,
    link_gbit: float,
    disk_gb_per_second: float,
    is_sparse: bool,
) -> Scenario:
    size_bytes = int(size_gb * GB)
    dense_chunk_size = plan_dense_upload((FileSpec("model", size_bytes),)).chunk_size
    return Scenario(
        host_count,
        size_bytes,
        chunk_size=MAX_CHUNK_SIZE if is_sparse else dense_chunk_size,
        delta_ratio=SPARSE_DELTA_RATIO if is_sparse else None,
        host=MachineSpec(8, link_gbit),
        origin=MachineSpec(8, link_gbit),
        learner=MachineSpec(8, link_gbit),
        origin_disk_gb_per_second=disk_gb_per_second,
        speed_sigma=0.03,
        costs=costs,
    )


def _extrapolate_update(
    target: Scenario, full_fleet: Result, small_short: Result, small_long: Result
) -> Projection:
    added_seconds = small_long.slowest_seconds - small_short.slowest_seconds
    chunk_seconds = added_seconds / (LONG_CHUNK_COUNT - SHORT_CHUNK_COUNT)
    remaining_seconds = (target.chunk_count - SHORT_CHUNK_COUNT) * chunk_seconds
    return Projection(
        target.host_count,
        target.size_bytes / GB,
        target.host.link_gbit,
        target.origin_disk_gb_per_second,
        target.delta_ratio is not None,
        small_short.slowest_seconds,
        small_long.slowest_seconds,
        full_fleet,
        full_fleet.slowest_seconds + remaining_seconds,
        full_fleet.slowest_seconds * target.chunk_count / SHORT_CHUNK_COUNT,
    )
