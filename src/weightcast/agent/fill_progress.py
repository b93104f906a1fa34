"""When a host's fill of a slot with an old version last progressed. No I/O."""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager

MAX_REPEATED_READ_COUNT = 3  # Bytes that this many unfinished attempts have read are no progress.
ATTEMPT_EXPIRY_SECONDS = 60.0  # Without another attempt. Later requests then start a new count.


class FillProgress:
    """For one fill at a time."""

    def __init__(self) -> None:
        self._progress_seconds = -math.inf
        self._offset = self._min_offset = 0  # Of the running read.
        # By version: when the last unfinished attempt ended, and the highest offsets, ascending.
        self._attempts: dict[int, tuple[float, list[int]]] = {}

    def get_idle_seconds(self) -> float:
        return max(time.monotonic() - self._progress_seconds, 0.0)

    @contextmanager
    def track_rebuild(self) -> Iterator[None]:
        """A rebuild from the history is local, so it progresses until it ends."""
        self._progress_seconds = math.inf
        try:
            yield
        finally:
            self._progress_seconds = time.monotonic()

    @contextmanager
    def track_read(self, version: int) -> Iterator[None]:
        """Call `record_offset` within it. An exception ends the attempt unfinished."""
        min_seconds = time.monotonic() - ATTEMPT_EXPIRY_SECONDS
        self._attempts = {v: item for v, item in self._attempts.items() if item[0] > min_seconds}
        _, end_offsets = self._attempts.pop(version, (0.0, [0] * MAX_REPEATED_READ_COUNT))
        self._offset, self._min_offset = 0, end_offsets[0]
        try:
            yield
        except BaseException:
            self._attempts[version] = time.monotonic(), sorted([*end_offsets, self._offset])[1:]
            raise

    def record_offset(self, offset: int) -> None:
        if offset > max(self._offset, self._min_offset):
            self._progress_seconds = time.monotonic()
        self._offset = max(self._offset, offset)
