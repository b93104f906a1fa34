"""P4, P7 and P8. Which nodes were healthy comes from the fault schedule alone."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import accumulate, dropwhile, filterfalse
from statistics import median, quantiles
from typing import NamedTuple

from tests.faults.check_log import MAX_VERSION_LAG, ObservedLog, VersionObservations, Violation
from tests.faults.check_outputs import ABORT_CODES, EXPIRY_MARGIN_SECONDS
from tests.faults.history import (
    Completion,
    History,
    LostSession,
    Session,
    SessionDeletion,
    TokenCount,
)
from tests.faults.timeline import (
    FaultTimeline,
    Interval,
    find_longest_gap,
    merge_intervals,
    overlaps,
)
from weightcast.devtools.bench.probes import PROBE_PROMPT

ACTIVATION_LIMIT_SECONDS = 30.0
MIN_THROUGHPUT_RATIO = 0.85
THROUGHPUT_WINDOW_SECONDS = 1.0
MIN_STEADY_WINDOW_COUNT = 10
# An abort is decided before its client receives it, from heartbeats that are up to 0.5 s old, and
# a gateway reuses that decision for 1 s.
PLANNING_DELAY_SECONDS = 1.0
COMMIT_NOTICE_SECONDS = 1.0  # From a publication until a healthy worker knows of it.
SESSION_NOTICE_SECONDS = 1.0  # From the start of a session's creation until the planner has it.
MIN_PINS_PER_KEEPER = 32  # A version gets a second keeper above this number.
NO_HOLDER_CODES = {"version_unavailable", "worker_lost"}

Pin = tuple[range, float, float]  # The versions that it may be on, its start and its end.


class Throughput(NamedTuple):
    """Ratios are relative to `steady_tokens_per_second`, the median window without an update."""

    steady_tokens_per_second: float
    steady_p5_ratio: float  # The fifth percentile of those windows, which shows the noise.
    update_ratios: dict[int, float]  # The worst window during each version's update.


def check_activation(
    history: History,
    log: ObservedLog,
    workers: dict[str, VersionObservations],
    timeline: FaultTimeline,
) -> Iterator[Violation]:
    """P4: no worker is connected for 30 s in total after a publication without serving it.

    An engine that holds one version may keep an old one for as long as requests run on it. While a
    worker admits nothing, its version is unknown, so a request on any old version excuses it.
    """
    history_end = max((c.start for c in history.get_records(Completion)), default=-math.inf)
    pins = []
    if history.setup.is_in_place:
        yield from _check_new_work(history, log, timeline)
    if history.setup.is_in_place and len(workers) > 1:
        pins = _list_request_pins(
            history, log, lambda c: _is_late_request(c, history, log, timeline)
        )
        pins += _list_session_renewals(history, log, timeline)
    keeping_spans = merge_intervals(
        (max(start, superseded_time), end)
        for versions, start, end in pins
        if (superseded_time := log.begun.find_first_time(versions.start + 1)) < end
    )
    if pins:
        yield from _check_keeper_count(pins, log, workers, timeline, history_end)
        yield from _check_kept_versions(history, pins, log, timeline)
    for worker, observations in workers.items():
        restarts = timeline.list_worker_restarts(worker) + keeping_spans
        impairments = timeline.get_worker_faults(worker) + timeline.quorum_outages
        for version in sorted(filterfalse(log.is_unloadable, log.entries)):
            published_time = log.published.find_first_time(version)
            served_time = min(observations.find_first_time(version), history_end)
            if served_time - published_time <= ACTIVATION_LIMIT_SECONDS:
                continue
            delay_seconds = find_longest_gap(restarts, published_time, served_time, impairments)
            if delay_seconds > ACTIVATION_LIMIT_SECONDS:
                message = (
                    f"{worker} was healthy for {delay_seconds:.1f} s after {published_time=:.3f} "
                    f"without serving {version=}"
                )
                yield Violation("P4", message)
                break


def _check_new_work(
    history: History, log: ObservedLog, timeline: FaultTimeline
) -> Iterator[Violation]:
    """Whatever workers keep, no new request gets an older version 30 s after a publication."""
    loadable_versions = sorted(filterfalse(log.is_unloadable, log.entries))
    for completion in history.get_records(Completion):
        if not (completion.version and completion.is_new_work):
            continue
        if not (version := next((v for v in loadable_versions if v > completion.version), None)):
            continue
        impairments = timeline.all_intervals  # A gateway's client does not learn of the worker.
        if _is_direct_admission(completion, history):
            impairments = timeline.get_worker_faults(completion.address) + timeline.quorum_outages
        published_time = log.published.find_first_time(version)
        delay_seconds = find_longest_gap(impairments, published_time, completion.start)
        if delay_seconds > ACTIVATION_LIMIT_SECONDS + COMMIT_NOTICE_SECONDS:
            message = f"a new request got an older version {delay_seconds:.1f} s after {version=}"
            yield Violation("P4", message, (completion,))


def _is_direct_admission(completion: Completion, history: History) -> bool:
    return completion.is_new_work and completion.address in history.setup.worker_hosts


def _is_late_request(
    completion: Completion, history: History, log: ObservedLog, timeline: FaultTimeline
) -> bool:
    """Return whether a worker admitted a direct request when it had to know of a newer version."""
    if not (completion.version and _is_direct_admission(completion, history)):
        return False
    impairments = timeline.get_worker_faults(completion.address) + timeline.quorum_outages
    superseded_time = log.published.find_first_time(completion.version + 1)
    return find_longest_gap(impairments, superseded_time, completion.start) > COMMIT_NOTICE_SECONDS


def _check_kept_versions(
    history: History, pins: list[Pin], log: ObservedLog, timeline: FaultTimeline
) -> Iterator[Violation]:
    """While a worker admits requests on an old version, only pins on that version excuse it."""
    admissions: dict[tuple[str, int], list[Completion]] = {}
    for completion in history.get_records(Completion):
        if completion.version and _is_direct_admission(completion, history):
            admissions.setdefault((completion.address, completion.version), []).append(completion)
    loadable_versions = sorted(filterfalse(log.is_unloadable, log.entries))
    pinned_spans = {
        version: merge_intervals(
            (first, last) for versions, first, last in pins if version in versions
        )
        for version in {version for _, version in admissions}
    }
    for (worker, version), completions in admissions.items():
        if not (next_version := next((v for v in loadable_versions if v > version), None)):
            continue
        start = max(log.published.find_first_time(next_version), min(c.end for c in completions))
        last_completion = max(completions, key=lambda completion: completion.start)
        spans = pinned_spans[version] + timeline.get_worker_faults(worker) + timeline.quorum_outages
        delay_seconds = find_longest_gap(spans, start, last_completion.start)
        if delay_seconds > ACTIVATION_LIMIT_SECONDS:
            message = f"{worker} kept the old {version=} for {delay_seconds:.1f} s without a pin"
            yield Violation("P4", message, (last_completion,))


def _check_keeper_count(
    pins: list[Pin],
    log: ObservedLog,
    workers: dict[str, VersionObservations],
    timeline: FaultTimeline,
    history_end: float,
) -> Iterator[Violation]:
    """No more healthy workers miss a version's deadline than the pins need, and never all."""
    for version in sorted(filterfalse(log.is_unloadable, log.entries)):
        start = log.published.find_first_time(version)
        end = start + ACTIVATION_LIMIT_SECONDS
        if end > history_end or overlaps(timeline.quorum_outages, start, end):
            continue
        late_count = sum(
            observations.find_first_time(version) > end
            and not overlaps(timeline.get_worker_faults(worker), start, end)
            for worker, observations in workers.items()
        )
        if not late_count:
            continue
        head_version = log.begun.find_highest_before(end)[0]
        keeper_count = _count_peak_versions(pins, start, end, head_version)
        keeper_count += sum(pin[1] <= start <= pin[2] for pin in pins) // MIN_PINS_PER_KEEPER
        if late_count > min(keeper_count, len(workers) - 1):
            message = f"{late_count} healthy workers missed {version=}, over {keeper_count=}"
            yield Violation("P4", message)


