"""The figures of one benchmark run, and how they are computed from its measurements."""

import math
import statistics
from bisect import bisect_right
from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from weightcast.devtools.bench.load import Outcome
from weightcast.devtools.bench.throughput import (
    WINDOW_SECONDS,
    compute_window_means,
    find_worst_window,
)
from weightcast.devtools.bench.workload import (
    LONG_TRAJECTORY_FACTOR,
    LoadSpec,
    UpdateKind,
    Workload,
)

RESULT_FORMAT_VERSION = 1
MAX_STEAL_SHARE = 0.02  # A window with more steal time says nothing about P7.


class Distribution(msgspec.Struct, frozen=True):
    minimum: float
    median: float
    p90: float
    p99: float
    maximum: float


def compute_distribution(values: Sequence[float]) -> Distribution:
    ordered = sorted(values) or [math.nan]
    p90, p99 = (ordered[math.ceil(share * len(ordered)) - 1] for share in (0.9, 0.99))
    return Distribution(ordered[0], statistics.median(ordered), p90, p99, ordered[-1])


class WindowConditions(msgspec.Struct, frozen=True):
    """The machine's state in an update's worst window."""

    steal_share: float  # Of the hosts' cores.
    control_share: float  # The control's throughput, over its mean without publishes.
    worst_decided_share: float  # The fleet's worst window among those within MAX_STEAL_SHARE.


class VersionResult(msgspec.Struct, kw_only=True):
    """Durations count from the publish call. JSON shows an infinite one as null."""

    version: int
    kind: UpdateKind
    start_seconds: float  # Since the start of the run.
    blocked_seconds: float
    commit_seconds: float
    activation_seconds: float  # Until the slowest healthy worker's verified reply arrived.
    # The same by the workers' own clocks: it leaves out the reply's way back, and is unverified.
    reported_activation_seconds: float = math.nan
    distribution: Distribution  # Over healthy workers.
    worker_seconds: dict[str, float]  # Infinite for a worker that gave no verified reply.
    upload_copies: float  # The learner's upload divided by the model's size.
    worst_window_share: float | None = None  # As in UpdateSummary. The cold version has no load.
    conditions: WindowConditions | None = None  # Only with a control process.
    cross_zone_copies: float | None = None
    faults: list[str] = []
    recovery_seconds: float | None = None  # From restoring faulty agents until they serve it.
    learner_cpu_seconds: float = math.nan  # Until the commit.


class UpdateSummary(msgspec.Struct, frozen=True, kw_only=True):
    """Over the versions of one kind, with or without faults. Unnamed statistics are medians."""

    kind: UpdateKind
    has_fault: bool
    version_count: int
    median_activation_seconds: float
    maximum_activation_seconds: float
    blocked_seconds: float
    commit_seconds: float
    upload_copies: float
    worst_window_share: float  # The worst 1 s of throughput, over the mean without publishes.


class LoadSummary(msgspec.Struct, frozen=True, kw_only=True):
    completed_count: int
    error_counts: dict[str, int]
    requests_per_minute: float
    long_count: int
    long_completed_count: int
    max_spanned_version_count: int  # The most versions that were current during one output.
    handoff_count: int
    executed_step_count: int
    discarded_step_share: float
    uncounted_worker_count: int  # If not 0, `discarded_step_share` is a lower bound.


class ThroughputSummary(msgspec.Struct, frozen=True, kw_only=True):
    baseline_steps_per_second: float
    baseline_worst_window_share: float  # The noise of the measurement.
    start_seconds: float  # Of the first rate, since the start of the run.
    interval_seconds: float
    steps_per_second: list[float]
    # The others need a control process. The lists have one value for each rate.
    final_baseline_share: float | None = None  # After the last update, over the first baseline.
    baseline_steal_share: float = 0.0  # Beyond MAX_STEAL_SHARE, it inflates every window's share.
    control_shares: list[float] = []
    steal_shares: list[float] = []


