"""One origin's sessions. No I/O: the caller passes the time."""

import heapq
import secrets
import sys
from collections import Counter, deque
from typing import NamedTuple

from weightcast.errors import LimitExceededError, ProtocolError
from weightcast.fleet.messages import ChangeCursor
from weightcast.sessions.messages import EVALUATION_ID_PREFIX, SessionChanges, SessionRecord

MAX_SESSION_COUNT = 4_000_000  # Deleted sessions count until they would have expired.
MAX_FIELD_LENGTH = 128
CHANGE_PAGE_SIZE = 8192
# How long a tombstone outlives `max_pin_seconds`. It must exceed the difference between the ages
# that two origins have for one session, which the timeouts of their calls limit to a few seconds.
TOMBSTONE_GRACE_SECONDS = 60.0


class _StoredSession(NamedTuple):
    version: int
    digest: str
    creation_seconds: float


class SessionStore:
    """Merging is commutative and idempotent, so origins converge whatever the message order."""

    def __init__(self, max_session_count: int = MAX_SESSION_COUNT) -> None:
        self.open_counts: Counter[int] = Counter()  # By version.
        self.training_counts: Counter[int] = Counter()  # The same without evaluations.
        self._max_session_count = max_session_count
        self._sessions: dict[str, _StoredSession] = {}
        self._creation_heap: list[tuple[float, str]] = []
        self._expired_ids: deque[str] = deque()  # Tombstones that have left the heap.
        self._log_id = secrets.token_hex(8)
        self._changed_ids: list[str] = []
        self._trimmed_count = 0  # Changes before `_changed_ids[0]`.

    def merge_record(
        self, record: SessionRecord, now_seconds: float, *, is_limited: bool = True
    ) -> bool:
        """Return whether `record`, which had its age at `now_seconds`, changed the store."""
        session_id = record.session_id
        is_short = max(len(session_id), len(record.digest)) <= MAX_FIELD_LENGTH
        if not (is_short and record.version >= 0 and record.age_seconds >= 0):
            raise ProtocolError(f"invalid session record: {str(record)[:400]}")
        stored = self._sessions.get(session_id)
        if stored is None:
            if is_limited and len(self._creation_heap) >= self._max_session_count:
                raise LimitExceededError(
                    f"{self._max_session_count} sessions were created within max_pin_seconds"
                )
            stored = self._sessions[session_id] = _StoredSession(
                record.version, sys.intern(record.digest), now_seconds - record.age_seconds
            )
            heapq.heappush(self._creation_heap, (stored.creation_seconds, session_id))
            self._add_open_count(session_id, record.version, 1)
        elif record.version == 0 and stored.version != 0:
            self._close_session(session_id)
        else:
            return False
        self._changed_ids.append(session_id)
        return True

    def get_record(self, session_id: str, now_seconds: float) -> SessionRecord | None:
        if (stored := self._sessions.get(session_id)) is None:
            return None
        age_seconds = now_seconds - stored.creation_seconds
        return SessionRecord(session_id, stored.version, stored.digest, age_seconds)

    def get_session_ids(self) -> list[str]:
        return list(self._sessions)

    def read_changes(self, cursor: ChangeCursor, now_seconds: float) -> SessionChanges:
        """Return one page of the records that changed after `cursor`; all, for another log's."""
        start_index = max(cursor.sequence - self._trimmed_count, 0)
        if cursor.log_id != self._log_id:
            start_index = 0
        session_ids = self._changed_ids[start_index : start_index + CHANGE_PAGE_SIZE]
        records = [self.get_record(session_id, now_seconds) for session_id in session_ids]
        end_index = start_index + len(session_ids)
        return SessionChanges(
            [record for record in records if record is not None],
            ChangeCursor(self._log_id, self._trimmed_count + end_index),
            has_more=end_index < len(self._changed_ids),
        )

    def expire_sessions(
        self, max_age_seconds: float, now_seconds: float, grace_seconds: float = 0.0
    ) -> None:
        """An expired session is a tombstone for `grace_seconds`, and is then removed."""
        while self._creation_heap and now_seconds - self._creation_heap[0][0] >= max_age_seconds:
            _, session_id = heapq.heappop(self._creation_heap)
            self._close_session(session_id)
            self._expired_ids.append(session_id)
        while self._expired_ids:
            age_seconds = now_seconds - self._sessions[self._expired_ids[0]].creation_seconds
            if age_seconds < max_age_seconds + grace_seconds:
                break
            del self._sessions[self._expired_ids.popleft()]
        # Trimming moves the whole list, so it waits until a share of the list has expired.
        trim_count = len(self._changed_ids) // 8
        if not any(self._changed_ids[i] in self._sessions for i in reversed(range(trim_count))):
            del self._changed_ids[:trim_count]
            self._trimmed_count += trim_count

    def _close_session(self, session_id: str) -> None:
        stored = self._sessions[session_id]
        self._add_open_count(session_id, stored.version, -1)
        self._sessions[session_id] = _StoredSession(0, "", stored.creation_seconds)

    def _add_open_count(self, session_id: str, version: int, increment: int) -> None:
        counters = [self.open_counts]
        if not session_id.startswith(EVALUATION_ID_PREFIX):
            counters.append(self.training_counts)
        for counts in counters if version else ():
            counts[version] += increment
            if not counts[version]:
                del counts[version]