def measure_activation_times(
    log: ObservedLog, workers: dict[str, VersionObservations], timeline: FaultTimeline
) -> dict[int, tuple[float, float]]:
    """Return each version's publish call time and when the slowest healthy worker served it."""
    spans = {}
    for publish in log.publishes:
        if publish.version is None or publish.version == 1 or publish.content.is_unloadable:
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


def measure_throughput(
    history: History, update_spans: dict[int, Interval], timeline: FaultTimeline
) -> Throughput | None:
    """Compare the fault-free windows during each update with those during none."""
    # The load starts before version 1 is served. That time must not lower the steady rate.
    samples = list(dropwhile(lambda sample: not sample.count, history.get_records(TokenCount)))
    ends = [sample.end for sample in samples]
    totals = [0, *accumulate(sample.count for sample in samples)]
    steady_rates: list[float] = []
    update_rates: dict[int, float] = {}
    for first_index, sample in enumerate(samples):
        last_index = bisect_left(ends, sample.start + THROUGHPUT_WINDOW_SECONDS)
        if last_index == len(samples):
            break
        start, end = sample.start, ends[last_index]
        if not overlaps(timeline.all_intervals, start, end):
            rate = (totals[last_index + 1] - totals[first_index]) / (end - start)
            versions = [v for v, span in update_spans.items() if overlaps([span], start, end)]
            for version in versions:
                update_rates[version] = min(rate, update_rates.get(version, math.inf))
            if not versions:
                steady_rates.append(rate)
    if len(steady_rates) < MIN_STEADY_WINDOW_COUNT or not update_rates or not median(steady_rates):
        return None
    steady_rate = median(steady_rates)
    return Throughput(
        steady_rate,
        quantiles(steady_rates, n=20)[0] / steady_rate,
        {version: rate / steady_rate for version, rate in update_rates.items()},
    )


