"""An origin's sessions on disk, for a restart of every origin at once. Every method blocks."""

import logging
import sqlite3
import time
from collections import deque
from pathlib import Path

import msgspec
from blake3 import blake3

from weightcast.errors import ChecksumMismatchError, InsufficientSpaceError
from weightcast.log.database import open_database
from weightcast.sessions.messages import SessionRecord
from weightcast.system.runtime import get_boot_seconds, read_boot_id

logger = logging.getLogger(__name__)

SESSION_FORMAT_VERSION = 1
SESSION_FILE_NAME = "sessions.sqlite3"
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
        self._boot_id = read_boot_id()
        self._database: sqlite3.Connection | None = None
        self._write_times: deque[tuple[float, int]] = deque()  # Boot seconds and batch sequence.

    def read_records(self) -> list[SessionRecord]:
        """Return every stored record with its present age. Call this before the first append."""
        records, now_seconds = [], get_boot_seconds()
        try:
            rows = self._open_database().execute("SELECT sequence, body, checksum FROM batches")
            for sequence, body, checksum in rows:
                self._write_times.append((now_seconds, sequence))
                if isinstance(body, bytes) and blake3(body).digest() == checksum:
                    records += self._update_ages(msgspec.msgpack.decode(body, type=_Batch))
        except (sqlite3.Error, UnicodeDecodeError, ChecksumMismatchError) as error:
            logger.error("cannot read sessions: path=%s error=%r", self._path, str(error))
            self.close()
            if getattr(error, "sqlite_errorcode", None) != sqlite3.SQLITE_FULL:
                for path in self._path.parent.glob(f"{SESSION_FILE_NAME}*"):
                    path.unlink()
        return records

    def append_records(self, records: list[SessionRecord], max_age_seconds: float) -> None:
        """Return after fsync. Also deletes the batches that hold only expired sessions."""
        now_seconds, expired_sequence = get_boot_seconds(), 0
        while self._write_times and now_seconds - self._write_times[0][0] > max_age_seconds:
            _, expired_sequence = self._write_times.popleft()
        body = msgspec.msgpack.encode(_Batch(self._boot_id, now_seconds, time.time(), records))
        try:
            with self._open_database() as database:
                cursor = database.execute(
                    "INSERT INTO batches VALUES (NULL, ?, ?)", (body, blake3(body).digest())
                )
                database.execute("DELETE FROM batches WHERE sequence <= ?", (expired_sequence,))
        except sqlite3.Error as error:
            raise InsufficientSpaceError(f"cannot write {self._path}: {error}") from error
        self._write_times.append((now_seconds, cursor.lastrowid or 0))

    def close(self) -> None:
        if self._database is not None:
            self._database.close()
            self._database = None

    def _open_database(self) -> sqlite3.Connection:
        if self._database is None:
            self._database = open_database(self._path, SESSION_FORMAT_VERSION, _SCHEMA)
        return self._database

    def _update_ages(self, batch: _Batch) -> list[SessionRecord]:
        if batch.boot_id == self._boot_id:
            elapsed_seconds = get_boot_seconds() - batch.boot_seconds
        else:
            elapsed_seconds = time.time() - batch.unix_seconds
        return [
            msgspec.structs.replace(
                record, age_seconds=record.age_seconds + max(elapsed_seconds, 0)
            )
            for record in batch.records
        ]
