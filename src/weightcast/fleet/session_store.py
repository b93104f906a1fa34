"""One origin's sessions. No I/O: the caller passes the time."""

import heapq
import sys
import zlib
from collections import Counter
from typing import NamedTuple

from weightcast.errors import LimitExceededError, ProtocolError
from weightcast.fleet.messages import SessionRecord

SHARD_COUNT = 256  # The unit in which one origin copies records from another.
MAX_SESSION_COUNT = 4_000_000  # Deleted sessions count until they would have expired.
MAX_FIELD_LENGTH = 128


class _StoredSession(NamedTuple):
    version: int
    digest: str
    creation_seconds: float


class SessionStore:
    """Merging is commutative and idempotent, so origins converge whatever the message order."""

    def __init__(self, max_session_count: int = MAX_SESSION_COUNT) -> None:
        self.open_counts: Counter[int] = Counter()  # By version.
        self._max_session_count = max_session_count
        self._shards: list[dict[str, _StoredSession]] = [{} for _ in range(SHARD_COUNT)]
        self._creation_heap: list[tuple[float, str]] = []

    def merge_record(self, record: SessionRecord, now_seconds: float) -> bool:
        """Return whether `record` was news."""
        is_short = max(len(record.session_id), len(record.digest)) <= MAX_FIELD_LENGTH
        if not (is_short and record.version >= 0 and record.age_seconds >= 0):
            raise ProtocolError(f"invalid session record: {str(record)[:400]}")
        shard = self._get_shard(record.session_id)
        stored = shard.get(record.session_id)
        if stored is None:
            if len(self._creation_heap) >= self._max_session_count:
                raise LimitExceededError(
                    f"{self._max_session_count} sessions were created within max_pin_seconds"
                )
            stored = shard[record.session_id] = _StoredSession(
                record.version, sys.intern(record.digest), now_seconds - record.age_seconds
            )
            heapq.heappush(self._creation_heap, (stored.creation_seconds, record.session_id))
            self._add_open_count(record.version, 1)
        elif record.version == 0 and stored.version != 0:
            self._add_open_count(stored.version, -1)
            shard[record.session_id] = _StoredSession(0, "", stored.creation_seconds)
        else:
            return False
        return True

    def get_record(self, session_id: str, now_seconds: float) -> SessionRecord | None:
        stored = self._get_shard(session_id).get(session_id)
        return None if stored is None else _build_record(session_id, stored, now_seconds)

    def list_shard(self, shard_index: int, now_seconds: float) -> list[SessionRecord]:
        shard = self._shards[shard_index % SHARD_COUNT]
        return [_build_record(key, stored, now_seconds) for key, stored in shard.items()]

    def expire_sessions(self, max_age_seconds: float, now_seconds: float) -> None:
        while self._creation_heap and now_seconds - self._creation_heap[0][0] >= max_age_seconds:
            _, session_id = heapq.heappop(self._creation_heap)
            self._add_open_count(self._get_shard(session_id).pop(session_id).version, -1)

    def _get_shard(self, session_id: str) -> dict[str, _StoredSession]:
        return self._shards[zlib.crc32(session_id.encode()) % SHARD_COUNT]

    def _add_open_count(self, version: int, increment: int) -> None:
        if version:
            self.open_counts[version] += increment
            if not self.open_counts[version]:
                del self.open_counts[version]


def _build_record(session_id: str, stored: _StoredSession, now_seconds: float) -> SessionRecord:
    age_seconds = now_seconds - stored.creation_seconds
    return SessionRecord(session_id, stored.version, stored.digest, age_seconds)
