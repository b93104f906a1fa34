"""P4, P7 and P8. Which nodes were healthy comes from the fault schedule alone."""

import math
from bisect import bisect_left
from collections.abc import Iterator
from itertools import accumulate
from statistics import median

from tests.faults.check_log import ObservedLog, VersionObservations, Violation
from tests.faults.check_outputs import ABORT_CODES, EXPIRY_MARGIN_SECONDS
from tests.faults.history import Completion, History, Session, SessionDeletion, TokenCount
from tests.faults.timeline import FaultTimeline, find_longest_gap, overlaps

ACTIVATION_LIMIT_SECONDS = 30.0
MIN_THROUGHPUT_RATIO = 0.85
THROUGHPUT_WINDOW_SECONDS = 1.0
MIN_STEADY_WINDOW_COUNT = 10


def check_activation(
    history: History,
    log: ObservedLog,
    workers: dict[str, VersionObservations],
    timeline: FaultTimeline,
) -> Iterator[Violation]:
    """P4: no worker is connected for 30 s after a publication without serving it."""
    history_end = max((c.start for c in history.get_records(Completion)), default=-math.inf)
    for worker, observations in workers.items():
        impairments = timeline.get_worker_faults(worker) + timeline.quorum_outages
        for version in sorted(log.entries):
            published_time = log.published.find_first_time(version)
            served_time = min(observations.find_first_time(version), history_end)
            if served_time - published_time <= ACTIVATION_LIMIT_SECONDS:
                continue
            delay_seconds = find_longest_gap(impairments, published_time, served_time)
            if delay_seconds > ACTIVATION_LIMIT_SECONDS:
                message = (
                    f"{worker} was healthy for {delay_seconds:.1f} s after {published_time=:.3f} "
                    f"without serving {version=}"
                )
                yield Violation("P4", message)
                break


def measure_activation_times(
    log: ObservedLog, workers: dict[str, VersionObservations], timeline: FaultTimeline
) -> dict[int, tuple[float, float]]:
    """Return each version's publish call time and when the slowest healthy worker served it."""
    spans = {}
    for publish in log.publishes:
        if publish.version is None or publish.version == 1:
            continue
        served_times = [
            served_time
            for worker, observations in workers.items()
            if (served_time := observations.find_first_time(publish.version)) < math.inf
            and not overlaps(timeline.get_worker_faults(worker), publish.start, served_time)
        ]
        if served_times and max(served_times) > publish.start:
            spans.setdefault(publish.version, (publish.start, max(served_times)))
    return spans


def measure_throughput_ratio(
    history: History, update_spans: list[tuple[float, float]], timeline: FaultTimeline
) -> float | None:
    """Return the worst fault-free window during an update over the median steady window."""
    samples = history.get_records(TokenCount)
    ends = [sample.end for sample in samples]
    totals = [0, *accumulate(sample.count for sample in samples)]
    steady_rates, update_rates = [], []
    for first_index, sample in enumerate(samples):
        last_index = bisect_left(ends, sample.start + THROUGHPUT_WINDOW_SECONDS)
        if last_index == len(samples):
            break
        start, end = sample.start, ends[last_index]
        if not overlaps(timeline.all_intervals, start, end):
            rate = (totals[last_index + 1] - totals[first_index]) / (end - start)
            (update_rates if overlaps(update_spans, start, end) else steady_rates).append(rate)
    if len(steady_rates) < MIN_STEADY_WINDOW_COUNT or not update_rates or not median(steady_rates):
        return None
    return min(update_rates) / median(steady_rates)


def check_throughput(throughput_ratio: float | None) -> Iterator[Violation]:
    if throughput_ratio is None:
        yield Violation("P7", "the history lacks fault-free windows with and without an update")
    elif throughput_ratio < MIN_THROUGHPUT_RATIO:
        yield Violation("P7", f"throughput fell to {throughput_ratio:.1%} of steady state")


def check_completion(history: History, timeline: FaultTimeline) -> Iterator[Violation]:
    """P8: a gateway aborts only past max_pin_seconds, or when the fleet may have had no slot."""
    setup = history.setup
    completions = [c for c in history.get_records(Completion) if c.address in setup.gateways]
    sessions = {session.session_id: session for session in history.get_records(Session)}
    deletions = history.get_records(SessionDeletion)
    deletion_starts = {deletion.session_id: deletion.start for deletion in reversed(deletions)}
    deletion_ends = {d.session_id: d.end for d in deletions if d.is_acknowledged}
    pins = [(c.version, c.start, c.end) for c in completions if c.labels]
    pins += [
        (s.version, s.start, deletion_ends.get(s.session_id, s.end + setup.max_pin_seconds))
        for s in sessions.values()
    ]
    for completion in completions:
        if completion.error_code not in ABORT_CODES or completion.is_resume_altered:
            continue
        if completion.session_id is not None and (
            completion.session_id not in sessions
            or deletion_starts.get(completion.session_id, math.inf) < completion.end
        ):
            continue
        start, end = completion.start, completion.end
        pin_seconds = end - (completion.pin_start or start)
        impairments = timeline.quorum_outages + timeline.get_process_faults(completion.address)
        if pin_seconds > setup.max_pin_seconds - EXPIRY_MARGIN_SECONDS or overlaps(
            impairments, start, end
        ):
            continue
        version_count = len({version for version, first, last in pins if first <= end <= last})
        slot_count = timeline.count_healthy_hosts(start, end) * (setup.max_resident_versions - 2)
        if max(version_count, 1) <= slot_count:
            message = f"aborted although {version_count} pinned versions fit {slot_count} slots"
            yield Violation("P8", message, (completion,))
