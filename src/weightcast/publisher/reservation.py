"""Releases the Publisher's lock even if a signal handler raises at any point of a publish call."""

import contextlib
import threading
from collections.abc import Iterator

from weightcast.publisher.snapshot import Snapshot


class PublishReservation:
    """The lock and the snapshot of one call. Its caller releases them, or hands them over."""

    def __init__(self, lock: threading.Lock) -> None:
        self.snapshot: Snapshot | None = None
        self.is_handed_over = False  # To a thread that no signal handler interrupts.
        self._lock = lock
        self._lock_results: list[bool] = []

    def acquire_lock(self, timeout_seconds: float) -> bool:
        # One call acquires the lock and records that, so no handler runs in between.
        self._lock_results.extend(map(self._lock.acquire, [True], [timeout_seconds]))
        return self._lock_results[-1]

    @contextlib.contextmanager
    def release_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self.release()
            raise

    def release(self) -> None:
        """Does nothing a second time."""
        if any(self._lock_results):
            try:
                if self.snapshot is not None:
                    self.snapshot.release()
            finally:
                self._lock_results = []
                self._lock.release()
