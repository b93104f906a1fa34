"""With a majority of origins, publishes, log reads and fetches succeed, and workers admit."""

import math
from bisect import bisect_left
from collections.abc import Iterator

from tests.faults.check_log import MAX_VERSION_LAG, ObservedLog, VersionObservations, Violation
from tests.faults.check_outputs import REFUSAL_CODES
from tests.faults.history import (
    LEARNER_DIED,
    LEARNER_HUNG,
    Completion,
    Fault,
    Fetch,
    History,
    LogRead,
    Publish,
)
from tests.faults.timeline import FaultTimeline, find_longest_gap, overlaps

# A publish may wait for one lease, and then needs this long at most for the harness's models.
MAX_PUBLISH_SECONDS = 15.0
# A server that reloads in place admits nothing from the start of a drain until it has failed and
# loaded the previous version again. Three versions in a row take the mock server about 4 s.
MAX_RELOAD_ATTEMPT_SECONDS = 10.0


def check_availability(
    history: History, log: ObservedLog, timeline: FaultTimeline
) -> Iterator[Violation]:
    for fetch in history.get_records(Fetch):
        if (
            fetch.weights_sha256 is None
            and log.published.find_first_time(fetch.version) <= fetch.start
            and fetch.end < log.find_protection_end(fetch.version, history.setup.max_pin_seconds)
            and not overlaps(timeline.quorum_outages, fetch.start, fetch.end)
        ):
            message = f"version {fetch.version} is unavailable while a request may pin it"
            yield Violation("P2", message, (fetch,))
    for read in history.get_records(LogRead):
        if read.entries is None and not overlaps(timeline.quorum_outages, read.start, read.end):
            yield Violation("availability", "a log read failed with a majority of origins", (read,))
    for publish in log.publishes:
        if publish.error is not None and not _is_failure_justified(publish, history, log, timeline):
            message = f"no fault explains a publish that failed with {publish.error}"
            yield Violation("availability", message, (publish,))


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
            times = admission_times[worker]
            refusal_seconds = refusal.start - times[bisect_left(times, refusal.start) - 1]
            if history.setup.engine == "reload" and refusal_seconds < MAX_RELOAD_ATTEMPT_SECONDS:
                continue
            if (
                head_version - version <= MAX_VERSION_LAG
                and served_time < refusal.start
                and not overlaps(impairments, served_time, refusal.end)
            ):
                message = f"refused although {worker} had {version=}, with {head_version=}"
                yield Violation("availability", message, (refusal,))
                break


def _is_failure_justified(
    publish: Publish, history: History, log: ObservedLog, timeline: FaultTimeline
) -> bool:
    if publish.error in (LEARNER_DIED, LEARNER_HUNG):  # `check_log` reports the second.
        return True
    if publish.error == "PublisherFencedError":
        return any(
            p.publisher != publish.publisher and p.start < publish.end for p in log.publishes
        )
    if publish.error == "RankFailedError":
        return any(start < publish.end for start, _ in timeline.learner_faults)
    if publish.error == "InsufficientSpaceError":
        return history.setup.archive_limit_bytes is not None or any(
            fault.kind.startswith("full_disk") and fault.start < publish.end
            for fault in history.get_records(Fault)
        )
    impairments = timeline.quorum_outages + timeline.learner_faults
    unimpaired_seconds = find_longest_gap(impairments, publish.start, publish.end)
    return unimpaired_seconds < history.setup.lease_seconds + MAX_PUBLISH_SECONDS
