"""Operations that read the log. They change nothing, so the fleet token is enough. No I/O."""

from collections import Counter
from collections.abc import Callable, Iterable

from weightcast.errors import ConfigurationError
from weightcast.log.entry import ClusterSettings, LogEntry, get_version
from weightcast.log.messages import (
    EntryPage,
    EpochList,
    FindRequest,
    LogTail,
    ReadEntries,
    ReadEpochs,
    ReadSettings,
    ReadTail,
)
from weightcast.log.rounds import Backoff, Operation, Quorum, get_majority_count, run_round

_NO_MAJORITY = Backoff("no majority of the origins answered")


def read_settings(origin_count: int) -> Operation[ClusterSettings]:
    def find_agreed(replies: dict[int, ClusterSettings]) -> ClusterSettings | None:
        for settings, count in Counter(replies.values()).items():
            if count >= get_majority_count(origin_count):
                return settings
        return None

    while True:
        replies = yield from run_round(
            ReadSettings(), ClusterSettings, range(origin_count), lambda r: bool(find_agreed(r))
        )
        settings = find_agreed(replies)
        if settings is None:
            yield Backoff("no majority of the origins answered with the same cluster_id")
        elif settings.origin_count != origin_count:
            raise ConfigurationError(
                f"the origin list has {origin_count} addresses but the cluster has "
                f"{settings.origin_count} origins; WEIGHTCAST_ORIGINS must be the same everywhere"
            )
        else:
            return settings


def get_highest_head(tails: dict[int, LogTail]) -> LogEntry | None:
    return max((tail.head for tail in tails.values()), key=get_version, default=None)


def read_majority_tails(quorum: Quorum) -> Operation[list[LogTail]]:
    request = ReadTail(quorum.cluster_id)
    while True:
        tails = yield from run_round(request, LogTail, quorum.indexes, quorum.has_majority)
        if quorum.has_majority(tails):
            return list(tails.values())
        yield _NO_MAJORITY


def is_head_decided(quorum: Quorum, tails: dict[int, LogTail]) -> bool:
    """Return whether a majority has accepted nothing after the highest chosen entry.

    An entry can be chosen while no replica knows it, so the highest chosen one can be too low.
    """
    head_version = get_version(get_highest_head(tails))
    count = sum(tail.accepted_version <= head_version for tail in tails.values())
    return count >= quorum.majority_count


def read_head(
    quorum: Quorum, on_tails: Callable[[Iterable[LogTail]], None] = lambda _: None
) -> Operation[LogEntry | None]:
    """Return the latest entry, linearizably. The origins resolve an undecided one meanwhile."""
    request = ReadTail(quorum.cluster_id)
    while True:
        tails = yield from run_round(
            request, LogTail, quorum.indexes, lambda tails: is_head_decided(quorum, tails)
        )
        if is_head_decided(quorum, tails):
            on_tails(tails.values())
            return get_highest_head(tails)
        if quorum.has_majority(tails):
            yield Backoff(f"version {get_version(get_highest_head(tails)) + 1} is undecided")
        else:
            yield _NO_MAJORITY


def read_page(
    quorum: Quorum, first_version: int, last_version: int
) -> Operation[tuple[LogEntry, ...]]:
    """Return one or more entries from `first_version`, which must be chosen, from any origin."""
    request = ReadEntries(quorum.cluster_id, first_version, last_version)

    def get_longest(pages: dict[int, EntryPage]) -> tuple[LogEntry, ...]:
        return max((page.entries for page in pages.values()), key=len, default=())

    while True:
        pages = yield from run_round(
            request, EntryPage, quorum.indexes, lambda pages: bool(get_longest(pages))
        )
        if entries := get_longest(pages):
            return entries
        yield Backoff(f"no origin that answered has version {first_version}")


def read_entries(
    quorum: Quorum, first_version: int, last_version: int | None = None
) -> Operation[list[LogEntry]]:
    """Return the entries from `first_version` to `last_version` or the head."""
    head_version = get_version((yield from read_head(quorum)))
    stop_version = head_version if last_version is None else min(last_version, head_version)
    entries: list[LogEntry] = []
    while (next_version := max(first_version, 1) + len(entries)) <= stop_version:
        entries += yield from read_page(quorum, next_version, stop_version)
    return entries


def find_request(quorum: Quorum, request_id: str) -> Operation[LogEntry | None]:
    head_version = get_version((yield from read_head(quorum)))
    request = FindRequest(quorum.cluster_id, request_id)

    def is_complete(pages: dict[int, EntryPage]) -> bool:
        return any(page.entries or page.head_version >= head_version for page in pages.values())

    while True:
        pages = yield from run_round(request, EntryPage, quorum.indexes, is_complete)
        if is_complete(pages):
            return next((page.entries[0] for page in pages.values() if page.entries), None)
        yield Backoff(f"no origin that answered has version {head_version}")


def read_epochs(quorum: Quorum) -> Operation[set[int]]:
    """Return the publisher_epoch of every entry before the head, and possibly the head's."""
    request = ReadEpochs(quorum.cluster_id)
    while True:
        replies = yield from run_round(request, EpochList, quorum.indexes, quorum.has_majority)
        if quorum.has_majority(replies):
            return {epoch for reply in replies.values() for epoch in reply.epochs}
        yield _NO_MAJORITY
