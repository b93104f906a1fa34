"""Messages about sessions."""

import msgspec

from weightcast.fleet.messages import ChangeCursor

EVALUATION_ID_PREFIX = "eval-"  # Of a session that was created with `weight_version`.


class SessionRecord(msgspec.Struct, frozen=True, array_like=True):
    session_id: str
    version: int  # 0 marks a deleted session, and wins over any other record.
    digest: str
    age_seconds: float  # When it was sent: machines share no clock.


class WriteSession(msgspec.Struct, frozen=True):
    record: SessionRecord


class ReadSession(msgspec.Struct, frozen=True):
    session_id: str


class ReadSessionChanges(msgspec.Struct, frozen=True):
    """One origin follows another's changes, so a write that it missed reaches it."""

    cursor: ChangeCursor


class SessionChanges(msgspec.Struct, frozen=True):
    records: list[SessionRecord]
    cursor: ChangeCursor
    has_more: bool


class SessionRecords(msgspec.Struct, frozen=True):
    records: list[SessionRecord]