def check_throughput(throughput: Throughput | None) -> Iterator[Violation]:
    if throughput is None:
        yield Violation("P7", "the history lacks fault-free windows with and without an update")
        return
    for version, ratio in throughput.update_ratios.items():
        if ratio < MIN_THROUGHPUT_RATIO:
            yield Violation("P7", f"throughput fell to {ratio:.1%} of steady state at {version=}")


def check_completion(
    history: History, log: ObservedLog, timeline: FaultTimeline
) -> Iterator[Violation]:
    """P8: a gateway aborts only past max_pin_seconds, or when no host could run the version."""
    setup = history.setup
    session_versions = {s.session_id: s.version for s in history.get_records(Session)}
    deletions = reversed(history.get_records(SessionDeletion))
    deletion_starts = {deletion.session_id: deletion.start for deletion in deletions}
    for completion in history.get_records(Completion):
        start, end, session_id = completion.start, completion.end, completion.session_id
        if completion.address not in setup.gateways or completion.error_code not in ABORT_CODES:
            continue
        if completion.error_code == "version_revoked":  # `check_revocations` requires its cause.
            continue
        if session_id and (
            session_id not in session_versions or deletion_starts.get(session_id, math.inf) < end
        ):
            continue
        if end - (completion.pin_start or start) > setup.max_pin_seconds - EXPIRY_MARGIN_SECONDS:
            continue
        impairments = timeline.quorum_outages + timeline.get_process_faults(completion.address)
        if overlaps(impairments, start, end):
            continue
        if completion.error_code not in NO_HOLDER_CODES:
            yield Violation("P8", "no lack of hosts can cause this abort", (completion,))
            continue
        # Versions take turns, so one holder suffices. Two slots leave none for an old version.
        has_old_slot = setup.is_in_place or setup.max_resident_versions > 2
        if has_old_slot and (host_count := timeline.count_healthy_hosts(start, end)):
            yield Violation(
                "P8", f"aborted although {host_count} hosts were healthy", (completion,)
            )
            continue
        version = completion.find_pinned_version(session_versions)
        if setup.is_in_place and (
            evidence := _find_remaining_holder(history, completion, version, timeline)
        ):
            message = f"aborted although {evidence.address} still ran {version=}"
            yield Violation("P8", message, (completion, evidence))


