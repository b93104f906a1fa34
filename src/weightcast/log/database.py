"""Opens an origin's SQLite files: durable commits, and a format version that is stored twice."""

import contextlib
import sqlite3
from pathlib import Path

from weightcast.errors import ChecksumMismatchError, ConfigurationError

_WRITE_VERSION_OFFSET, _MAX_WRITE_VERSION = 18, 2  # Of SQLite's file header.


def open_database(path: Path, format_version: int, schema: str) -> sqlite3.Connection:
    """Open or create `path`. An earlier format must be valid as it is; only its number is raised.

    Raises ChecksumMismatchError if the header is corrupt.
    """
    _make_private(path)
    _check_write_version(path)
    database = sqlite3.connect(path, check_same_thread=False)
    try:
        database.execute("PRAGMA locking_mode = EXCLUSIVE")  # WAL without a mapped index.
        database.execute("PRAGMA journal_mode = WAL")
        database.execute("PRAGMA synchronous = FULL")
        (stored_version,) = database.execute("PRAGMA user_version").fetchone()
        (version_copy,) = database.execute("PRAGMA application_id").fetchone()
        # The first files of format 1 have no copy.
        if 0 <= stored_version < format_version and version_copy in (0, stored_version):
            database.executescript(
                f"BEGIN; {'' if stored_version else schema} "
                f"PRAGMA user_version = {format_version}; "
                f"PRAGMA application_id = {format_version}; COMMIT;"
            )
        elif stored_version != format_version:
            if stored_version != version_copy:
                raise ChecksumMismatchError(f"the header has {stored_version=} and {version_copy=}")
            raise ConfigurationError(
                f"{path} has format_version={stored_version}; this release reads {format_version}"
            )
    except BaseException:
        database.close()
        raise
    return database


def _check_write_version(path: Path) -> None:
    """With a higher one, SQLite reports a read-only database instead of a corrupt one."""
    with contextlib.suppress(OSError), path.open("rb") as file:  # SQLite reports the cause.
        file.seek(_WRITE_VERSION_OFFSET)
        if (write_version := int.from_bytes(file.read(1))) > _MAX_WRITE_VERSION:
            raise ChecksumMismatchError(f"the header has {write_version=}")


def _make_private(path: Path) -> None:
    """SQLite would let every user read a new file. A new write-ahead log copies the file's mode."""
    with contextlib.suppress(OSError):  # There is no such log, or SQLite reports the cause.
        path.touch(mode=0o600)
        path.chmod(0o600)
        path.with_name(f"{path.name}-wal").chmod(0o600)
