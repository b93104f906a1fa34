"""A replica's durable state in SQLite. Every method blocks, so call it off the event loop."""

import contextlib
import logging
import os
import sqlite3
from collections import deque
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import msgspec
from blake3 import blake3

from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    InsufficientSpaceError,
    WeightcastError,
)
from weightcast.log.database import open_database
from weightcast.log.entry import LogEntry
from weightcast.log.evicted_entries import RESIDENT_ENTRY_COUNT, EvictedEntries
from weightcast.log.messages import AcceptorState
from weightcast.system.birth_time import read_birth_time_ns
from weightcast.system.directories import sync_directory

logger = logging.getLogger(__name__)

LOG_FORMAT_VERSION = 6  # Earlier formats have the same tables, and other optional fields.
LOG_FILE_NAME = "log.sqlite3"
_SCHEMA = """
CREATE TABLE acceptor (
    id INTEGER PRIMARY KEY CHECK (id = 0), body BLOB NOT NULL, checksum BLOB NOT NULL
);
CREATE TABLE entries (version INTEGER PRIMARY KEY, body BLOB NOT NULL, checksum BLOB NOT NULL);
"""
_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)

RecordT = TypeVar("RecordT")


def _encode_record(record: object) -> tuple[bytes, bytes]:
    body = msgspec.msgpack.encode(record)
    return body, blake3(body).digest()


def _decode_record(row: Sequence[object], record_type: type[RecordT]) -> RecordT:
    body, checksum = row
    if not isinstance(body, bytes) or blake3(body).digest() != checksum:
        raise ChecksumMismatchError("a record does not match its checksum")
    return msgspec.msgpack.decode(body, type=record_type)


def _get_primary_code(error: sqlite3.Error) -> int:
    return getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR) & 0xFF


class LogStorage:
    """One thread at a time may use it.

    `acceptor`, `evicted` and the `entries` that follow those are the state found at opening.
    """

    def __init__(self, directory: Path) -> None:
        self._path = directory / LOG_FILE_NAME
        try:
            try:
                self.acceptor, self.evicted, self.entries = self._load_state()
            except ChecksumMismatchError as error:
                # A corrupt log is a lost disk, which recovery refills from the peers.
                logger.error("log is corrupt and is set aside path=%s cause=%s", self._path, error)
                self._quarantine_files()
                self.acceptor, self.evicted, self.entries = self._load_state()
        except sqlite3.Error as error:
            raise self._convert_error(error) from error
        self.birth_time_ns = read_birth_time_ns(self._path)

    def save_state(self, acceptor: AcceptorState, new_entries: Sequence[LogEntry]) -> None:
        """Store both in one transaction, and return after fsync."""
        try:
            with self._database:
                self._database.executemany(
                    "INSERT OR REPLACE INTO entries VALUES (?, ?, ?)",
                    ((entry.version, *_encode_record(entry)) for entry in new_entries),
                )
                self._database.execute(
                    "INSERT OR REPLACE INTO acceptor VALUES (0, ?, ?)", _encode_record(acceptor)
                )
        except sqlite3.Error as error:
            raise self._convert_error(error) from error

    def read_entries(self, versions: range) -> list[LogEntry]:
        """`versions` starts and ends with stored ones.

        Raises ChecksumMismatchError if one of the entries has become unreadable.
        """
        try:
            rows = self._database.execute(
                "SELECT body, checksum FROM entries WHERE version BETWEEN ? AND ? ORDER BY version",
                (versions.start, versions.stop - 1),
            )
            entries = [_decode_record(row, LogEntry) for row in rows]
            links = [versions.start, *(entry.parent_version for entry in entries[1:]), versions[-1]]
            if [entry.version for entry in (*entries[:1], *entries)] != links:
                raise ChecksumMismatchError("the stored versions are not consecutive")
        except (sqlite3.Error, ChecksumMismatchError) as error:
            raise ChecksumMismatchError(
                f"cannot read {versions=} of the log {self._path}: {error}"
            ) from error
        return entries

    def close(self) -> None:
        self._database.close()

    def _load_state(self) -> tuple[AcceptorState, EvictedEntries, list[LogEntry]]:
        try:
            self._database = database = open_database(self._path, LOG_FORMAT_VERSION, _SCHEMA)
            self._sync_parent_directory()
            # Otherwise some damage to a page would fail only a later write, after every restart.
            if (result := database.execute("PRAGMA quick_check(1)").fetchone()[0]) != "ok":
                raise ChecksumMismatchError(f"quick_check has {result=}")
            row = database.execute("SELECT body, checksum FROM acceptor").fetchone()
            acceptor = _decode_record(row, AcceptorState) if row else AcceptorState()
            if row and acceptor.settings is None:
                # An interrupted recovery left them, possibly from a cluster that no longer exists.
                with database:
                    database.execute("DELETE FROM entries")
            evicted, entries = self._scan_entries()
        except UnicodeDecodeError as error:  # SQLite quoted a corrupt schema in its message.
            raise ChecksumMismatchError("the database schema is malformed") from error
        except sqlite3.Error as error:
            if _get_primary_code(error) in _CORRUPTION_CODES:
                raise ChecksumMismatchError(str(error)) from error
            raise
        accepted = acceptor.accepted
        head_version = entries[-1].version if entries else 0
        if accepted is not None and accepted.entry.parent_version != head_version:
            raise ChecksumMismatchError(
                f"the accepted version={accepted.entry.version} does not follow the stored "
                f"{head_version=}"
            )
        return acceptor, evicted, entries

    def _scan_entries(self) -> tuple[EvictedEntries, list[LogEntry]]:
        """Verify every stored entry, and keep only the last RESIDENT_ENTRY_COUNT."""
        evicted = EvictedEntries()
        entries: deque[LogEntry] = deque()
        rows = self._database.execute("SELECT body, checksum FROM entries ORDER BY version")
        for row in rows:
            expected_version = entries[-1].version if entries else 0
            entries.append(entry := _decode_record(row, LogEntry))
            if entry.parent_version != expected_version:
                raise ChecksumMismatchError(
                    f"the stored versions are not consecutive: version {entry.version} follows "
                    f"{entry.parent_version}, expected {expected_version}"
                )
            if len(entries) > RESIDENT_ENTRY_COUNT:
                evicted.add_entry(entries.popleft())
        return evicted, list(entries)

    def _sync_parent_directory(self) -> None:
        """Make a new data directory survive a power loss; SQLite syncs only the files in it."""
        with contextlib.suppress(PermissionError):
            sync_directory(self._path.absolute().parent.parent)

    def _quarantine_files(self) -> None:
        if hasattr(self, "_database"):  # Unless the file failed to open.
            self._database.close()
        for suffix in ("-wal", ""):
            with contextlib.suppress(FileNotFoundError):
                os.replace(f"{self._path}{suffix}", f"{self._path}.corrupt{suffix}")

    def _convert_error(self, error: sqlite3.Error) -> WeightcastError:
        if _get_primary_code(error) == sqlite3.SQLITE_FULL:
            return InsufficientSpaceError(f"no space to write the log {self._path}: {error}")
        return ConfigurationError(f"cannot write the log {self._path}: {error}")
