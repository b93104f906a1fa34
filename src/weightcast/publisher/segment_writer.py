"""Writes one rank's payloads to the archive's storage while the encoders produce them."""

import threading
import time
from collections.abc import Callable
from functools import partial

from weightcast.archive.objects.bucket import Bucket, retry_until
from weightcast.archive.objects.packs import SEGMENT_SIZE, SEGMENT_STRIDE, PackName
from weightcast.archive.pack import ChunkRecord
from weightcast.config import MIB
from weightcast.errors import StorageUnavailableError
from weightcast.publisher.link_speed import MAX_SLOW_LINK_RATE
from weightcast.store.interface import PayloadHeader

# The commit waits for the last segment, which a sparse update therefore keeps small.
SPARSE_SEGMENT_SIZE = 8 * MIB
MAX_REQUEST_COUNT = 8  # Each holds one segment in memory.


class SegmentWriter:
    """Thread-safe. A failed request is repeated until `is_expired()` or `close`."""

    def __init__(
        self, bucket: Bucket, name: PackName, is_expired: Callable[[], bool], *, is_sparse: bool
    ) -> None:
        self.records: dict[int, ChunkRecord] = {}  # By chunk index.
        self.stored_bytes = 0
        self.error: Exception | None = None  # Of a request that is not repeated.
        self.retry_cause = ""  # Of the last failed request, until one succeeds.
        self._bucket = bucket
        self._name = name
        self._is_expired = is_expired
        self._segment_size = SPARSE_SEGMENT_SIZE if is_sparse else SEGMENT_SIZE
        self._payloads: list[bytes | memoryview] = []  # Of the open segment.
        self._number = self._size = 0
        self._request_count = 0
        self._is_closed = False
        self._start_seconds = time.monotonic()
        self._condition = threading.Condition()

    def is_limited_by_link(self) -> bool:
        """Return whether segments accumulate, at a rate at which compression pays."""
        max_bytes = MAX_SLOW_LINK_RATE * (time.monotonic() - self._start_seconds)
        return self._request_count > MAX_REQUEST_COUNT // 2 and self.stored_bytes < max_bytes

    def add_payload(
        self, index: int, header: PayloadHeader, payload: bytes | memoryview, timeout_seconds: float
    ) -> bool:
        """Return False, and add nothing, if no request becomes free within `timeout_seconds`."""
        with self._condition:
            if not self._condition.wait_for(self._has_capacity, timeout_seconds):
                return False
            if not self._payloads:
                self._number, self._size = index, 0
            offset = self._number * SEGMENT_STRIDE + self._size
            self.records[index] = ChunkRecord(offset, len(payload), header.encoding, header.digest)
            self._payloads.append(payload)
            self._size += len(payload)
            if self._size >= self._segment_size:
                self._start_request()
            return True

    def flush_segments(self, timeout_seconds: float) -> bool:
        """Return whether every payload is durable within `timeout_seconds`."""
        with self._condition:
            if self._payloads:
                self._start_request()
            is_idle = self._condition.wait_for(lambda: not self._request_count, timeout_seconds)
            return is_idle and self.error is None

    def close(self) -> None:
        self._is_closed = True

    def _has_capacity(self) -> bool:
        return self._request_count < MAX_REQUEST_COUNT

    def _start_request(self) -> None:
        """A daemon thread, because a stalled request must not delay the learner's exit."""
        write = partial(self._write_segment, self._number, self._payloads)
        threading.Thread(target=write, name="weightcast-segment", daemon=True).start()
        self._request_count += 1
        self._payloads = []

    def _write_segment(self, number: int, payloads: list[bytes | memoryview]) -> None:
        def write_once() -> None:
            try:
                self._bucket.write_object(self._name.get_segment_name(number), payloads)
            except StorageUnavailableError as error:
                self.retry_cause = str(error)
                raise
            self.retry_cause = ""

        try:
            retry_until(write_once, lambda: self._is_closed or self._is_expired())
        except Exception as error:
            self.error = error
        with self._condition:
            self.stored_bytes += sum(map(len, payloads))
            self._request_count -= 1
            self._condition.notify_all()