def _find_remaining_holder(
    history: History, abort: Completion, version: int | None, timeline: FaultTimeline
) -> Completion | None:
    """Return a later request that proves that an engine with one version still had `version`."""
    for completion in history.get_records(Completion):
        if (
            completion.start > abort.end + PLANNING_DELAY_SECONDS
            and completion.labels
            and completion.version == version
            and completion.address in history.setup.worker_hosts
            and not overlaps(
                timeline.get_worker_faults(completion.address),
                abort.start - ACTIVATION_LIMIT_SECONDS,  # It may have been loading since a fault.
                completion.end,
            )
        ):
            return completion
    return None


def _list_admissible_versions(log: ObservedLog, start: float, end: float) -> range:
    """A pin whose version no client saw is on one that P5 permits and whose publish had begun."""
    first_version = max(log.published.find_highest_before(start)[0] - MAX_VERSION_LAG, 1)
    return range(first_version, log.begun.find_highest_before(end)[0] + 1)


def _list_session_pins(history: History, log: ObservedLog) -> list[Pin]:
    deletions = reversed(history.get_records(SessionDeletion))
    deletion_ends = {d.session_id: d.end for d in deletions if d.is_acknowledged or d.was_expired}
    lifetime_seconds = history.setup.max_pin_seconds
    pins = []
    for session in history.get_records(Session):
        end = deletion_ends.get(session.session_id, session.end + lifetime_seconds)
        pins.append((range(session.version, session.version + 1), session.start, end))
    for lost in history.get_records(LostSession):
        end = lost.end + lifetime_seconds  # A paused gateway may create the session much later.
        pins.append((_list_admissible_versions(log, lost.start, end), lost.start, end))
    return pins


def _list_session_renewals(
    history: History, log: ObservedLog, timeline: FaultTimeline
) -> list[Pin]:
    """An idle session excuses a keeper only when it is created, and when its planner may change."""
    return [
        (versions, max(start, first), min(end, last))
        for versions, start, end in _list_session_pins(history, log)
        for first, last in [(start, start + SESSION_NOTICE_SECONDS), *timeline.all_intervals]
        if first <= end and start <= last
    ]


def _list_request_pins(
    history: History, log: ObservedLog, is_excluded: Callable[[Completion], bool]
) -> list[Pin]:
    session_versions = {s.session_id: s.version for s in history.get_records(Session)}
    pins = []
    for completion in filterfalse(is_excluded, history.get_records(Completion)):
        start, end = completion.start, completion.end
        if completion.prompt == PROBE_PROMPT:  # It pins nothing while it waits for its version.
            start = end
        is_admissible = completion.error_code != "session_expired"
        if version := completion.find_pinned_version(session_versions if is_admissible else {}):
            pins.append((range(version, version + 1), start, end))
        elif completion.is_new_work and completion.error_code in ABORT_CODES:
            pins.append((_list_admissible_versions(log, start, end), start, end))
    return pins


def _count_peak_versions(pins: list[Pin], start: float, end: float, head_version: int) -> int:
    """Return the most versions besides `head_version` that may have been pinned at one moment."""
    pins = [pin for pin in pins if pin[1] <= end and start <= pin[2]]
    events = [(max(start, first), False, versions) for versions, first, _ in pins]
    events += [(last, True, versions) for versions, _, last in pins]
    pin_counts: Counter[range] = Counter()
    peak_count = 0
    for _, is_end, changed in sorted(events, key=lambda event: event[:2]):
        pin_counts += {changed: -1 if is_end else 1}
        versions: set[int] = set()
        # In this order, the greedy assignment is a largest one.
        for candidates in sorted(pin_counts, key=lambda item: item.stop):
            unused = sorted(set(candidates) - versions - {head_version})
            versions.update(unused[: pin_counts[candidates]])
        peak_count = max(peak_count, len(versions))
    return peak_count
