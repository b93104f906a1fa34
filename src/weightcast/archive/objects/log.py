"""The archive's copy of the manifest log, which also decides which origins own the archive.

Records are numbered from 1 and written only if absent. A generation of origins appends a claim,
then its entries in order. A later claim takes the number of that generation's next record, so it
can append nothing more. All functions block.
"""

import contextlib
import math
import re
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from enum import Enum

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.snapshots import list_snapshots, read_snapshot
from weightcast.errors import ChecksumMismatchError, ConfigurationError
from weightcast.format.digest import DIGEST_SIZE
from weightcast.log.entry import LogEntry
from weightcast.system.threads import ThreadPool

ARCHIVE_FORMAT_VERSION = 3  # Format 2 has no generations, and format 1 no parity either.
LOG_PREFIX = "log"
READ_THREAD_COUNT = 16
PAGE_RECORD_COUNT = 256
_RECORD_NAME = re.compile(r"[0-9]{12}")


class _FormatVersion(msgspec.Struct):
    format_version: int


class Generation(msgspec.Struct, frozen=True, array_like=True):
    number: int  # Of its claim.
    writer_incarnation: str  # It tells a claim from a lost one that had the same number.


class PredecessorState(Enum):
    """What a claim's writer knows of the previous generation."""

    CONTINUED = "continued"  # A majority of its origins, with their lease tables, are members.
    STOPPED_IDLE = "stopped_idle"  # Its origins and its hosts have stopped.
    STOPPED = "stopped"  # Its origins have stopped, and its hosts do once their leases have ended.
    UNKNOWN = "unknown"  # It may be only paused or cut off, and may still grant leases.


class Claim(msgspec.Struct, frozen=True):
    members: tuple[str, ...]  # The incarnation of every origin.
    predecessor_state: PredecessorState
    predecessor_id: str | None  # Of the previous generation.
    is_new_cluster: bool
    # The highest settings of this generation and of the earlier ones whose hosts may remain.
    lease_seconds: float
    max_pin_seconds: float
    unfenced_version: int  # The highest that an UNKNOWN predecessor, however early, can serve.
    initial_pin_seconds: float = 0.0  # The cluster's `max_pin_seconds` from `init`. 0: unknown.
    initial_keep_every: int = 0  # Likewise, its `keep_every`.

    @property
    def stopped_predecessor_id(self) -> str | None:
        """The generation whose last heartbeats the members must confirm."""
        states = PredecessorState.STOPPED, PredecessorState.STOPPED_IDLE
        return self.predecessor_id if self.predecessor_state in states else None


class LogRecord(msgspec.Struct, frozen=True):
    """Formats 1 and 2, lost claims and restores have neither `generation` nor `claim`."""

    number: int
    cluster_id: str
    head_version: int
    entry: LogEntry | None  # That of `head_version`, or None in a claim.
    generation: Generation | None = None
    claim: Claim | None = None
    format_version: int = ARCHIVE_FORMAT_VERSION

    @property
    def generation_id(self) -> str | None:
        generation = self.generation
        return f"{generation.number}-{generation.writer_incarnation}" if generation else None

    def has_entry_for(self, version: int) -> bool:
        """Return whether its entry is `version`, or skips it."""
        return self.entry is not None and self.entry.parent_version < version <= self.head_version


EMPTY_LOG_TAIL = LogRecord(0, "", 0, None)


