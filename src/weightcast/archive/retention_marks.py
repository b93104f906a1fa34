"""What an archive's retention carries across a restart. Every function blocks."""

import logging
import zlib
from pathlib import Path

import msgspec

logger = logging.getLogger(__name__)

MARKS_FILE_NAME = "retention.json"
MARKS_FORMAT_VERSION = 2  # Format 1 has the first two fields, and no checksum.


class RetentionMarks(msgspec.Struct, frozen=True):
    """Saved without fsync: lost or outdated marks only make the archive keep more."""

    cluster_id: str = ""
    first_protected_version: int = 1
    head_version: int = 0
    pinned_versions: list[int] = []
    peak_bytes: int = 0
    head_ages: list[tuple[float, int]] = []  # See PinHorizon. As of `boot_seconds`.
    boot_id: str = ""
    boot_seconds: float = 0.0
    format_version: int = 1
    checksum: int = 0


def _add_checksum(marks: RetentionMarks) -> RetentionMarks:
    marks = msgspec.structs.replace(marks, format_version=MARKS_FORMAT_VERSION, checksum=0)
    return msgspec.structs.replace(marks, checksum=zlib.crc32(msgspec.json.encode(marks)))


def read_marks(directory: Path) -> RetentionMarks:
    """Return the defaults if the file is missing or damaged."""
    try:
        marks = msgspec.json.decode((directory / MARKS_FILE_NAME).read_bytes(), type=RetentionMarks)
    except (OSError, ValueError, msgspec.DecodeError):
        return RetentionMarks()
    if marks.format_version == 1:
        return RetentionMarks(marks.cluster_id, marks.first_protected_version)
    return marks if marks == _add_checksum(marks) else RetentionMarks()


def write_marks(directory: Path, marks: RetentionMarks) -> None:
    """On a full disk, the previous marks stay."""
    path = directory / MARKS_FILE_NAME
    temporary_path = path.with_suffix(".json.new")
    try:
        temporary_path.touch(mode=0o600)
        temporary_path.write_bytes(msgspec.json.encode(_add_checksum(marks)))
        temporary_path.replace(path)
    except OSError as error:
        logger.warning("cannot save marks: path=%s error=%r", path, error.strerror)
