"""Runs the production broadcast on a simulated fleet. A failure prints its scenario and seed."""

import pytest
from msgspec.structs import replace

from benchmarks.projection.events import EventQueue, SharedResource
from benchmarks.projection.scenario import Costs, Faults, MachineSpec, Scenario
from benchmarks.projection.simulation import simulate_update
from weightcast.broadcast.pacing import MAX_PACED_SECONDS
from weightcast.config import KIB, MIB

MACHINE = MachineSpec(core_count=2, link_gbit=1.0)
DENSE = Scenario(
    host_count=40,
    size_bytes=32 * MIB,
    chunk_size=512 * KIB,
    host=MACHINE,
    origin=MACHINE,
    learner=MACHINE,
    round_trip_seconds=0.002,
    speed_sigma=0.2,
    timeout_seconds=30.0,
)
SPARSE = replace(DENSE, size_bytes=256 * MIB, chunk_size=4 * MIB, delta_ratio=0.007)
FAULTS = {
    "slow": Faults(slow_share=0.1),
    "killed": Faults(killed_share=0.2),
    "paused": Faults(paused_share=0.2),
    "mixed": Faults(killed_share=0.1, paused_share=0.1, slow_share=0.1),
    "all seed hosts killed": Faults(killed_share=0.2, are_seed_hosts_first=True),
    "all seed hosts paused": Faults(paused_share=0.2, are_seed_hosts_first=True),
    "origin killed": Faults(killed_origin_count=1),
    "origin paused": Faults(paused_origin_count=1),
}


@pytest.mark.parametrize("scenario", [DENSE, SPARSE], ids=["dense", "sparse"])
def test_every_process_transfers_about_one_copy_without_faults(scenario):
    result = simulate_update(scenario)
    assert result.unfinished_count == 0
    assert 1 <= result.mean_download_copies <= 1.02
    assert 1 <= result.learner_upload_copies <= 1.1
    assert result.max_origin_upload_copies <= 1.25


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("fault_name", FAULTS)
@pytest.mark.parametrize("scenario", [DENSE, SPARSE], ids=["dense", "sparse"])
def test_healthy_hosts_finish_with_bounded_traffic(scenario, fault_name, seed):
    scenario = replace(scenario, faults=FAULTS[fault_name], seed=seed)
    result = simulate_update(scenario)
    context = f"{scenario=} {result=}"
    assert result.unfinished_count == 0, context
    assert result.mean_download_copies <= 1.1, context
    assert result.max_download_copies <= 1.5, context
    assert result.learner_upload_copies <= 2, context
    assert result.max_origin_upload_copies <= 4, context


def test_paced_fleet_finishes_near_the_pacing_limit():
    costs = Costs(network_seconds_per_gb=40.0, worker_loss_ratio=1.0)
    scenario = replace(DENSE, host_count=16, host=MachineSpec(1, 1.0), costs=costs)
    unpaced = simulate_update(replace(scenario, costs=replace(costs, worker_loss_ratio=0.0)))
    paced = simulate_update(scenario)
    assert 2 * unpaced.slowest_seconds < paced.slowest_seconds < MAX_PACED_SECONDS + 3


def test_link_rate_bounds_the_simulated_time():
    bound_seconds = DENSE.size_bytes * 8 / 1e9
    assert bound_seconds < simulate_update(DENSE).slowest_seconds < 2.5 * bound_seconds


def test_seed_reproduces_the_result():
    scenario = replace(DENSE, faults=FAULTS["mixed"])
    result = simulate_update(scenario)
    assert simulate_update(scenario) == result
    assert simulate_update(replace(scenario, seed=2)) != result


def test_jobs_share_a_resource_equally():
    queue, finish_times = EventQueue(), []
    resource = SharedResource(queue, unit_rate=1.0, unit_count=2)
    for work in (1.0, 1.0, 1.0, 3.0):
        resource.add_job(work, lambda: finish_times.append(queue.now_seconds))
    queue.run_events(timeout_seconds=10.0)
    assert finish_times == pytest.approx([2.0, 2.0, 2.0, 4.0])
