"""With a majority of origins, publishes, log reads and fetches succeed, and workers admit."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator

from tests.faults.check_log import MAX_VERSION_LAG, ObservedLog, VersionObservations, Violation
from tests.faults.check_outputs import EXPIRY_MARGIN_SECONDS, REFUSAL_CODES
from tests.faults.convergence import PACK_OVERHEAD_BYTES
from tests.faults.history import (
    LEARNER_DIED,
    LEARNER_HUNG,
    ROLLBACK_PUBLISHER,
    Completion,
    Fault,
    Fetch,
    History,
    LogRead,
    Publish,
    Revocation,
    TagRead,
)
from tests.faults.timeline import FaultTimeline, Interval, find_longest_gap, overlaps

# For the harness's models. After a fault, a publish may also wait for one lease.
MAX_PUBLISH_SECONDS = 15.0
MAX_RETRY_DELAY_SECONDS = 3.0
TIMEOUT_ERRORS = {"OperationTimeoutError", "PublishOutcomeUnknownError"}
EVALUATION_PROTECTION_SECONDS = 30.0
MAX_BASE_SIZE_RATIO = 3  # The bases of the oldest protected version, until its compaction.
# A server that reloads in place admits nothing from the start of a drain until it has failed and
# loaded the previous version again. Three versions in a row take the mock server about 4 s.
MAX_RELOAD_ATTEMPT_SECONDS = 10.0
MAX_RELOAD_RETRY_SHARE = 0.2  # A retry waits ten times the previous attempt's duration.


def check_availability(
    history: History, log: ObservedLog, timeline: FaultTimeline
) -> Iterator[Violation]:
    for fetch in history.get_records(Fetch):
        if (
            fetch.weights_sha256 is None
            and not log.is_lost(fetch.version, fetch.end)
            and log.published.find_first_time(fetch.version) <= fetch.start
            and fetch.end < log.find_protection_end(fetch.version, history.setup.max_pin_seconds)
            and not overlaps(timeline.quorum_outages, fetch.start, fetch.end)
        ):
            message = f"version {fetch.version} is unavailable while a request may pin it"
            yield Violation("P2", message, (fetch,))
    for read in history.get_records(LogRead):
        if read.entries is None and not overlaps(timeline.quorum_outages, read.start, read.end):
            yield Violation("availability", "a log read failed with a majority of origins", (read,))
    yield from _check_publishes(history, log, timeline)


def check_previous_version(
    history: History,
    log: ObservedLog,
    workers: dict[str, VersionObservations],
    timeline: FaultTimeline,
) -> Iterator[Violation]:
    """While newer versions cannot load, a healthy worker serves its own as long as P5 allows."""
    admission_times: dict[str, list[float]] = {worker: [-math.inf] for worker in workers}
    for completion in sorted(history.get_records(Completion), key=lambda c: c.start):
        if completion.address in workers and completion.labels:
            admission_times[completion.address].append(completion.start)
    # By worker and version, then by the last admission's time: how long refusals followed it.
    reload_pauses: dict[tuple[str, int], dict[float, float]] = defaultdict(dict)
    for refusal in history.get_records(Completion):
        if refusal.error_code not in REFUSAL_CODES or not refusal.is_new_work:
            continue
        head_version = log.begun.find_highest_before(refusal.end)[0]
        if not log.is_unloadable(head_version):
            continue
        version = max(v for v in range(head_version) if not log.is_unloadable(v))
        for worker in [refusal.address] if refusal.address in workers else workers:
            served_time = workers[worker].find_first_time(version)
            impairments = timeline.get_worker_faults(worker) + timeline.quorum_outages
            impairments += timeline.get_process_faults(refusal.address)
            if (
                head_version - version > MAX_VERSION_LAG
                or served_time >= refusal.start
                or overlaps(impairments, served_time, refusal.end)
            ):
                continue
            if history.setup.engine == "reload":
                times, pauses = admission_times[worker], reload_pauses[worker, version]
                pause_start = times[bisect_left(times, refusal.start) - 1]
                pauses[pause_start] = refusal.start - pause_start
                budget_seconds = MAX_RELOAD_ATTEMPT_SECONDS * (head_version - version)
                budget_seconds += MAX_RELOAD_RETRY_SHARE * (refusal.start - min(pauses))
                if (
                    pauses[pause_start] < MAX_RELOAD_ATTEMPT_SECONDS
                    and sum(pauses.values()) < budget_seconds
                ):
                    continue
            message = f"refused although {worker} had {version=}, with {head_version=}"
            yield Violation("availability", message, (refusal,))
            break


def _check_publishes(
    history: History, log: ObservedLog, timeline: FaultTimeline
) -> Iterator[Violation]:
    """A publisher's consecutive timeouts count as one call, or short timeouts would hide a hang."""
    timeout_spans: dict[tuple[str, int], Interval] = {}  # By publisher and rank.
    for publish in sorted(log.publishes, key=lambda publish: publish.start):
        caller = (publish.publisher, publish.rank)
        start, previous_end = timeout_spans.pop(caller, (-math.inf, -math.inf))
        if publish.start > previous_end + MAX_RETRY_DELAY_SECONDS:
            start = publish.start
        if publish.error in TIMEOUT_ERRORS:
            timeout_spans[caller] = (start, publish.end)
            if not _is_timeout_justified(start, publish.end, history, timeline):
                message = f"no fault explains that publishes timed out since {start=:.3f}"
                yield Violation("availability", message, (publish,))
        elif publish.error and not _is_failure_justified(publish, history, log, timeline):
            message = f"no fault explains a publish that failed with {publish.error}"
            yield Violation("availability", message, (publish,))


