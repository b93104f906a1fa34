"""The progress that a host reports of its reloads. Requests wait while it grows. No I/O."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

from weightcast.fleet.keepers import MAX_FAILED_RELOAD_COUNT

MAX_VERSION_COUNT = 64


class ReloadAttempts:
    """Bytes that MAX_FAILED_RELOAD_COUNT attempts have read without success are no progress.

    Cancelled attempts count, because each publish or new plan may cancel the next one too.
    """

    def __init__(self) -> None:
        self.reported_bytes = 0
        self._end_offsets: dict[int, list[int]] = {}  # By version: the highest ones, ascending.

    @contextmanager
    def track_attempt(self, version: int) -> Iterator[Callable[[int], None]]:
        """Call the result with the number of bytes that the attempt has read."""
        end_offsets = self._end_offsets.pop(version, [0] * MAX_FAILED_RELOAD_COUNT)
        repeated_bytes = end_offsets[0]

        def record_bytes(done_bytes: int) -> None:
            end_offsets[0] = max(end_offsets[0], done_bytes)
            self.reported_bytes = max(done_bytes - repeated_bytes, 0)

        try:
            yield record_bytes
        finally:
            self._end_offsets[version] = sorted(end_offsets)
            if len(self._end_offsets) > MAX_VERSION_COUNT:
                del self._end_offsets[next(iter(self._end_offsets))]

    def forget_version(self, version: int) -> None:
        del self._end_offsets[version]
