"""An origin's sessions on disk, for a restart of every origin at once. Every method blocks."""

import logging
import sqlite3
import time
from collections import deque
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from weightcast.errors import ChecksumMismatchError, InsufficientSpaceError
from weightcast.log.database import open_database
from weightcast.sessions.messages import SessionRecord
from weightcast.system.runtime import get_boot_seconds, read_boot_id

logger = logging.getLogger(__name__)

SESSION_FORMAT_VERSION = 1
SESSION_FILE_NAME = "sessions.sqlite3"
_FILE_SUFFIXES = ("-wal", "-shm", "-journal", "")  # Of the files that SQLite creates.
_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
_SCHEMA = """
CREATE TABLE batches (sequence INTEGER PRIMARY KEY, body BLOB NOT NULL, checksum BLOB NOT NULL);
"""


class _Batch(msgspec.Struct, frozen=True):
    """Ages continue by the boot clock, and by the wall clock only across a reboot."""

    boot_id: str
    boot_seconds: float
    unix_seconds: float
    records: list[SessionRecord]


class SessionFile:
    """Damaged data is dropped: the other origins have a copy. One thread at a time may use it."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / SESSION_FILE_NAME
        self.has_lost_records = False  # The caller resets it once it has appended them again.
        self._boot_id = read_boot_id()
        self._database: sqlite3.Connection | None = None
        self._write_times: deque[tuple[float, int]] = deque()  # Boot seconds and batch sequence.

    def read_records(self) -> list[SessionRecord]:
        """Return every stored record with its present age. Call this before the first append."""
        records, now_seconds = [], get_boot_seconds()
        try:
            rows = self._open_database().execute("SELECT sequence, body, checksum FROM batches")
            for sequence, body, checksum in rows:
                age_seconds = 0.0
                if isinstance(body, bytes) and blake3(body).digest() == checksum:
                    batch = msgspec.msgpack.decode(body, type=_Batch)
                    age_seconds = self._compute_batch_age(batch)
                    records += [
                        replace(record, age_seconds=record.age_seconds + age_seconds)
                        for record in batch.records
                    ]
                self._write_times.append((now_seconds - age_seconds, sequence))
        except (sqlite3.Error, UnicodeDecodeError, ChecksumMismatchError) as error:
            logger.error("cannot read sessions: path=%s error=%r", self._path, str(error))
            self.close()
            if getattr(error, "sqlite_errorcode", None) != sqlite3.SQLITE_FULL:
                self._remove_database()
        return records

    def append_records(
        self, records: list[SessionRecord], max_age_seconds: float, boot_seconds: float
    ) -> None:
        """Store records that had their ages at `boot_seconds`, and return after fsync.

        Also deletes the batches older than `max_age_seconds`. Raises ChecksumMismatchError after
        it has removed a corrupt database.
        """
        expired_sequence = 0
        while self._write_times and boot_seconds - self._write_times[0][0] > max_age_seconds:
            _, expired_sequence = self._write_times.popleft()
        unix_seconds = time.time() - (get_boot_seconds() - boot_seconds)
        body = msgspec.msgpack.encode(_Batch(self._boot_id, boot_seconds, unix_seconds, records))
        try:
            with self._open_database() as database:
                cursor = database.execute(
                    "INSERT INTO batches VALUES (NULL, ?, ?)", (body, blake3(body).digest())
                )
                database.execute("DELETE FROM batches WHERE sequence <= ?", (expired_sequence,))
        except (sqlite3.Error, ChecksumMismatchError) as error:
            message = f"cannot write {self._path}: {error}"
            primary_code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            if isinstance(error, sqlite3.Error) and primary_code not in _CORRUPTION_CODES:
                raise InsufficientSpaceError(message) from error
            logger.error("replacing corrupt sessions: path=%s error=%r", self._path, str(error))
            self._remove_database()
            raise ChecksumMismatchError(message) from error
        self._write_times.append((boot_seconds, cursor.lastrowid or 0))

    def close(self) -> None:
        if self._database is not None:
            self._database.close()
            self._database = None

    def _open_database(self) -> sqlite3.Connection:
        if self._database is None:
            self._database = open_database(self._path, SESSION_FORMAT_VERSION, _SCHEMA)
        return self._database

    def _remove_database(self) -> None:
        self.close()
        self._write_times.clear()
        self.has_lost_records = True
        for suffix in _FILE_SUFFIXES:
            self._path.with_name(SESSION_FILE_NAME + suffix).unlink(missing_ok=True)

    def _compute_batch_age(self, batch: _Batch) -> float:
        if batch.boot_id == self._boot_id:
            return max(get_boot_seconds() - batch.boot_seconds, 0)
        return max(time.time() - batch.unix_seconds, 0)