def _is_timeout_justified(
    start: float, end: float, history: History, timeline: FaultTimeline
) -> bool:
    lease_seconds = history.setup.lease_seconds
    may_wait_for_lease = overlaps(timeline.all_intervals, start - lease_seconds, end)
    limit_seconds = MAX_PUBLISH_SECONDS + (lease_seconds if may_wait_for_lease else 0.0)
    impairments = timeline.quorum_outages + timeline.learner_faults
    return find_longest_gap(impairments, start, end) < limit_seconds


def _is_failure_justified(
    publish: Publish, history: History, log: ObservedLog, timeline: FaultTimeline
) -> bool:
    if publish.error in (LEARNER_DIED, LEARNER_HUNG):  # `check_log` reports the second.
        return True
    if publish.error == "PublisherFencedError":
        return any(
            p.publisher not in (publish.publisher, ROLLBACK_PUBLISHER) and p.start < publish.end
            for p in log.publishes
        ) or any(
            p.publisher == publish.publisher and p.start < fault.end
            for fault in history.get_records(Fault)
            if fault.kind == "takeover_of_running_cluster" and fault.start < publish.end
            for p in log.publishes
        )
    if publish.error == "ConfigurationError" and any(
        p.publisher == publish.publisher and p.start < restore.time < publish.end
        for restore in log.restores
        for p in log.publishes
    ):
        return True  # A restore ends every Publisher.
    if publish.error == "AuthenticationError":  # No fault changes a secret or a certificate.
        return False
    if publish.error == "RankFailedError":
        return any(start < publish.end for start, _ in timeline.learner_faults)
    recent_start = publish.start - MAX_PUBLISH_SECONDS
    has_outage = overlaps(timeline.quorum_outages, recent_start, publish.end)
    if publish.error == "InsufficientSpaceError":
        has_full_disk = overlaps(timeline.full_origin_disks, recent_start, publish.end)
        return (has_outage and has_full_disk) or _may_fill_archive(publish, history, log, timeline)
    has_cause = (
        has_outage
        or overlaps(timeline.learner_faults, recent_start, publish.end)
        or _may_refuse_rollback(publish, history, log)
        or _may_refuse_base(publish, history)
    )
    return has_cause and _is_timeout_justified(publish.start, publish.end, history, timeline)


def _may_fill_archive(
    publish: Publish, history: History, log: ObservedLog, timeline: FaultTimeline
) -> bool:
    """Return whether the protected versions and the upload, all in full, exceed the limit."""
    if (limit_bytes := history.setup.archive_limit_bytes) is None:
        return False
    logs = {item: log if item is history else ObservedLog(item) for item in history.models.values()}
    return limit_bytes < sum(
        _count_required_bytes(publish, *item, timeline) for item in logs.items()
    )


def _count_required_bytes(
    publish: Publish, history: History, log: ObservedLog, timeline: FaultTimeline
) -> int:
    setup = history.setup
    expiry_time = publish.start - setup.max_pin_seconds - EXPIRY_MARGIN_SECONDS
    for first, last in sorted(timeline.quorum_outages, key=lambda outage: -outage[1]):
        if first < publish.start and expiry_time < last:  # Versions do not age on stopped origins.
            expiry_time -= min(last, publish.start) - first
    first_version = max(log.published.find_highest_before(expiry_time)[0] - MAX_VERSION_LAG, 1)
    protected_count = log.begun.find_highest_before(publish.end)[0] - first_version + 1
    evaluated_versions = {
        completion.weight_version
        for completion in history.get_records(Completion)
        if completion.start < publish.end
        and publish.start < completion.end + EVALUATION_PROTECTION_SECONDS + EXPIRY_MARGIN_SECONDS
    }
    evaluated_versions |= {
        attempt.content.base_version
        for adapter in history.models.values()
        for attempt in (adapter.get_records(Publish) if adapter.base is history else ())
        if attempt.start <= publish.end
    }
    tag_reads = [read for read in history.get_records(TagRead) if read.start < publish.end]
    evaluated_versions.update(*(read.tags.values() for read in tag_reads[-1:]))
    evaluated_versions.intersection_update(range(first_version))
    pack_count = protected_count + (MAX_BASE_SIZE_RATIO + 1) * (len(evaluated_versions) + 1)
    return pack_count * (setup.model_bytes + PACK_OVERHEAD_BYTES)


def _may_refuse_base(publish: Publish, history: History) -> bool:
    if history.base is None or publish.error != "VersionUnavailableError":
        return False
    return any(
        revocation.version == publish.content.base_version and revocation.start < publish.end
        for revocation in history.base.get_records(Revocation)
    )


def _may_refuse_rollback(publish: Publish, history: History, log: ObservedLog) -> bool:
    """Return whether a version with the rollback's content may have been revoked or dropped."""
    if (publish.publisher, publish.error) != (ROLLBACK_PUBLISHER, "VersionUnavailableError"):
        return False
    revoked = {r.version for r in history.get_records(Revocation) if r.start < publish.end}
    return any(
        version in revoked
        or log.find_protection_end(version, history.setup.max_pin_seconds) < publish.end
        for version in log.entries
        if log.get_content(version) == publish.content
    )
