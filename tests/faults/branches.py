"""Splits a history at each restore of all origins, and checks what outlives a restore.

A restore starts a new branch of the log, which shares the backup's versions with the previous one
and reuses the later numbers. Every promise applies within each branch. A (version, digest) that
only an earlier branch has is lost, and may be served for a bounded time only.
"""

import math
from bisect import bisect_left
from collections.abc import Iterator

from msgspec.structs import replace

from tests.faults.check_log import MAX_CLOCK_RATE_ERROR, ObservedLog, Violation
from tests.faults.history import (
    Completion,
    Fault,
    Fetch,
    History,
    LogRead,
    LostSession,
    Publish,
    Restore,
    Session,
    SessionDeletion,
)
from tests.faults.timeline import FaultTimeline, find_longest_gap

# Beyond one lease: the time in which a connected host ends the requests on a lost version.
REVOCATION_SECONDS = 5.0


def split_history(history: History) -> list[History]:
    """Return one history per branch. Each has an outage of all origins outside its own time."""
    restores, setup = history.get_records(Restore), history.setup
    if not restores:
        return [history]
    branches = [History(setup) for _ in range(len(restores) + 1)]
    for restore, earlier, later in zip(restores, branches, branches[1:], strict=False):
        earlier.add_record(Fault(kind="restore", targets=setup.origins, start=restore.time))
        end = restore.end + setup.lease_seconds
        later.add_record(Fault(kind="restore", targets=setup.origins, start=-math.inf, end=end))
    for record_type in (Fault, LostSession, SessionDeletion):
        for record in history.get_records(record_type):
            for branch in branches:
                branch.add_record(record)
    _assign_log_records(history, branches)
    _assign_requests(history, branches)
    return branches


def _find_branch_index(restores: list[Restore], time: float) -> int:
    return bisect_left(restores, time, key=lambda restore: restore.time)


def _assign_log_records(history: History, branches: list[History]) -> None:
    restores, publishes = history.get_records(Restore), history.get_records(Publish)
    for record in [*history.get_records(LogRead), *history.get_records(Fetch)]:
        index = _find_branch_index(restores, record.end)
        if index == _find_branch_index(restores, record.start):  # Else either may have answered.
            branches[index].add_record(record)
    for publish in publishes:
        index = _find_branch_index(restores, publish.end)
        branches[index].add_record(publish)
        for branch in branches[_find_branch_index(restores, publish.start) : index]:
            error = "PublishOutcomeUnknownError"
            branch.add_record(replace(publish, version=None, digest=None, error=error))
    digests = {p.request_id: p.digest for p in publishes if p.digest}
    labels = {label for c in history.get_records(Completion) for label in c.labels}
    for restore, earlier, later in zip(restores, branches, branches[1:], strict=False):
        log = ObservedLog(earlier)
        request_versions = {entry.request_id: version for version, entry in log.entries.items()}
        for publish in log.publishes:
            if request_versions.get(publish.request_id, math.inf) <= restore.head_version:
                later.add_record(publish)
            # The origins may have been stopped between a commit and its acknowledgement.
            version, digest = max(log.entries) + 1, digests.get(publish.request_id)
            if publish.request_id not in request_versions and (version, digest) in labels:
                end = max(publish.end, restore.time)
                claim = replace(publish, version=version, digest=digest, end=end)
                earlier.add_record(replace(claim, error=None) if publish.may_commit else publish)


def _assign_requests(history: History, branches: list[History]) -> None:
    """A request belongs to the latest branch that had its version when it was answered."""
    restores, logs = history.get_records(Restore), [ObservedLog(branch) for branch in branches]

    def find_owner(version: int, digest: str | None, time: float) -> int:
        current_index = _find_branch_index(restores, time)
        for index in reversed(range(current_index + 1)):
            entry = logs[index].entries.get(version)
            is_begun = logs[index].begun.find_first_time(version) <= time
            if entry and is_begun and digest in (None, entry.digest):
                return index
        return current_index

    session_indexes = {}  # The last branch that has each session.
    for session in history.get_records(Session):
        index = session_indexes[session.session_id] = find_owner(
            session.version, session.digest, session.end
        )
        branches[index].add_record(session)
        for restore, later in zip(restores[index:], branches[index + 1 :], strict=True):
            if session.end > restore.backup_start:
                break
            later.add_record(session)
            session_indexes[session.session_id] += 1
    for completion in history.get_records(Completion):
        if completion.labels:
            index = find_owner(*completion.labels[0], completion.first_token_time)
        elif completion.resumed_version:
            index = find_owner(
                completion.resumed_version, completion.resumed_digest, completion.end
            )
        else:
            index = _find_branch_index(restores, completion.start)
            index = min(index, session_indexes.get(completion.session_id, index))
        branches[index].add_record(completion)


def check_lost_versions(history: History, branches: list[History]) -> Iterator[Violation]:
    """P2: no new work on a lost version after one lease. P6: its requests end soon after that."""
    setup, timeline = history.setup, FaultTimeline(history)
    lease_seconds = setup.lease_seconds * (1 + MAX_CLOCK_RATE_ERROR)
    limit_seconds = lease_seconds + REVOCATION_SECONDS
    for restore, branch in zip(history.get_records(Restore), branches, strict=False):
        requests = branch.get_records(Completion)
        for record in [*branch.get_records(Session), *(c for c in requests if c.is_new_work)]:
            is_lost = (record.version or 0) > restore.head_version
            if is_lost and record.start > restore.end + lease_seconds:
                message = f"new work was admitted on the lost version {record.version}"
                yield Violation("P2", message, (restore, record))
        session_versions = {s.session_id: s.version for s in branch.get_records(Session)}
        for request in requests:
            version = request.find_pinned_version(session_versions)
            if (version or 0) <= restore.head_version or request.end < restore.end:
                continue
            impairments = timeline.quorum_outages + timeline.get_process_faults(request.address)
            is_direct = request.address in setup.worker_hosts
            for worker in [request.address] if is_direct else setup.worker_hosts:
                impairments += timeline.get_worker_faults(worker)
            last_token_time, start = request.last_token_time or 0.0, max(restore.end, request.start)
            if (
                seconds := find_longest_gap(impairments, restore.end, last_token_time)
            ) > limit_seconds:
                message = f"the lost {version=} still ran after {seconds:.1f} s"
                yield Violation("P2", message, (restore, request))
            elif (seconds := find_longest_gap(impairments, start, request.end)) > limit_seconds:
                message = f"a request on the lost {version=} was not aborted for {seconds:.1f} s"
                yield Violation("P6", message, (restore, request))
