"""Carries an origin's lease table from a clean stop to its next start. Every function blocks."""

import contextlib
import logging
from pathlib import Path

import msgspec
from blake3 import blake3

from weightcast.errors import ConfigurationError
from weightcast.log.messages import LeaseRecord
from weightcast.log.storage import LOG_FILE_NAME
from weightcast.system.directories import sync_directory

logger = logging.getLogger(__name__)

LEASE_FILE_NAME = "leases"
_FORMAT_NAME = "weightcast leases 1"


def _compute_checksum(directory: Path, body: bytes) -> bytes:
    """It covers the log file's inode and change time, so it fails in a copy of `directory`."""
    status = (directory / LOG_FILE_NAME).stat()
    return blake3(f"{_FORMAT_NAME} {status.st_ino} {status.st_ctime_ns} ".encode() + body).digest()


def save_leases(directory: Path, records: tuple[LeaseRecord, ...]) -> None:
    """Call it after the last grant, with the log file closed. A lost file costs only time."""
    body = msgspec.msgpack.encode(records)
    try:
        (path := directory / LEASE_FILE_NAME).touch(mode=0o600)
        path.write_bytes(_compute_checksum(directory, body) + body)
    except OSError as error:
        logger.warning("cannot save the leases: directory=%s error=%r", directory, str(error))


def consume_leases(directory: Path) -> tuple[LeaseRecord, ...] | None:
    """Return the saved leases, or None if they are unknown. Call it before opening the log file.

    The file is removed durably, because the next grant makes it incomplete.
    """
    path = directory / LEASE_FILE_NAME
    try:
        content = path.read_bytes()
        path.unlink()
        sync_directory(directory)
    except FileNotFoundError:
        return None
    except OSError as error:
        raise ConfigurationError(f"cannot read and remove {path}: {error.strerror}") from error
    checksum, body = content[: blake3.digest_size], content[blake3.digest_size :]
    with contextlib.suppress(OSError):
        if checksum == _compute_checksum(directory, body):
            return msgspec.msgpack.decode(body, type=tuple[LeaseRecord, ...])
    return None
