"""P2: checks of publishes, log reads and fetches against each other."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import accumulate, groupby
from typing import NamedTuple

from msgspec.structs import replace

from tests.faults.history import (
    LEARNER_HUNG,
    ROLLBACK_PUBLISHER,
    Completion,
    Entry,
    History,
    LogRead,
    Publish,
    Record,
    Restore,
    Session,
)
from tests.faults.reference import Content

MAX_VERSION_LAG = 3
MAX_CLOCK_RATE_ERROR = 0.02


class Violation(NamedTuple):
    promise: str
    message: str
    records: tuple[Record, ...] = ()


class VersionObservations:
    """Finds the highest version that a client had seen before a given time."""

    def __init__(self, observations: Iterable[tuple[float, int, Record]]) -> None:
        ordered = sorted(observations, key=lambda observation: observation[0])
        self._times = [time for time, _, _ in ordered]
        self._maxima = list(
            accumulate(ordered, lambda best, other: other if other[1] > best[1] else best)
        )

    def find_highest_before(self, time: float) -> tuple[int, tuple[Record, ...]]:
        """Return the version and the record that showed it, or (0, ())."""
        index = bisect_left(self._times, time)
        return (self._maxima[index - 1][1], (self._maxima[index - 1][2],)) if index else (0, ())

    def find_first_time(self, version: int) -> float:
        """Return when `version` or a higher one was first seen; infinity if never."""
        index = bisect_left(self._maxima, version, key=lambda observation: observation[1])
        return self._times[index] if index < len(self._times) else math.inf


class ObservedLog:
    """The log as all clients together saw it, and the content that each version must have."""

    def __init__(self, history: History) -> None:
        self.publishes = history.get_records(Publish)
        self.restores = history.get_records(Restore)
        self.reads = [read for read in history.get_records(LogRead) if read.entries is not None]
        self.attempts: dict[str | None, list[Publish]] = defaultdict(list)
        self.claims: list[tuple[Entry, Record]] = []
        observations: list[tuple[float, int, Record]] = []
        for publish in self.publishes:
            self.attempts[publish.request_id].append(publish)
            if publish.version is not None:
                entry = Entry(publish.version, publish.digest, publish.request_id)
                self.claims.append((entry, publish))
                observations.append((publish.end, publish.version, publish))
        for read in self.reads:
            self.claims += [(entry, read) for entry in read.entries]
            observations.append((read.end, _get_last_version(read), read))
        observations += [(s.end, s.version, s) for s in history.get_records(Session)]
        observations += [
            (completion.first_token_time, completion.version, completion)
            for completion in history.get_records(Completion)
            if completion.labels
        ]
        self._claim_unacknowledged_commits(history)
        self.entries = {entry.version: entry for entry, _ in reversed(self.claims)}
        # Every one of these observations proves that the version was published by then.
        self.published = VersionObservations(observations)
        # No version is published before the first attempt at it, or at a later one, has begun.
        self.begun = VersionObservations(
            (attempt.start, version, attempt)
            for version, entry in self.entries.items()
            for attempt in self.attempts.get(entry.request_id, ())
        )

    def _claim_unacknowledged_commits(self, history: History) -> None:
        """A restore can lose a version between its commit and any reply or read that names it."""
        for restore in self.restores:
            labels = {label for c in history.get_records(Completion) for label in c.labels}
            digests = {p.request_id: p.digest for p in self.publishes if p.digest}
            entries = [entry for entry, _ in self.claims if entry.version < restore.next_version]
            version = max(entry.version for entry in entries) + 1
            self.claims += [
                (Entry(version, digests[p.request_id], p.request_id), p)
                for p in self.publishes
                if p.may_commit and p.version is None and p.start < restore.time
                if restore.has_skipped(version) and (version, digests.get(p.request_id)) in labels
            ]

    def is_lost(self, version: int, time: float = math.inf) -> bool:
        return any(r.has_skipped(version) and r.time < time for r in self.restores)

    def find_protection_end(self, version: int, max_pin_seconds: float) -> float:
        """Return the earliest time at which no request can pin `version` any more."""
        last_admission_time = self.begun.find_first_time(version + MAX_VERSION_LAG + 1)
        return last_admission_time + max_pin_seconds * (1 - MAX_CLOCK_RATE_ERROR)

    def get_content(self, version: int) -> Content | None:
        entry = self.entries.get(version)
        attempts = self.attempts.get(entry.request_id) if entry else None
        return attempts[0].content if attempts else None

    def is_unloadable(self, version: int) -> bool:
        content = self.get_content(version)
        return content is not None and content.is_unloadable


def _get_last_version(read: LogRead) -> int:
    return read.entries[-1].version if read.entries else 0


def check_log(log: ObservedLog) -> Iterator[Violation]:
    yield from _check_agreement(log)
    yield from _check_real_time_order(log)
    yield from _check_entries(log)
    yield from _check_fencing(log)
    yield from _check_ranks(log)
    for publish in log.publishes:
        if publish.error == LEARNER_HUNG:
            yield Violation("P2", "publish reported no outcome within its timeout", (publish,))


def _check_agreement(log: ObservedLog) -> Iterator[Violation]:
    for entry, record in log.claims:
        if entry != log.entries[entry.version]:
            message = f"{entry} differs from {log.entries[entry.version]}"
            yield Violation("P2", message, (record,))
    for read in log.reads:
        last_version = _get_last_version(read)
        restores = [restore for restore in log.restores if restore.next_version <= last_version]
        expected = [
            v for v in range(1, last_version + 1) if not any(r.has_skipped(v) for r in restores)
        ]
        if [entry.version for entry in read.entries] != expected:
            yield Violation("P2", "versions do not count from 1 with only declared gaps", (read,))


def _check_real_time_order(log: ObservedLog) -> Iterator[Violation]:
    for read in log.reads:
        version, evidence = log.published.find_highest_before(read.start)
        if (last_version := _get_last_version(read)) < version:
            message = f"a log read ends at version {last_version} after {version=} was seen"
            yield Violation("P2", message, (*evidence, read))
    for version, entry in log.entries.items():
        attempts = log.attempts.get(entry.request_id)
        if attempts and log.published.find_first_time(version) < min(a.start for a in attempts):
            yield Violation("P2", f"{version=} was seen before its publish began", tuple(attempts))


def _check_entries(log: ObservedLog) -> Iterator[Violation]:
    request_versions: dict[str | None, int] = {}
    digests: dict[Content, str] = {}
    contents: dict[str, Content] = {}
    for version, entry in sorted(log.entries.items()):
        attempts = tuple(log.attempts.get(entry.request_id, ()))
        if not attempts:
            yield Violation("P2", f"no recorded publish produced {entry}")
            continue
        # A request is published again only after a restore has lost its entry.
        previous = request_versions.get(entry.request_id)
        request_versions[entry.request_id] = version
        if previous and not any(
            r.has_skipped(previous) and r.next_version < version for r in log.restores
        ):
            yield Violation("P2", f"{entry.request_id=} was published twice", attempts)
        for rank in {a.rank for a in attempts} - {a.rank for a in attempts if a.may_commit}:
            message = f"{version=} is published, but {rank=} only reported definite failures"
            yield Violation("P2", message, attempts)
        content = replace(attempts[0].content, base_version=0)
        if (
            digests.setdefault(content, entry.digest) != entry.digest
            or contents.setdefault(entry.digest, content) != content
        ):
            message = f"the digest of {version=} does not identify {content}"
            yield Violation("P2", message, attempts)


def _check_ranks(log: ObservedLog) -> Iterator[Violation]:
    """No rank reports a definite failure of a call for which another rank reports a version."""
    successes = {(p.publisher, p.start): p for p in log.publishes if p.version is not None}
    for publish in log.publishes:
        if not publish.may_commit and (other := successes.get((publish.publisher, publish.start))):
            message = f"rank {publish.rank} got {publish.error} for version {other.version}"
            yield Violation("P2", message, (publish, other))


def _check_fencing(log: ObservedLog) -> Iterator[Violation]:
    """Once another publisher's entry follows a publisher's entry, the first is fenced for good."""
    authors = []
    for _, entry in sorted(log.entries.items()):
        publishers = {attempt.publisher for attempt in log.attempts.get(entry.request_id, ())}
        publishers.discard(ROLLBACK_PUBLISHER)
        if len(publishers) == 1:  # A request that two publishers sent has no known author.
            authors.append((publishers.pop(), entry))
    earlier_publishers = set()
    for publisher, group in groupby(authors, key=lambda author: author[0]):
        if publisher in earlier_publishers:
            entry = next(group)[1]
            message = f"fenced {publisher=} published version {entry.version}"
            yield Violation("P2", message, tuple(log.attempts[entry.request_id]))
        earlier_publishers.add(publisher)
