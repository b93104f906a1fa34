"""Operations that read the log. They change nothing, so the fleet token is enough. No I/O."""

from collections import Counter

from weightcast.errors import ConfigurationError
from weightcast.log.entry import ClusterSettings, LogEntry, compute_entry_digest, get_version
from weightcast.log.messages import (
    EntryPage,
    FindRequest,
    LogTail,
    ReadEntries,
    ReadSettings,
    ReadTail,
)
from weightcast.log.rounds import (
    NO_MAJORITY,
    Backoff,
    Operation,
    Quorum,
    get_majority_count,
    read_from_majority,
    run_round,
)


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
    return read_from_majority(ReadTail(quorum.cluster_id), LogTail, len(quorum.indexes))


def is_head_decided(quorum: Quorum, tails: dict[int, LogTail]) -> bool:
    """Return whether a majority has accepted nothing after the highest chosen entry.

    An entry can be chosen while no replica knows it, so the highest chosen one can be too low.
    """
    head_version = get_version(get_highest_head(tails))
    count = sum(tail.accepted_version <= head_version for tail in tails.values())
    return count >= quorum.majority_count


def read_head(quorum: Quorum) -> Operation[LogEntry | None]:
    """Return the latest entry, linearizably. The origins resolve an undecided one meanwhile."""
    request = ReadTail(quorum.cluster_id)
    while True:
        tails = yield from run_round(
            request, LogTail, quorum.indexes, lambda tails: is_head_decided(quorum, tails)
        )
        if is_head_decided(quorum, tails):
            return get_highest_head(tails)
        if quorum.has_majority(tails):
            yield Backoff(f"version {get_version(get_highest_head(tails)) + 1} is undecided")
        else:
            yield NO_MAJORITY


def read_page(
    quorum: Quorum, first_version: int, last_version: int
) -> Operation[tuple[LogEntry, ...]]:
    """Return one or more entries from `first_version`, at most the head's, from any origin."""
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


def read_entries(quorum: Quorum, first_version: int) -> Operation[list[LogEntry]]:
    """Return the entries from `first_version` to the head."""
    head_version = get_version((yield from read_head(quorum)))
    entries: list[LogEntry] = []
    next_version = max(first_version, 1)
    while next_version <= head_version:
        entries += yield from read_page(quorum, next_version, head_version)
        next_version = entries[-1].version + 1
    return [entry for entry in entries if entry.version <= head_version]


def read_entry_digest(quorum: Quorum, version: int, head: LogEntry | None) -> Operation[str]:
    """Return the digest of the entry of `version` in the log up to `head`, or an empty string."""
    if head is None or version > head.version:
        return ""
    if version == head.parent_version:
        return head.parent_entry_digest
    entry = head if version == head.version else (yield from read_page(quorum, version, version))[0]
    return compute_entry_digest(entry) if entry.version == version else ""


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
