"""A simulation needs its own interpreter, so these tests run `python -m tests.simulation`."""

import os
import re
import subprocess
import sys
from collections import Counter

import msgspec
import pytest

from tests.faults.publishers import REPOSITORY_ROOT
from tests.simulation.defects import SIMULATED_DEFECTS, UNIT_TESTED_DEFECTS
from tests.simulation.results import Result, Run

COMMAND_TIMEOUT_SECONDS = 290
SHARD_COUNT = 6
SCHEDULES = sorted(
    {
        "outpaced_host",
        "outpaced_host_at_short_intervals",
        "replica_campaign",
        "replica_with_restarted_leader",
        "lost_keeper_replica",
        "lost_keeper_with_standby",
        "lost_keeper_with_undo_log",
        "idle_session_on_keeper",
        "keeper_unreachable_from_gateway",
        "shared_keeper_unreachable",
        "storage_fence_and_old_disks",
        "storage_late_removal",
        "unreported_evaluation",
        "direct_evaluation",
        "unreported_direct_evaluation",
        "refused_direct_evaluation",
        "ended_direct_evaluation",
        "storage_direct_evaluation",
        "ended_evaluation",
        "adapter_session",
        "gateway_without_catalog",
        "isolated_models",
        "storage_unreported_evaluation",
        "storage_evaluation_and_takeover",
        "storage_evaluation_and_old_disk",
        *(defect.scenario for defect in SIMULATED_DEFECTS.values()),
    }
)


def run_python(*arguments: str, **variables: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [sys.executable, *arguments],
        cwd=REPOSITORY_ROOT,
        env=os.environ | variables,
        stdout=subprocess.PIPE,
        text=True,
        timeout=COMMAND_TIMEOUT_SECONDS,
    )


def run_simulations(*arguments: str, **variables: str) -> dict[Run, Result]:
    command = "-m", "tests.simulation", "--json", "--core-count=2", *arguments
    results = msgspec.json.Decoder(Result).decode_lines(run_python(*command, **variables).stdout)
    return {result.run: result for result in results}


def get_violations(results: dict[Run, Result]) -> dict[Run, dict[str, str]]:
    return {run: result.violations for run, result in results.items() if result.violations}


@pytest.mark.parametrize(
    ("scenario", "seed", "expected_names"),
    [
        ("short_campaign", 2, []),
        ("short_model_campaign", 1, ["gateway invalid_request"]),
        ("short_storage_campaign", 7, ["storage_write", "fault takeover_of_running_cluster"]),
    ],
)
def test_random_faults_violate_nothing_and_the_seed_determines_the_trace(
    scenario: str, seed: int, expected_names: list[str]
):
    first, second = (
        run_simulations(scenario, f"--seed={seed}", "--seed-count=2", PYTHONHASHSEED=hash_seed)
        for hash_seed in ("1", "2")
    )
    assert get_violations(first) == {}
    trace_hashes = {run: result.trace_hash for run, result in first.items()}
    assert len(set(trace_hashes.values())) == 2
    assert trace_hashes == {run: result.trace_hash for run, result in second.items()}
    counts = sum((Counter(result.counts) for result in first.values()), Counter())
    common_names = ["fault", "version", "eviction", "session", "fetch", "gateway finished"]
    for name in common_names + expected_names:
        assert counts[name] > 0, f"no run exercised {name=}"


def test_each_request_with_a_session_of_another_model_is_refused():
    (result,) = run_simulations("crossed_models").values()
    assert (result.violations, result.counts["gateway invalid_request"]) == ({}, 3)


def test_gateway_serves_the_head_while_its_origin_is_cut_off_from_the_others():
    results = run_simulations("followed_origin_lags", "other_origin_lags")
    assert (len(results), get_violations(results)) == (2, {})


@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
def test_forced_interleavings_violate_nothing(shard_index: int):
    results = run_simulations(*(schedules := SCHEDULES[shard_index::SHARD_COUNT]))
    assert len(results) == len(schedules)
    assert get_violations(results) == {}


@pytest.mark.parametrize(
    ("seed", "scenarios"),
    [
        (0, ["busy_host_recovery", "documented_archive_limit", "damaged_payload"]),
        (1, ["origin_recovery"]),
        (7, ["origin_recovery", "host_recovery", "damaged_payload"]),
        (13, ["host_recovery", "relayed_host_recovery"]),
        (34, ["relayed_host_recovery"]),
        (7100, ["relayed_host_recovery"]),
    ],
)
def test_nodes_converge_while_publishing_continues(seed: int, scenarios: list[str]):
    results = run_simulations(*scenarios, f"--seed={seed}")
    assert len(results) == len(scenarios)
    assert get_violations(results) == {}


def test_busy_host_that_catches_up_keeps_its_throughput():
    (result,) = run_simulations("busy_host_recovery", "--seed=22").values()
    assert result.violations == {}


@pytest.mark.parametrize("seed", [5, 233])
def test_slow_host_catches_up_although_its_relays_evict_the_version(seed: int):
    (result,) = run_simulations("host_recovery", f"--seed={seed}").values()
    assert (result.violations, result.counts.get("rejected_chunk", 0)) == ({}, 0)


@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
def test_simulation_detects_each_injected_defect(shard_index: int):
    defects = list(SIMULATED_DEFECTS.items())[shard_index::SHARD_COUNT]
    runs = {Run(item.scenario, 0, name): item for name, item in defects}
    violations = get_violations(run_simulations(*(f"{run.scenario}:{run.defect}" for run in runs)))
    missed = {
        run.defect: violations.get(run)
        for run, defect in runs.items()
        if defect.violated_property not in violations.get(run, ())
    }
    assert missed == {}


def test_unit_tests_detect_each_injected_defect():
    tests = sorted({f"tests/{defect.test}" for defect in UNIT_TESTED_DEFECTS.values()})
    options = "-p", "tests.simulation.defect_plugin", "-p", "no:cacheprovider", "--tb=no", "-rf"
    output = run_python("-m", "pytest", *options, *tests).stdout
    detected_names = re.findall(r"^FAILED \S+\[(\w+)\]", output, re.MULTILINE)
    assert sorted(detected_names) == sorted(UNIT_TESTED_DEFECTS), output


def test_failure_of_the_simulator_is_reported_with_its_cause():
    (violations,) = get_violations(run_simulations("unknown_scenario")).values()
    assert "KeyError: 'unknown_scenario'" in violations["simulator"]
