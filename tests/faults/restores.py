"""What a declared restore ends: the versions after its backup, and every session.

No number is reused, so every other check applies to the whole history, across its restores.
"""

from collections.abc import Iterator

from tests.faults.check_log import MAX_CLOCK_RATE_ERROR, ObservedLog, Violation
from tests.faults.history import (
    ROLLBACK_PUBLISHER,
    Completion,
    Fetch,
    History,
    Publish,
    Restore,
    Session,
)
from tests.faults.timeline import FaultTimeline, find_longest_gap

# Beyond one lease: the time in which a connected host ends the requests on a lost version.
REVOCATION_SECONDS = 5.0


def record_restore(history: History, restore: Restore, cluster_id: str) -> None:
    """Also record the new head, which must have the content of the backup's."""
    log = ObservedLog(history)
    history.add_record(restore)
    history.add_record(
        Publish(
            publisher=ROLLBACK_PUBLISHER,
            request_id=f"restore-{cluster_id}",
            content=log.get_content(restore.head_version),
            start=restore.time,
            end=restore.end,
            version=restore.next_version,
            digest=log.entries[restore.head_version].digest,
        )
    )


def list_ended_requests(history: History) -> list[Completion]:
    """Return the requests whose version or session a restore has ended. They may be aborted."""
    sessions = {session.session_id: session for session in history.get_records(Session)}
    versions = {key: session.version for key, session in sessions.items()}
    return [
        request
        for restore in history.get_records(Restore)
        for request in history.get_records(Completion)
        if request.end > restore.time
        and (
            restore.has_skipped(request.find_pinned_version(versions))
            or (
                request.session_id in sessions and sessions[request.session_id].start < restore.time
            )
        )
    ]


def check_restores(history: History, timeline: FaultTimeline) -> Iterator[Violation]:
    sessions = {session.session_id: session for session in history.get_records(Session)}
    for restore in history.get_records(Restore):
        requests = history.get_records(Completion)
        for record in [*sessions.values(), *(c for c in requests if c.is_new_work)]:
            if restore.has_skipped(record.version) and record.start > restore.end:
                message = f"new work was admitted on the lost version {record.version}"
                yield Violation("P2", message, (restore, record))
        for fetch in history.get_records(Fetch):
            if (
                fetch.weights_sha256
                and fetch.start > restore.time
                and restore.has_skipped(fetch.version)
            ):
                message = f"the skipped version {fetch.version} was fetched"
                yield Violation("P2", message, (restore, fetch))
        for request in requests:
            session = sessions.get(request.session_id)
            if session and request.labels and session.end < restore.time < request.start:
                yield Violation("P6", "a session ran after a restore", (restore, session, request))
        yield from _check_lost_requests(history, restore, timeline)


def _check_lost_requests(
    history: History, restore: Restore, timeline: FaultTimeline
) -> Iterator[Violation]:
    """P2 and P6: the requests on a lost version end soon after the restore."""
    setup = history.setup
    limit_seconds = setup.lease_seconds * (1 + MAX_CLOCK_RATE_ERROR) + REVOCATION_SECONDS
    session_versions = {s.session_id: s.version for s in history.get_records(Session)}
    for request in history.get_records(Completion):
        version = request.find_pinned_version(session_versions)
        if not restore.has_skipped(version) or request.end < restore.end:
            continue
        impairments = timeline.quorum_outages + timeline.get_process_faults(request.address)
        is_direct = request.address in setup.worker_hosts
        for worker in [request.address] if is_direct else setup.worker_hosts:
            impairments += timeline.get_worker_faults(worker)
        last_token_time, start = request.last_token_time or 0.0, max(restore.end, request.start)
        if (seconds := find_longest_gap(impairments, restore.end, last_token_time)) > limit_seconds:
            message = f"the lost {version=} still ran after {seconds:.1f} s"
            yield Violation("P2", message, (restore, request))
        elif (seconds := find_longest_gap(impairments, start, request.end)) > limit_seconds:
            message = f"a request on the lost {version=} was not aborted for {seconds:.1f} s"
            yield Violation("P6", message, (restore, request))
