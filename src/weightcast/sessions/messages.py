"""Messages about sessions."""

import msgspec

from weightcast.fleet.messages import ChangeCursor

EVALUATION_ID_PREFIX = "eval-"  # Of a session that was created with `weight_version`.


class SessionRecord(msgspec.Struct, frozen=True, array_like=True):
    session_id: str
    version: int  # 0 marks a deleted or expired session, and wins over any other record.
    digest: str
    age_seconds: float  # When it was sent: machines share no clock.


class ReadSessionClock(msgspec.Struct, frozen=True):
    """Precedes the creation of a session, on the same connection. It also dates resume tokens."""


class SessionClock(msgspec.Struct, frozen=True):
    boot_seconds: float
    boot_id: str = ""


class WriteSession(msgspec.Struct, frozen=True):
    cluster_id: str
    record: SessionRecord
    # The receiver's clock when the record had its age, so that a delayed message does not extend
    # the session. A deletion needs none.
    clock: SessionClock | None = None


class ReadSession(msgspec.Struct, frozen=True):
    cluster_id: str
    session_id: str


class ReadSessionChanges(msgspec.Struct, frozen=True):
    """One origin follows another's changes, so a write that it missed reaches it."""

    cluster_id: str
    cursor: ChangeCursor


class SessionChanges(msgspec.Struct, frozen=True):
    records: list[SessionRecord]
    cursor: ChangeCursor
    has_more: bool


class SessionRecords(msgspec.Struct, frozen=True):
    records: list[SessionRecord]
