"""The backlog and the rate of one upload, from the counts of bytes added and bytes sent."""

import threading
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

RATE_WINDOW_SECONDS = 0.1
_MIN_ELAPSED_SECONDS = 0.005  # The first bytes only fill socket buffers.


class LinkState(NamedTuple):
    backlog_size: int  # Bytes added and not yet sent. Resent chunks make it an underestimate.
    rate: float  # Recent bytes per second.
    is_rate_stable: bool  # Whether `rate` covers a whole window.


class LinkMeter:
    """Thread-safe."""

    def __init__(
        self,
        get_uploaded_bytes: Callable[[], int],
        get_seconds: Callable[[], float] = time.monotonic,
    ) -> None:
        self._get_uploaded_bytes = get_uploaded_bytes
        self._get_seconds = get_seconds
        self._initial_bytes = get_uploaded_bytes()
        self.added_bytes = 0
        self._samples: deque[tuple[float, int]] = deque()
        self._lock = threading.Lock()

    def add_payload(self, length: int) -> None:
        with self._lock:
            self.added_bytes += length

    def get_backlog_size(self) -> int:
        return self.added_bytes - (self._get_uploaded_bytes() - self._initial_bytes)

    def get_sent_fraction(self) -> float:
        sent_bytes = self._get_uploaded_bytes() - self._initial_bytes
        return min(1.0, sent_bytes / max(1, self.added_bytes))

    def read_state(self) -> LinkState:
        with self._lock:
            now, sent_bytes = self._get_seconds(), self._get_uploaded_bytes() - self._initial_bytes
            backlog_size = self.added_bytes - sent_bytes
            if sent_bytes == 0:
                return LinkState(backlog_size, 0.0, False)
            self._samples.append((now, sent_bytes))
            while len(self._samples) > 1 and now - self._samples[1][0] >= RATE_WINDOW_SECONDS:
                self._samples.popleft()
            start_seconds, start_bytes = self._samples[0]
        elapsed_seconds = max(now - start_seconds, _MIN_ELAPSED_SECONDS)
        rate = (sent_bytes - start_bytes) / elapsed_seconds
        return LinkState(backlog_size, rate, elapsed_seconds >= RATE_WINDOW_SECONDS)
