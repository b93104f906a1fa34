"""The pacing rule with a simulated clock, and the pacer with real threads."""

import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from tests.support.cluster import wait_until
from weightcast.broadcast import pacer as pacer_module
from weightcast.broadcast.pacer import Pacer
from weightcast.broadcast.state.pacing import (
    BURST_SECONDS,
    DEADLINE_MARGIN_SECONDS,
    MAX_UPDATE_SECONDS,
    MIN_SPARE_SHARE,
    RAMP_SECONDS,
    CostEstimator,
    TokenBucket,
    compute_deadline,
    compute_report_delay,
    compute_required_rate,
    compute_spare_rate,
)
from weightcast.config import MIB


def run_update(costs, spare_rate, start_seconds=60.0):
    """Return the update's duration, and its highest CPU time in a window of 1 s."""
    bucket, now_seconds, steps = TokenBucket(), start_seconds, []
    bucket.set_rate(0.0, spare_rate)  # Idle time earns no more than the burst.
    estimator, cpu_seconds = CostEstimator(len(costs) * MIB), 0.0
    for index, cost_seconds in enumerate(costs):
        remaining_seconds = start_seconds + MAX_UPDATE_SECONDS - now_seconds
        rate = compute_required_rate(
            estimator.estimate_remaining_cost(cpu_seconds, index / len(costs), remaining_seconds),
            remaining_seconds,
        )
        cpu_seconds += cost_seconds
        bucket.set_rate(now_seconds, max(rate, spare_rate))
        now_seconds += cost_seconds
        steps.append((now_seconds, cost_seconds))
        ticket = bucket.add_charge(now_seconds, cost_seconds)
        now_seconds += bucket.compute_delay(now_seconds, ticket)
    peak_seconds = max(
        sum(cost for seconds, cost in steps if end - 1 < seconds <= end) for end, _ in steps
    )
    return steps[-1][0] - start_seconds, peak_seconds


def draw_costs(total_seconds):
    generator = random.Random(1)
    return [generator.uniform(0.001, 0.003) for _ in range(round(total_seconds / 0.002))]


@pytest.mark.parametrize("total_seconds", [0.8, 1.0, 2.0])
def test_update_runs_at_an_even_rate_until_its_deadline(total_seconds):
    duration_seconds, peak_seconds = run_update(draw_costs(total_seconds), MIN_SPARE_SHARE)
    assert -DEADLINE_MARGIN_SECONDS < duration_seconds - MAX_UPDATE_SECONDS < 0.3
    assert peak_seconds < 1.3 * total_seconds / MAX_UPDATE_SECONDS


def test_cost_of_the_first_chunks_is_not_extrapolated():
    """As measured for 256 MiB: the first tenth costs a quarter of the CPU time."""
    duration_seconds, peak_seconds = run_update([0.0068] * 25 + [0.0021] * 231, MIN_SPARE_SHARE)
    assert duration_seconds < MAX_UPDATE_SECONDS
    assert peak_seconds < 0.05


def test_update_that_needs_most_of_a_core_meets_its_deadline():
    assert run_update([0.004] * 3750, MIN_SPARE_SHARE)[0] < MAX_UPDATE_SECONDS + 0.3


@pytest.mark.parametrize("deadline_seconds", [0.1, 0.15, 0.3, 0.5])
def test_update_meets_a_deadline_that_is_near_its_first_report(deadline_seconds):
    estimator, total_seconds = CostEstimator(4 * MIB), deadline_seconds / 2
    now_seconds = cpu_seconds = 0.0
    while now_seconds < deadline_seconds:
        remaining_seconds = deadline_seconds - now_seconds
        cost_seconds = estimator.estimate_remaining_cost(
            cpu_seconds, min(cpu_seconds / total_seconds, 1), remaining_seconds
        )
        rate = max(compute_required_rate(cost_seconds, remaining_seconds), MIN_SPARE_SHARE)
        delay_seconds = min(compute_report_delay(remaining_seconds, 0.2), remaining_seconds)
        cpu_seconds += min(rate, 1) * delay_seconds
        now_seconds += delay_seconds
    assert cpu_seconds > 0.99 * total_seconds


def test_small_update_runs_at_the_spare_rate():
    duration_seconds, peak_seconds = run_update(draw_costs(0.1), MIN_SPARE_SHARE)
    assert duration_seconds == pytest.approx(0.1 / MIN_SPARE_SHARE, rel=0.1)
    assert peak_seconds <= MIN_SPARE_SHARE * (1 + BURST_SECONDS) + 2 * 0.003


@pytest.mark.parametrize(("core_count", "load_share"), [(1, 0.0), (8, 0.5)])
def test_thread_on_a_host_with_idle_cores_never_pauses(core_count, load_share):
    costs = draw_costs(2.0)
    duration_seconds, _ = run_update(costs, compute_spare_rate(core_count, load_share))
    assert duration_seconds == pytest.approx(sum(costs))


