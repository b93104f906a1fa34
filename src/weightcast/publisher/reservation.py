"""Releases the Publisher's lock even if a signal handler raises at any point of a publish call."""

import threading

from weightcast.publisher.snapshot import Snapshot


class PublishReservation:
    """The lock and the snapshot of one call. The first thread to take ownership releases them."""

    def __init__(self, lock: threading.Lock) -> None:
        self.snapshot: Snapshot | None = None
        self._lock = lock
        self._lock_results: list[bool] = []
        self._thread_ids: list[int] = []

    def acquire_lock(self, timeout_seconds: float) -> bool:
        # One call acquires the lock and records that, so no handler runs in between.
        self._lock_results.extend(map(self._lock.acquire, [True], [timeout_seconds]))
        return self._lock_results[0]

    def take_ownership(self) -> bool:
        """Return whether this thread is the owner."""
        self._thread_ids.append(thread_id := threading.get_ident())
        return self._thread_ids[0] == thread_id

    def release(self) -> None:
        """Does nothing on another thread than the owner, or a second time."""
        if self.take_ownership() and any(self._lock_results):
            try:
                if self.snapshot is not None:
                    self.snapshot.release()
            finally:
                self._lock_results = []
                self._lock.release()
