"""An origin's sessions on disk, for a restart of every origin at once. Every method blocks."""

import logging
import sqlite3
import time
from collections import deque
from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec
from blake3 import blake3

from weightcast.errors import ChecksumMismatchError, ConfigurationError, InsufficientSpaceError
from weightcast.log.database import open_database
from weightcast.sessions.boot_clocks import resolve_offset
from weightcast.sessions.messages import BlockHeader, ClockOffset, SessionBlock, SessionKind
from weightcast.sessions.store import SessionStore
from weightcast.system.runtime import get_boot_seconds, read_boot_id

logger = logging.getLogger(__name__)

SESSION_FORMAT_VERSION = 2
SESSION_FILE_NAME = "sessions.sqlite3"
_FILE_SUFFIXES = ("-wal", "-shm", "-journal", "")  # Of the files that SQLite creates.
_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
_MAX_ROW_BLOCK_COUNT = 4096
_FORMAT_1_KINDS = {"eval": SessionKind.EVALUATION, "pin": SessionKind.ARCHIVE_PIN}  # By ID prefix.
_SCHEMA = """
CREATE TABLE batches (sequence INTEGER PRIMARY KEY, body BLOB NOT NULL, checksum BLOB NOT NULL);
"""


class _BatchClocks(msgspec.Struct, frozen=True):
    """Ages continue by the boot clock, and by the wall clock only across a reboot."""

    boot_id: str
    boot_seconds: float
    unix_seconds: float
    clock_offsets: dict[str, float] = {}  # Other boots' clocks minus this one, by boot ID.


class _Batch(_BatchClocks, frozen=True):
    blocks: list[SessionBlock] = []
    # Only in format 1: a session's ID, version (0 once deleted), digest and age.
    records: list[tuple[str, int, str, float]] = []

    def convert_records(self, lifetime_seconds: float) -> Iterator[SessionBlock]:
        for session_id, version, digest, age_seconds in self.records:
            kind = _FORMAT_1_KINDS.get(session_id.partition("-")[0], SessionKind.TRAINING)
            times = self.boot_seconds - age_seconds, lifetime_seconds
            header = BlockHeader(session_id, b"", kind, version, digest, *times)
            yield SessionBlock(header, b"\1", b"" if version else b"\1")


def remove_session_file(directory: Path) -> None:
    for suffix in _FILE_SUFFIXES:
        (directory / f"{SESSION_FILE_NAME}{suffix}").unlink(missing_ok=True)