@pytest.mark.parametrize("idle_share", [0.0, 0.02, 0.05, 0.15])
def test_agent_yields_to_inference_that_leaves_idle_time_between_its_steps(idle_share):
    rate = (1 - idle_share) / 2  # The kernel's division.
    for _ in range(5):
        rate = compute_spare_rate(1, 1 - idle_share - rate)
    assert rate == MIN_SPARE_SHARE


@pytest.mark.parametrize(
    ("current_version", "commit_times", "expected_seconds"),
    [
        pytest.param(0, {}, 100, id="no version serves"),
        pytest.param(1, {}, 100 + MAX_UPDATE_SECONDS, id="the upload is not committed"),
        pytest.param(1, {2: 95}, 95 + MAX_UPDATE_SECONDS, id="one version behind"),
        pytest.param(1, {3: 95}, 95 + MAX_UPDATE_SECONDS, id="a notice was skipped"),
        pytest.param(1, {2: 85, 3: 99}, 85 + MAX_UPDATE_SECONDS, id="a long interval"),
        pytest.param(1, {2: 95, 3: 99}, 101, id="a short interval"),
        pytest.param(2, {2: 95, 3: 99}, 105, id="the same after an activation"),
        pytest.param(1, {2: 90, 3: 98, 4: 99}, 100, id="at the lag limit"),
        pytest.param(1, {5: 99}, 100, id="beyond the lag limit"),
    ],
)
def test_deadline_follows_from_the_versions_that_are_not_served(
    current_version, commit_times, expected_seconds
):
    assert compute_deadline(100, current_version, commit_times) == expected_seconds


@pytest.fixture
def blocked_pacer(monkeypatch):
    """Each call finds that its thread has used 10 ms, which takes hours at the spare rate."""
    thread_state = threading.local()

    def advance_thread_time():
        thread_state.cpu_seconds = getattr(thread_state, "cpu_seconds", 0.0) + 0.01
        return thread_state.cpu_seconds

    clock = SimpleNamespace(monotonic=time.monotonic, thread_time=advance_thread_time)
    monkeypatch.setattr(pacer_module, "time", clock)
    pacer = Pacer()
    pacer.wait_for_budget()  # It limits nothing yet.
    pacer.set_spare_rate(1e-6, is_saturated=True)
    with ThreadPoolExecutor(2) as threads:
        yield pacer, threads
        pacer.set_spare_rate(math.inf, is_saturated=False)


def test_passed_deadline_resumes_a_paused_thread_only_during_its_update(blocked_pacer):
    pacer, threads = blocked_pacer
    for _ in range(2):
        step = threads.submit(pacer.wait_for_budget)
        wait_until(lambda: pacer.pause_end_seconds == math.inf)
        with pacer.track_update(MIB) as report_progress:
            report_progress(0.5, time.monotonic())
            step.result(timeout=30)
        assert pacer.pause_end_seconds <= time.monotonic()


def test_first_read_of_a_thread_waits_for_its_own_cost(blocked_pacer):
    pacer, threads = blocked_pacer
    pacer_module.time.thread_time = lambda: 0.0
    threads.submit(pacer.wait_for_budget).result(timeout=30)
    threads.submit(pacer.wait_for_budget, MIB)
    wait_until(lambda: pacer.pause_end_seconds == math.inf)


@pytest.mark.parametrize(
    ("is_saturated", "expected_shares"), [(True, [0.2, 0.5, 1, 1]), (False, [1] * 4)]
)
def test_update_starts_slowly_only_on_a_saturated_host(monkeypatch, is_saturated, expected_shares):
    monkeypatch.setattr(pacer_module, "time", SimpleNamespace(monotonic=lambda: now_seconds))
    pacer, now_seconds, shares = Pacer(), 100.0, []
    pacer.set_spare_rate(MIN_SPARE_SHARE, is_saturated=is_saturated)
    with pacer.track_update(MIB) as report_progress:
        for _ in expected_shares:
            report_progress(0.0, 100.0 + MAX_UPDATE_SECONDS)
            shares.append(pacer._bucket.rate / MIN_SPARE_SHARE)
            now_seconds += RAMP_SECONDS / 2
    assert shares == pytest.approx(expected_shares)


def test_load_that_starts_with_an_update_counts_from_its_third_sample():
    pacer, states = Pacer(), []
    pacer.set_spare_rate(4.0, is_saturated=False)
    for _ in range(4):  # Further updates do not prolong it.
        with pacer.track_update(MIB):
            pacer.set_spare_rate(MIN_SPARE_SHARE, is_saturated=True)
            states.append(pacer.is_saturated)
    assert states == [False, False, True, True]


def test_background_step_does_not_delay_a_transfer():
    bucket = TokenBucket()
    bucket.set_rate(0.0, 0.02)
    ticket = bucket.add_charge(0.0, 0.01)
    assert bucket.compute_delay(0.0, ticket) == pytest.approx(0.5)
    assert bucket.compute_delay(0.0, None) == pytest.approx(0.5 + BURST_SECONDS)
    ticket = bucket.add_charge(0.5, 0.01)
    assert bucket.compute_delay(0.5, ticket) == pytest.approx(0.5)
    assert bucket.compute_delay(0.5, None) == pytest.approx(0.5 + BURST_SECONDS)
