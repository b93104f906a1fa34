"""The archive's copy of the manifest log, which also decides which cluster owns the archive.

Records are numbered from 1 and written only if absent. A cluster appends a claim, then its entries
in order. A later cluster's claim takes the number of the earlier cluster's next record, so that
one can append nothing more. All functions block.
"""

import contextlib
import re
from collections.abc import Iterable

import msgspec
from blake3 import blake3

from weightcast.archive.objects.bucket import Bucket
from weightcast.errors import ChecksumMismatchError, ConfigurationError
from weightcast.format.digest import DIGEST_SIZE
from weightcast.log.entry import LogEntry
from weightcast.system.threads import ThreadPool

ARCHIVE_FORMAT_VERSION = 2  # The segments of format 1 have no parity.
LOG_PREFIX = "log"
READ_THREAD_COUNT = 16
_RECORD_NAME = re.compile(r"[0-9]{12}")


class _FormatVersion(msgspec.Struct):
    format_version: int


class LogRecord(msgspec.Struct, frozen=True):
    number: int
    cluster_id: str
    head_version: int
    entry: LogEntry | None  # That of `head_version`, or None in a claim.
    format_version: int = ARCHIVE_FORMAT_VERSION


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
        numbers = self.list_numbers()
        return self.read_record(numbers[-1]) if numbers else None

    def find_last_intact_record(self) -> LogRecord | None:
        for number in reversed(self.list_numbers()):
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

    def list_numbers(self) -> list[int]:
        names = filter(_RECORD_NAME.fullmatch, self._bucket.list_objects(LOG_PREFIX))
        return sorted(map(int, names))

    def read_entries(self, versions: range) -> list[LogEntry]:
        """`versions` must be archived."""
        if not versions:
            return []
        first = self._read_entry_record(versions[0])
        last = self._read_entry_record(versions[-1]) if len(versions) > 1 else first
        with ThreadPool(READ_THREAD_COUNT) as pool:
            later: Iterable[LogRecord] = pool.map(
                self.read_record, range(first.number + 1, last.number + 1)
            )
            return [record.entry for record in (first, *later) if record.entry is not None]

    def _read_entry_record(self, version: int) -> LogRecord:
        """Its number is `version` plus the count of the claims before it."""
        record = self.read_record(version + 1)
        while record.head_version < version:
            record = self.read_record(record.number + version - record.head_version)
        return record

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
        # Records of either format are equal if their content is.
        return msgspec.structs.replace(record, format_version=ARCHIVE_FORMAT_VERSION)


def _encode_record(record: LogRecord) -> bytes:
    if record.entry is None:  # A claim must also fence a paused origin that reads only format 1.
        record = msgspec.structs.replace(record, format_version=1)
    body = msgspec.msgpack.encode(record)
    return blake3(body).digest() + body


def _get_name(number: int) -> str:
    return f"{LOG_PREFIX}/{number:012d}"