class ArchivedLog:
    def __init__(self, bucket: Bucket) -> None:
        self._bucket = bucket

    def append_record(self, record: LogRecord) -> LogRecord:
        """Return `record`, or the one that took its number."""
        name = _get_name(record.number)
        return self._decode(name, self._bucket.create_object(name, _encode_record(record)))

    def restore_record(self, record: LogRecord) -> None:
        """Write a missing or corrupt record again. It must equal the original."""
        self._bucket.write_object(_get_name(record.number), [_encode_record(record)])

    def sync_record(self, number: int) -> None:
        self._bucket.sync_object(_get_name(number))

    def find_record(self, number: int) -> LogRecord | None:
        content = self._bucket.read_object(name := _get_name(number))
        return None if content is None else self._decode(name, content)

    def find_last_record(self) -> LogRecord | None:
        numbers = next(filter(None, self._list_suffixes()), None)
        return self.read_record(numbers[-1]) if numbers else None

    def find_last_intact_record(self) -> LogRecord | None:
        for numbers in self._list_suffixes():
            for number in reversed(numbers):
                with contextlib.suppress(ChecksumMismatchError):
                    return self.read_record(number)
        return None

    def read_next_intact_record(self, number: int) -> LogRecord:
        for next_number in filter(lambda item: item > number, self.list_numbers()):
            with contextlib.suppress(ChecksumMismatchError):
                return self.read_record(next_number)
        raise ChecksumMismatchError(
            f"no intact record follows {_get_name(number)} in the archive {self._bucket.url}"
        )

    def list_numbers(self, after_number: int = 0) -> list[int]:
        names = self._bucket.list_objects(LOG_PREFIX, f"{after_number:012d}" * bool(after_number))
        return sorted(map(int, filter(_RECORD_NAME.fullmatch, names)))

    def _list_suffixes(self, version: float = math.inf) -> Iterator[list[int]]:
        """Yield the numbers since the last snapshot below `version`, and then all of them."""
        names = list_snapshots(self._bucket)
        if number := max((name.number for name in names if name.last_version < version), default=0):
            yield self.list_numbers(number - 1)
        yield self.list_numbers()

    def read_entries(self, versions: range) -> list[LogEntry]:
        """None may be above the head. A skipped number selects the restore's entry after it."""
        entries: list[LogEntry] = []
        while versions:
            entries += self.read_page(versions)
            versions = range(entries[-1].version + 1, versions.stop)
        return entries

    def read_page(self, versions: range) -> list[LogEntry]:
        """Return one or more of the first results of `read_entries`."""
        names = list_snapshots(self._bucket) if len(versions) > READ_THREAD_COUNT else []
        for name in names:
            if name.first_version <= versions[0] <= name.last_version:
                entries = read_snapshot(self._bucket, name)
                with contextlib.suppress(ChecksumMismatchError):
                    # Entries form a hash chain, so a log that has the last one has them all.
                    if entries and self.read_record(name.number).entry == entries[-1]:
                        return [
                            entry
                            for entry in entries
                            if versions[0] <= entry.version and entry.parent_version < versions[-1]
                        ]
        versions = versions[:PAGE_RECORD_COUNT]
        first = self.read_entry_record(versions[0])
        last = self.read_entry_record(versions[-1]) if len(versions) > 1 else first
        with ThreadPool(READ_THREAD_COUNT) as pool:
            later: Iterable[LogRecord] = pool.map(
                self.read_record, range(first.number + 1, last.number + 1)
            )
            return [record.entry for record in (first, *later) if record.entry is not None]

    def read_entry_record(self, version: int) -> LogRecord:
        """Before the first restore, its number is `version` plus the count of earlier claims."""
        with contextlib.suppress(ChecksumMismatchError):
            record = self.read_record(version + 1)
            while record.head_version < version:
                record = self.read_record(record.number + version - record.head_version)
            if record.has_entry_for(version):
                return record
        with contextlib.suppress(ChecksumMismatchError):
            return self._search_entry_record(version, next(self._list_suffixes(version)))
        return self._search_entry_record(version, self.list_numbers())

    def _search_entry_record(self, version: int, numbers: list[int]) -> LogRecord:
        """A binary search that only damage to the result itself makes fail."""

        def is_version_reached(index: int) -> bool:
            for number in numbers[index:]:
                with contextlib.suppress(ChecksumMismatchError):
                    return self.read_record(number).head_version >= version
            return True

        index = bisect_left(range(len(numbers)), True, key=is_version_reached)
        for number in numbers[index:]:
            with contextlib.suppress(ChecksumMismatchError):
                if (record := self.read_record(number)).has_entry_for(version):
                    return record
                break
        self.read_record(numbers[index - 1] + 1 if index else 1)  # It names the damage.
        raise ChecksumMismatchError(f"the archive {self._bucket.url} has no record of {version=}")

    def read_record(self, number: int) -> LogRecord:
        if (record := self.find_record(number)) is None:
            raise ChecksumMismatchError(
                f"{_get_name(number)} is missing from the archive {self._bucket.url}"
            )
        return record

    def _decode(self, name: str, content: bytes) -> LogRecord:
        body, location = content[DIGEST_SIZE:], f"{name} in the archive {self._bucket.url}"
        if blake3(body).digest() != content[:DIGEST_SIZE]:
            raise ChecksumMismatchError(f"{location} is corrupt")
        format_version = msgspec.msgpack.decode(body, type=_FormatVersion).format_version
        if not 1 <= format_version <= ARCHIVE_FORMAT_VERSION:
            raise ConfigurationError(
                f"{location} has {format_version=}; "
                f"this release reads 1 to {ARCHIVE_FORMAT_VERSION}"
            )
        record = msgspec.msgpack.decode(body, type=LogRecord)
        if _get_name(record.number) != name:
            raise ChecksumMismatchError(f"{location} holds the record of number={record.number}")
        # Records of any format are equal if their content is.
        cluster_id = record.cluster_id.partition(".")[0]
        return replace(record, cluster_id=cluster_id, format_version=ARCHIVE_FORMAT_VERSION)


def _encode_record(record: LogRecord) -> bytes:
    """To a paused origin that reads only formats 1 and 2, a claim looks like another cluster's.

    No such origin owns an empty archive, or one with a generation. There a claim has the present
    format, so that an earlier release's `init` refuses the archive instead of taking it over.
    """
    has_present_format = record.claim and (record.number == 1 or record.claim.predecessor_id)
    if record.entry is None and not has_present_format:
        record = replace(
            record, cluster_id=f"{record.cluster_id}.{record.number}", format_version=1
        )
    body = msgspec.msgpack.encode(record)
    return blake3(body).digest() + body


def _get_name(number: int) -> str:
    return f"{LOG_PREFIX}/{number:012d}"