class BenchResult(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = RESULT_FORMAT_VERSION
    workload: Workload
    worker_count: int
    excluded_worker_count: int
    link_bound_seconds: float | None  # One uncompressed copy over one link.
    memcpy_seconds: float
    cold_version: VersionResult
    versions: list[VersionResult]
    summaries: list[UpdateSummary]
    throughput: ThroughputSummary
    load: LoadSummary
    audit_report: str
    failures: list[str]  # Empty if every healthy worker activated and every output is verified.


def compute_window_shares(
    throughput: ThroughputSummary, start_times: Sequence[float]
) -> list[float]:
    """For each publish call, return the worst of the windows that end before the next one."""
    shares = np.array(throughput.steps_per_second) / throughput.baseline_steps_per_second
    return [find_worst_window(shares[span]) for span in _list_spans(throughput, start_times)]


def compute_window_conditions(
    throughput: ThroughputSummary, start_times: Sequence[float]
) -> list[WindowConditions]:
    """Describe the windows that `compute_window_shares` selects."""
    series = throughput.steps_per_second, throughput.steal_shares, throughput.control_shares
    conditions = []
    for span in _list_spans(throughput, start_times):
        rates, steal, control = (compute_window_means(np.array(item[span])) for item in series)
        is_decided = np.maximum(steal, throughput.baseline_steal_share) <= MAX_STEAL_SHARE
        decided_rate = min(rates[is_decided], default=math.nan)
        decided_share = float(decided_rate) / throughput.baseline_steps_per_second
        index = rates.argmin()
        conditions.append(
            WindowConditions(float(steal[index]), float(control[index]), decided_share)
        )
    return conditions


def _list_spans(throughput: ThroughputSummary, start_times: Sequence[float]) -> list[slice]:
    width = round(WINDOW_SECONDS / throughput.interval_seconds)
    first_indexes = [
        int((seconds - throughput.start_seconds) / throughput.interval_seconds)
        for seconds in start_times
    ]
    return [
        slice(max(0, first - width + 1), end)
        for first, end in zip(first_indexes, [*first_indexes[1:], None], strict=True)
    ]


def summarize_updates(
    versions: Sequence[VersionResult], window_shares: Sequence[float]
) -> list[UpdateSummary]:
    """`window_shares` has the worst window's share for each of `versions`."""
    groups: dict[tuple[UpdateKind, bool], list[tuple[VersionResult, float]]] = {}
    for version, share in zip(versions, window_shares, strict=True):
        groups.setdefault((version.kind, bool(version.faults)), []).append((version, share))
    return [
        UpdateSummary(
            kind=kind,
            has_fault=has_fault,
            version_count=len(group),
            median_activation_seconds=statistics.median(v.activation_seconds for v, _ in group),
            maximum_activation_seconds=max(v.activation_seconds for v, _ in group),
            blocked_seconds=statistics.median(v.blocked_seconds for v, _ in group),
            commit_seconds=statistics.median(v.commit_seconds for v, _ in group),
            upload_copies=statistics.median(v.upload_copies for v, _ in group),
            worst_window_share=min(share for _, share in group),
        )
        for (kind, has_fault), group in groups.items()
    ]


def summarize_load(
    spec: LoadSpec,
    outcomes: Sequence[Outcome],
    commit_times: Sequence[float],
    *,
    executed_step_count: int,
    handoff_count: int,
    uncounted_worker_count: int,
) -> LoadSummary:
    """`executed_step_count` is what the workers counted, without the probes' steps."""
    completed = [outcome for outcome in outcomes if outcome.error_code is None]
    long = [o for o in outcomes if o.max_tokens >= LONG_TRAJECTORY_FACTOR * spec.median_tokens]
    step_count = max(executed_step_count, sum(outcome.token_count for outcome in outcomes))
    start_times = [outcome.start_seconds for outcome in outcomes] or [0.0]
    spans = (
        1 + bisect_right(commit_times, o.end_seconds) - bisect_right(commit_times, o.start_seconds)
        for o in completed
    )
    return LoadSummary(
        completed_count=len(completed),
        error_counts=dict(Counter(o.error_code for o in outcomes if o.error_code is not None)),
        requests_per_minute=60 * len(outcomes) / max(1.0, max(start_times) - min(start_times)),
        long_count=len(long),
        long_completed_count=sum(outcome.error_code is None for outcome in long),
        max_spanned_version_count=max(spans, default=0),
        handoff_count=handoff_count,
        executed_step_count=step_count,
        discarded_step_share=(step_count - sum(o.token_count for o in completed))
        / max(1, step_count),
        uncounted_worker_count=uncounted_worker_count,
    )
