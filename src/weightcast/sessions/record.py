"""One session of a block, and its ID. No I/O."""

import hmac
import re
import struct
from hashlib import blake2b

import msgspec

from weightcast.sessions.messages import BLOCK_SESSION_COUNT, BlockHeader, SessionKind
from weightcast.system.runtime import get_boot_seconds

BLOCK_ID_BYTES = 12
_SIGNATURE_BYTES = 12
# The block's ID, the index, the start relative to the block's start, and the lifetime.
_ID_FIELDS = struct.Struct(f"<{BLOCK_ID_BYTES}sHdd")
_ID_PATTERN = re.compile(f"[0-9a-f]{{{2 * (_ID_FIELDS.size + _SIGNATURE_BYTES)}}}")
_FORMAT_1_ID_PATTERN = re.compile("(eval-)?[0-9a-f]{32}")  # It is the ID of a block of one session.


class SessionRecord(msgspec.Struct, frozen=True):
    session_id: str
    header: BlockHeader  # On this process's clock.
    session_index: int
    start_seconds: float
    lifetime_seconds: float

    @property
    def version(self) -> int:
        return self.header.version

    @property
    def digest(self) -> str:
        return self.header.digest

    @property
    def is_evaluation(self) -> bool:
        return self.header.kind is SessionKind.EVALUATION

    @property
    def age_seconds(self) -> float:
        return get_boot_seconds() - self.start_seconds

    @property
    def remaining_seconds(self) -> float:
        return self.lifetime_seconds - self.age_seconds


def create_record(
    header: BlockHeader, index: int, start_seconds: float, lifetime_seconds: float
) -> SessionRecord:
    fields = _ID_FIELDS.pack(
        bytes.fromhex(header.block_id),
        index,
        start_seconds - header.start_seconds,
        lifetime_seconds,
    )
    session_id = (fields + _sign_fields(header, fields)).hex()
    return SessionRecord(session_id, header, index, start_seconds, lifetime_seconds)


def locate_session(session_id: str) -> tuple[str, int] | None:
    """Return the unverified block ID and index, or None if `session_id` is malformed."""
    if not _ID_PATTERN.fullmatch(session_id):
        return (session_id, 0) if _FORMAT_1_ID_PATTERN.fullmatch(session_id) else None
    block_id, index, _, _ = _ID_FIELDS.unpack_from(bytes.fromhex(session_id))
    return (block_id.hex(), index) if index < BLOCK_SESSION_COUNT else None


def verify_session(session_id: str, header: BlockHeader) -> SessionRecord | None:
    """Return None unless the block that `locate_session` has named issued `session_id`."""
    index, offset_seconds, lifetime_seconds = 0, 0.0, header.lifetime_seconds
    if session_id != header.block_id:
        content = bytes.fromhex(session_id)
        fields, signature = content[: _ID_FIELDS.size], content[_ID_FIELDS.size :]
        if not hmac.compare_digest(signature, _sign_fields(header, fields)):
            return None
        _, index, offset_seconds, lifetime_seconds = _ID_FIELDS.unpack(fields)
    start_seconds = header.start_seconds + offset_seconds
    return SessionRecord(session_id, header, index, start_seconds, lifetime_seconds)


def _sign_fields(header: BlockHeader, fields: bytes) -> bytes:
    return blake2b(fields, key=header.key, digest_size=_SIGNATURE_BYTES).digest()
