"""Carries an origin's lease table from a clean stop to its next start. Every function blocks.

A rollback of the disk brings back a table that a start has already consumed, and nothing on that
disk can show this. So a table counts only with its marker, an empty file in the machine's memory.
"""

import contextlib
import logging
import os
import secrets
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3

from weightcast.config import MODELS_DIRECTORY_NAME
from weightcast.errors import ConfigurationError
from weightcast.log.messages import LeaseRecord
from weightcast.log.storage import LOG_FILE_NAME
from weightcast.system.directories import sync_directory
from weightcast.system.runtime import get_boot_seconds, read_boot_id

logger = logging.getLogger(__name__)

LEASE_FILE_NAME = "leases"
MARKER_DIRECTORY = Path("/dev/shm")
_MARKER_PREFIX = "weightcast-leases-"
_FORMAT_NAME = "weightcast leases 2"  # Format 1 has no marker, so its table counts as unknown.


class SavedTable(NamedTuple):
    records: tuple[LeaseRecord, ...] | None = None  # None if the leases are unknown.
    generation_id: str | None = None  # Of the archive on storage, when the table was saved.


class _SavedLeases(msgspec.Struct, frozen=True):
    marker_id: bytes
    boot_id: str
    boot_seconds: float
    records: tuple[LeaseRecord, ...]
    generation_id: str | None = None

    @property
    def marker_path(self) -> Path:
        return MARKER_DIRECTORY / f"{_MARKER_PREFIX}{self.marker_id.hex()}"


def _hash_path(directory: Path) -> bytes:
    """All models of one origin share the result."""
    if directory.parent.name == MODELS_DIRECTORY_NAME:
        directory = directory.parent.parent
    return blake3(bytes(directory.resolve())).digest(8)


def get_marker_pattern(directory: Path) -> str:
    """Return a glob pattern for the markers of the origin in `directory`."""
    return f"{MARKER_DIRECTORY}/{_MARKER_PREFIX}{_hash_path(directory).hex()}*"


def _compute_checksum(directory: Path, body: bytes) -> bytes:
    """It covers the log file's inode and change time, so it fails in a copy of `directory`."""
    status = (directory / LOG_FILE_NAME).stat()
    return blake3(f"{_FORMAT_NAME} {status.st_ino} {status.st_ctime_ns} ".encode() + body).digest()


def save_leases(
    directory: Path, records: tuple[LeaseRecord, ...], generation_id: str | None = None
) -> None:
    """Call it after the last grant, with the log file closed. A lost file costs only time."""
    marker_id = _hash_path(directory) + secrets.token_bytes(16)
    saved = _SavedLeases(marker_id, read_boot_id(), get_boot_seconds(), records, generation_id)
    body = msgspec.msgpack.encode(saved)
    try:
        (path := directory / LEASE_FILE_NAME).touch(mode=0o600)
        path.write_bytes(_compute_checksum(directory, body) + body)
        saved.marker_path.touch(mode=0o600, exist_ok=False)
    except OSError as error:
        logger.warning("cannot save the leases: directory=%s error=%r", directory, str(error))


def consume_leases(directory: Path) -> SavedTable:
    """Return the table of the last clean stop. Call it before opening the log file.

    The file is removed durably, because the next grant makes it incomplete.
    """
    path = directory / LEASE_FILE_NAME
    try:
        content = path.read_bytes()
        path.unlink()
        sync_directory(directory)
    except FileNotFoundError:
        return SavedTable()
    except OSError as error:
        raise ConfigurationError(f"cannot read and remove {path}: {error.strerror}") from error
    checksum, body = content[: blake3.digest_size], content[blake3.digest_size :]
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        saved = msgspec.msgpack.decode(body, type=_SavedLeases)
        is_own_marker = saved.marker_path.lstat().st_uid == os.geteuid()
        saved.marker_path.unlink()
        is_current = is_own_marker and saved.boot_id == read_boot_id()
        if is_current and checksum == _compute_checksum(directory, body):
            elapsed_seconds = max(0.0, get_boot_seconds() - saved.boot_seconds)
            records = tuple(
                msgspec.structs.replace(record, remaining_seconds=remaining_seconds)
                for record in saved.records
                if (remaining_seconds := record.remaining_seconds - elapsed_seconds) > 0
            )
            return SavedTable(records, saved.generation_id)
    return SavedTable()
