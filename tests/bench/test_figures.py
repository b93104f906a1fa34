import itertools
import math
import statistics
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from weightcast.devtools.bench.load import Outcome, generate_requests
from weightcast.devtools.bench.results import (
    ThroughputSummary,
    compute_distribution,
    compute_window_conditions,
    summarize_load,
)
from weightcast.devtools.bench.throughput import WorkerHistory, WorkerStatistics, find_worst_window
from weightcast.devtools.bench.workload import LoadSpec

WORKER_CLOCK_SECONDS = 5000.0  # The worker's clock when the driver's reads 0.


def add_reading(history: WorkerHistory, seconds: float, samples: list[tuple[float, int]]) -> None:
    reading = WorkerStatistics(
        boot_seconds=WORKER_CLOCK_SECONDS + seconds,
        step_count=samples[-1][1],
        step_samples=[(WORKER_CLOCK_SECONDS + time, count) for time, count in samples],
    )
    history.add_statistics(reading, seconds - 0.001, seconds + 0.001)


def test_stall_between_samples_is_a_window_without_steps():
    history = WorkerHistory()
    add_reading(history, 0.0, [(0.0, 700)])
    before = [(tick / 10, 700 + 10 * tick) for tick in range(1, 21)]
    after = [(3.5 + tick / 10, 900 + 10 * tick) for tick in range(1, 16)]
    add_reading(history, 5.0, before + after)
    rates = np.diff(history.interpolate_steps(np.arange(0, 5, 0.1))) * 10
    assert rates[:20] == pytest.approx(100)
    assert find_worst_window(rates) == pytest.approx(0, abs=1e-6)
    assert history.step_count == 350


def test_step_count_continues_across_a_worker_restart():
    history = WorkerHistory()
    add_reading(history, 0.0, [(0.0, 0)])
    add_reading(history, 1.0, [(1.0, 100)])
    add_reading(history, 3.0, [(2.1, 10), (3.0, 150)])
    assert history.step_count == 250


def test_slow_round_trip_does_not_replace_the_clock_offset():
    history = WorkerHistory()
    add_reading(history, 0.0, [(0.0, 0)])
    history.add_statistics(WorkerStatistics(WORKER_CLOCK_SECONDS + 1.0), 1.0, 1.8)
    assert history.clock_offset_seconds == pytest.approx(-WORKER_CLOCK_SECONDS)


def test_only_windows_with_steal_time_are_undecided():
    throughput = ThroughputSummary(
        baseline_steps_per_second=100,
        baseline_worst_window_share=1,
        start_seconds=0,
        interval_seconds=0.1,
        steps_per_second=np.repeat([100, 60, 100, 80, 100], 10).tolist(),
        control_shares=np.repeat([1, 0.7, 1, 1, 1], 10).tolist(),
        steal_shares=np.repeat([0, 0.3, 0, 0.01, 0], 10).tolist(),
    )
    (conditions,) = compute_window_conditions(throughput, [0.0])
    assert (conditions.steal_share, conditions.control_share) == pytest.approx((0.3, 0.7))
    assert conditions.worst_decided_share == pytest.approx(0.8)
    (conditions,) = compute_window_conditions(replace(throughput, baseline_steal_share=0.1), [0.0])
    assert math.isnan(conditions.worst_decided_share)


def test_worker_without_a_reply_makes_the_maximum_infinite():
    distribution = compute_distribution([*range(1, 100), math.inf])
    assert (distribution.p90, distribution.p99, distribution.maximum) == (90, 99, math.inf)


def test_steps_of_aborted_and_repeated_work_count_as_discarded():
    outcomes = [
        Outcome(0.0, 9.0, max_tokens=600, token_count=600, version=1, error_code=None),
        Outcome(0.0, 4.0, max_tokens=900, token_count=0, version=None, error_code="pin_timeout"),
        Outcome(1.0, 2.0, max_tokens=200, token_count=200, version=1, error_code=None),
    ]
    summary = summarize_load(
        LoadSpec(concurrency=3),
        outcomes,
        commit_times=[3.0, 6.0, 12.0],
        executed_step_count=1000,
        handoff_count=0,
        uncounted_worker_count=0,
    )
    assert summary.discarded_step_share == pytest.approx(0.2)
    assert (summary.long_completed_count, summary.long_count) == (1, 2)
    assert summary.max_spanned_version_count == 3
    assert summary.error_counts == {"pin_timeout": 1}


def test_requests_have_heavy_tailed_lengths_and_skewed_prompts():
    requests = list(itertools.islice(generate_requests(LoadSpec(concurrency=1), 0), 20_000))
    lengths = [request["max_tokens"] for request in requests]
    assert statistics.median(lengths) == pytest.approx(50, abs=3)
    assert max(lengths) == 1000
    assert sum(length >= 500 for length in lengths) / len(lengths) == pytest.approx(
        0.028, abs=0.005
    )
    busiest = Counter(request["prompt"] for request in requests).most_common(10)
    assert sum(count for _, count in busiest) > 0.4 * len(requests)
