"""What an archive's retention carries across a restart. Every function blocks."""

import logging
import zlib
from pathlib import Path
from typing import Self

import msgspec

from weightcast.archive.retention import PinHorizon
from weightcast.config import EVALUATION_GRACE_SECONDS, MAX_VERSION_LAG

logger = logging.getLogger(__name__)

MARKS_FILE_NAME = "retention.json"
# Format 1 has the first two fields, and no checksum.
# Format 2 has no `inventory`, and no reservation in `peak_bytes`.
MARKS_FORMAT_VERSION = 3


class Inventory(msgspec.Struct, frozen=True):
    """What an origin's data directory held, so that `restore` can tell what a backup has lost."""

    log_version: int = 0  # The last durable entry's.
    stored_ranges: list[tuple[int, int]] = []  # The first and the last version of each.


class RetentionMarks(msgspec.Struct, frozen=True):
    """Saved without fsync: lost ages make the archive keep more, and sessions hold the pins."""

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
    inventory: Inventory | msgspec.UnsetType = msgspec.UNSET  # Unset, it changes no checksum.

    @property
    def reserved_peak_bytes(self) -> int:
        """`peak_bytes` if that includes the space for the next upload, and otherwise 0."""
        return self.peak_bytes if self.format_version >= 3 else 0

    def add_ages(self, horizon: PinHorizon, boot_id: str, now_seconds: float) -> Self:
        ages = horizon.list_head_ages(now_seconds)
        return msgspec.structs.replace(
            self, head_ages=ages, boot_id=boot_id, boot_seconds=now_seconds
        )

    def matches_log(self, head_version: int) -> bool:
        """Higher marks are damaged or newer than a restored log, and would unprotect the head."""
        return (
            self.first_protected_version <= max(1, head_version - MAX_VERSION_LAG)
            and self.head_version <= head_version
        )

    def restore_horizon(
        self,
        horizon: PinHorizon,
        boot_id: str,
        now_seconds: float,
        pin_lifetime_seconds: float = EVALUATION_GRACE_SECONDS,
    ) -> None:
        horizon.record_pins(self.pinned_versions, now_seconds, pin_lifetime_seconds)
        horizon.raise_to(self.first_protected_version)
        saved_seconds = self.boot_seconds if self.boot_id == boot_id else now_seconds
        horizon.merge_head_ages(self.head_ages, min(saved_seconds, now_seconds))


def _add_checksum(marks: RetentionMarks, format_version: int) -> RetentionMarks:
    marks = msgspec.structs.replace(marks, format_version=format_version, checksum=0)
    return msgspec.structs.replace(marks, checksum=zlib.crc32(msgspec.json.encode(marks)))


def encode_marks(marks: RetentionMarks) -> bytes:
    return msgspec.json.encode(_add_checksum(marks, MARKS_FORMAT_VERSION))


def decode_marks(content: bytes) -> RetentionMarks:
    """Return the defaults if `content` is damaged."""
    try:
        marks = msgspec.json.decode(content, type=RetentionMarks)
    except (ValueError, msgspec.DecodeError):
        return RetentionMarks()
    if marks.format_version == 1:
        return RetentionMarks(marks.cluster_id, marks.first_protected_version)
    format_version = min(marks.format_version, MARKS_FORMAT_VERSION)
    return marks if marks == _add_checksum(marks, format_version) else RetentionMarks()


def read_marks(directory: Path) -> RetentionMarks:
    try:
        return decode_marks((directory / MARKS_FILE_NAME).read_bytes())
    except OSError:
        return RetentionMarks()


def write_marks(directory: Path, marks: RetentionMarks) -> None:
    """On a full disk, the previous marks stay."""
    path = directory / MARKS_FILE_NAME
    temporary_path = path.with_suffix(".json.new")
    try:
        temporary_path.touch(mode=0o600)
        temporary_path.write_bytes(encode_marks(marks))
        temporary_path.replace(path)
    except OSError as error:
        logger.warning("cannot save marks: path=%s error=%r", path, error.strerror)
