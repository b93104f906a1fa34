"""Writes one rank's payloads to the archive's storage while the encoders produce them."""

import contextlib
import statistics
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from weightcast.archive.objects.bucket import Bucket, retry_until
from weightcast.archive.objects.packs import SEGMENT_STRIDE, PackName
from weightcast.archive.objects.parity import append_parity
from weightcast.archive.pack import ChunkRecord
from weightcast.config import MIB
from weightcast.errors import StorageUnavailableError
from weightcast.publisher.link_speed import MAX_SLOW_LINK_RATE
from weightcast.store.interface import PayloadHeader
from weightcast.system.threads import ThreadLimitError, start_daemon_thread

DENSE_SEGMENT_SIZE = 16 * MIB
SPARSE_SEGMENT_SIZE = 2 * MIB  # The commit waits for the last segment.
MAX_REQUEST_COUNT = 16  # Each holds one segment in memory.
# Once nothing else is left to write, a request at this multiple of the median is sent again.
# Earlier, the duplicates would only add load to a storage that may be the bottleneck.
HEDGE_MULTIPLE = 4
MIN_HEDGE_SECONDS = 0.2


@dataclass(eq=False)
class _Segment:
    number: int
    payloads: list[bytes | memoryview] = field(default_factory=list)
    size: int = 0
    start_seconds: float = 0.0
    is_hedged: bool = False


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
        self._segment_size = SPARSE_SEGMENT_SIZE if is_sparse else DENSE_SEGMENT_SIZE
        self._open_segment: _Segment | None = None
        self._pending_segments: set[_Segment] = set()
        self._latencies: list[float] = []  # Of the stored segments, in seconds.
        self._hedged_count = 0
        self._is_closed = False
        self._start_seconds = time.monotonic()
        self._condition = threading.Condition()

    def is_limited_by_link(self) -> bool:
        """Return whether segments accumulate, at a rate at which compression pays."""
        max_bytes = MAX_SLOW_LINK_RATE * (time.monotonic() - self._start_seconds)
        return (
            len(self._pending_segments) > MAX_REQUEST_COUNT // 2 and self.stored_bytes < max_bytes
        )

    def describe_requests(self) -> str:
        latencies = sorted(self._latencies) or [0.0]
        quantiles = " ".join(
            f"request_{name}_seconds={latencies[round(share * (len(latencies) - 1))]:.3f}"
            for name, share in (("p50", 0.5), ("p90", 0.9), ("max", 1.0))
        )
        return (
            f"stored_bytes={self.stored_bytes} request_count={len(self._latencies)} "
            f"hedged_count={self._hedged_count} {quantiles}"
        )

    def add_payload(
        self, index: int, header: PayloadHeader, payload: bytes | memoryview, timeout_seconds: float
    ) -> bool:
        """Return False, and add nothing, if no request becomes free within `timeout_seconds`."""
        with self._condition:
            if not self._condition.wait_for(self._has_capacity, timeout_seconds):
                return False
            segment = self._open_segment = self._open_segment or _Segment(index)
            offset = segment.number * SEGMENT_STRIDE + segment.size
            self.records[index] = ChunkRecord(offset, len(payload), header.encoding, header.digest)
            segment.payloads.append(payload)
            segment.size += len(payload)
            if segment.size >= self._segment_size:
                self._send_open_segment()
            return True

    def flush_segments(self, timeout_seconds: float) -> bool:
        """Return whether every payload is durable within `timeout_seconds`. Call it until then."""
        with self._condition:
            self._send_open_segment()
            self._hedge_slow_requests()
            is_idle = self._condition.wait_for(lambda: not self._pending_segments, timeout_seconds)
            return is_idle and self.error is None

    def close(self) -> None:
        self._is_closed = True

    def _has_capacity(self) -> bool:
        return len(self._pending_segments) < MAX_REQUEST_COUNT

    def _send_open_segment(self) -> None:
        if (segment := self._open_segment) is not None:
            segment.start_seconds = time.monotonic()
            self._open_segment = None
            self._pending_segments.add(segment)
            try:
                self._start_request(segment)
            except ThreadLimitError as error:
                self._pending_segments.remove(segment)
                self.error = self.error or error

    def _hedge_slow_requests(self) -> None:
        if not self._latencies:
            return
        delay_seconds = max(MIN_HEDGE_SECONDS, HEDGE_MULTIPLE * statistics.median(self._latencies))
        for segment in self._pending_segments:
            if not segment.is_hedged and time.monotonic() - segment.start_seconds > delay_seconds:
                segment.is_hedged = True
                self._hedged_count += 1
                with contextlib.suppress(ThreadLimitError):  # The first request continues.
                    self._start_request(segment)

    def _start_request(self, segment: _Segment) -> None:
        """A daemon thread, because a stalled request must not delay the learner's exit."""
        start_daemon_thread(lambda: self._write_segment(segment), "weightcast-segment")

    def _write_segment(self, segment: _Segment) -> None:
        def write_once() -> None:
            try:
                self._bucket.write_object(
                    self._name.get_segment_name(segment.number), append_parity(segment.payloads)
                )
            except StorageUnavailableError as error:
                self.retry_cause = str(error)
                raise
            self.retry_cause = ""

        def is_obsolete() -> bool:
            return self._is_closed or self._is_expired() or segment not in self._pending_segments

        failure = None
        try:
            retry_until(write_once, is_obsolete)
        except Exception as error:
            failure = error
        with self._condition:
            if segment in self._pending_segments:  # Otherwise its other request was first.
                self._pending_segments.remove(segment)
                self.error = self.error or failure
                self.stored_bytes += 0 if failure else segment.size
                self._latencies.append(time.monotonic() - segment.start_seconds)
                self._condition.notify_all()