class SessionFile:
    """A store's change log. Damaged data is dropped: the other origins have a copy.

    The first write creates it. One thread at a time may use it.
    """

    def __init__(self, directory: Path) -> None:
        self._path = directory / SESSION_FILE_NAME
        self.needs_rewrite = False  # The next write must have every block.
        self.boot_id = read_boot_id()
        self.has_earlier_boot = False  # Whether a batch that has been read is of another boot.
        self._bodies: list[bytes] = []  # From `read_batches` until `merge_batches`.
        self._last_row_id: int | None = None  # Likewise.
        self._database: sqlite3.Connection | None = None
        self._rows: deque[tuple[int, int]] = deque()  # The store's next sequence, and a row ID.

    def load_blocks(self, store: SessionStore, max_pin_seconds: float | None) -> None:
        """Read the batches, and merge them as this machine's wall clock alone dates them."""
        offsets = {boot_id: resolve_offset([item]) for boot_id, item in self.read_batches().items()}
        self.merge_batches(store, max_pin_seconds, offsets)

    def read_batches(self) -> dict[str, ClockOffset]:
        """Return the offset of each clock that the batches name, by the last one that does.

        Raises ConfigurationError if the database may be intact but cannot be read.
        """
        offsets: dict[str, ClockOffset] = {}
        if not self._path.exists():
            return offsets
        row_id = 0
        try:
            rows = self._open_database().execute("SELECT sequence, body, checksum FROM batches")
            for row_id, body, checksum in rows:  # noqa: B007
                if isinstance(body, bytes) and blake3(body).digest() == checksum:
                    clocks = msgspec.msgpack.decode(body, type=_BatchClocks)
                    offset = self._estimate_offset(clocks)
                    for boot_id, seconds in (clocks.clock_offsets | {clocks.boot_id: 0.0}).items():
                        offsets.pop(boot_id, None)
                        offsets[boot_id] = offset.shift_clock(seconds)
                    self.has_earlier_boot |= clocks.boot_id != self.boot_id
                    self._bodies.append(body)
        except (sqlite3.Error, UnicodeDecodeError, ChecksumMismatchError) as error:
            self.close()
            # A corrupt schema or header can also give SQLITE_ERROR.
            primary_code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR) & 0xFF
            if primary_code in (*_CORRUPTION_CODES, sqlite3.SQLITE_ERROR):
                self._remove_database()
            elif primary_code != sqlite3.SQLITE_FULL:  # The schema of a new database did not fit.
                raise ConfigurationError(f"cannot read {self._path}: {error}") from error
            logger.error("cannot read sessions: path=%s error=%r", self._path, str(error))
        else:
            self._last_row_id = row_id
        return offsets

    def merge_batches(
        self, store: SessionStore, max_pin_seconds: float | None, offsets: Mapping[str, float]
    ) -> None:
        """Call this after `read_batches`, and before the first write.

        `offsets` are the clocks minus this one, by boot ID. A batch without one is dropped.
        `max_pin_seconds` is the lifetime of a session in format 1. An origin that has lost its log
        has none, and copies those sessions from its peers.
        """
        bodies, self._bodies = self._bodies, []

        def iterate_blocks() -> Iterator[tuple[SessionBlock, float]]:
            for body in bodies:
                batch = msgspec.msgpack.decode(body, type=_Batch)
                self.needs_rewrite |= bool(batch.records)
                if (offset_seconds := offsets.get(batch.boot_id)) is not None:
                    old_blocks = batch.convert_records(max_pin_seconds) if max_pin_seconds else ()
                    for block in (*batch.blocks, *old_blocks):
                        yield block, -offset_seconds

        store.merge_later_blocks(iterate_blocks())
        if self._last_row_id is not None:
            self._rows.append((store.next_sequence, self._last_row_id))

    def write_blocks(
        self,
        blocks: list[SessionBlock],
        sequences: range,
        clock_offsets: dict[str, float] | None = None,
    ) -> None:
        """Append the unsaved changes of a store that has `sequences`, and return after fsync.

        Also deletes the rows before them. Raises ChecksumMismatchError after it has removed a
        corrupt database.
        """
        obsolete_row_id = 0
        while self._rows and self._rows[0][0] <= sequences.start:
            _, obsolete_row_id = self._rows.popleft()
        clocks, row_id = (get_boot_seconds(), time.time(), clock_offsets or {}), 0
        try:
            with self._open_database() as database:
                if self.needs_rewrite:
                    database.execute("DELETE FROM batches")
                    self._rows.clear()
                    obsolete_row_id = 0
                for start in range(0, len(blocks) or 1, _MAX_ROW_BLOCK_COUNT):
                    row_blocks = blocks[start : start + _MAX_ROW_BLOCK_COUNT]
                    body = msgspec.msgpack.encode(_Batch(self.boot_id, *clocks, row_blocks))
                    cursor = database.execute(
                        "INSERT INTO batches VALUES (NULL, ?, ?)", (body, blake3(body).digest())
                    )
                    row_id = cursor.lastrowid or 0
                database.execute("DELETE FROM batches WHERE sequence <= ?", (obsolete_row_id,))
        except (sqlite3.Error, ChecksumMismatchError) as error:
            message = f"cannot write {self._path}: {error}"
            primary_code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            if isinstance(error, sqlite3.Error) and primary_code not in _CORRUPTION_CODES:
                raise InsufficientSpaceError(message) from error
            logger.error("replacing corrupt sessions: path=%s error=%r", self._path, str(error))
            self._remove_database()
            raise ChecksumMismatchError(message) from error
        self._rows.append((sequences.stop, row_id))
        self.needs_rewrite = False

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
        self._rows.clear()
        self.needs_rewrite = True
        remove_session_file(self._path.parent)

    def _estimate_offset(self, clocks: _BatchClocks) -> ClockOffset:
        """Return the offset of the batch's own boot clock."""
        min_seconds = clocks.boot_seconds - get_boot_seconds()
        if clocks.boot_id == self.boot_id:
            return ClockOffset(max(min_seconds, 0.0), max(min_seconds, 0.0))
        elapsed_seconds = time.time() - clocks.unix_seconds
        wall_seconds = min_seconds + elapsed_seconds if elapsed_seconds >= 0 else None
        return ClockOffset(min_seconds, wall_seconds)
