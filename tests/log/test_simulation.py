"""Seeded simulations. WEIGHTCAST_SIMULATION_SEED_COUNT=2000 makes a long run."""

import os
from collections import Counter

import pytest

from tests.support.log_defects import DEFECTS
from tests.support.log_model_checker import InvariantViolationError
from tests.support.log_simulation import Simulation

SEED_COUNT = int(os.environ.get("WEIGHTCAST_SIMULATION_SEED_COUNT", "15"))
MAX_DETECTION_SEED_COUNT = 100


def run_simulation(seed: int, origin_count: int) -> Counter[str]:
    return Simulation(seed, origin_count, has_stuck_host=seed % 5 == 0).run()


@pytest.mark.timeout(300 + 5 * SEED_COUNT)
@pytest.mark.parametrize("origin_count", [1, 3, 4, 5])
def test_protocol_is_safe_under_faults_and_progresses_after_them(origin_count):
    counts = sum((run_simulation(seed, origin_count) for seed in range(SEED_COUNT)), Counter())
    print(f"{origin_count=} {SEED_COUNT=} {dict(counts)}")
    assert counts["finished"] == SEED_COUNT
    for event in ("version", "read", "admission", "release", "fenced", "unknown", "resolution"):
        assert counts[event] > 0, f"no run exercised {event=}"


def test_seed_determines_the_run():
    first, second = Simulation(7, 3), Simulation(7, 3)
    assert first.run() == second.run()
    assert (first.chosen, first.now_seconds) == (second.chosen, second.now_seconds)


@pytest.mark.parametrize(
    ("defect_name", "violation"),
    [
        ("request_id_is_ignored", "published twice"),
        ("lease_is_renewed_after_request", "no progress"),
        ("host_ignores_head_at_start", "lower version"),
        ("entry_before_content", "before a majority stores"),
        ("accept_ignores_leases", "admits with lag"),
        ("lease_is_shortened_after_reply", "admits with lag"),
        ("unknown_outcome_is_a_failure", "failed"),
        ("head_is_highest_chosen", "a read missed"),
    ],
)
def test_injected_defect_is_detected(defect_name, violation, monkeypatch):
    DEFECTS[defect_name].inject(monkeypatch)
    with pytest.raises(InvariantViolationError, match=violation):
        for seed in range(MAX_DETECTION_SEED_COUNT):
            run_simulation(seed, origin_count=3)
