"""The chunks of one upload between the encoders and the sockets: the publisher's flow control."""

import threading
from collections import deque

from weightcast.config import MIB
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.version_data import VersionData
from weightcast.publisher.link_speed import LinkSpeed
from weightcast.publisher.window_encoder import ChunkResult
from weightcast.store.content import ContentStore
from weightcast.store.interface import FileRange, PayloadHeader

# The backlog may grow with the bytes sent, so that few chunks are encoded before the link's speed
# is known. Its maximum also bounds the payloads that are unsent, and those kept after sending.
INITIAL_BACKLOG_SIZE = 2 * MIB
MAX_BACKLOG_SIZES = (32 * MIB, 512 * MIB)  # For a small and for a large version.
_BACKLOG_DIVISOR = 16
# Until this much is sent, the backlog admits one encoder, whose chunks the sockets take at once.
_DENSE_STARTUP_SIZE = 24 * MIB


class UploadBuffer:
    """A ChunkSource. Thread-safe. A chunk whose payload has been evicted is sent raw.

    The backlog is the reservations, and the chunks above the highest that an origin has taken. So
    the fastest origin sets the pace, and the others notice that a stalled one is late.
    """

    def __init__(self, data: VersionData, link_speed: LinkSpeed, *, is_spooled: bool) -> None:
        self.manifest = data.manifest
        self.base_update_id = data.manifest.base_update_id
        self.encoded_bytes = 0
        self.sent_count = 0
        self.payloads: dict[int, EncodedChunk] = {}
        self._data = data
        self._link_speed = link_speed
        self._spooled_chunks = ContentStore(data) if is_spooled else None
        lower_size, upper_size = MAX_BACKLOG_SIZES
        share = data.manifest.total_size // _BACKLOG_DIVISOR
        self._max_backlog_size = min(max(lower_size, share), upper_size)
        self._unsent_lengths: dict[int, int] = {}
        self._sent_payloads: deque[tuple[int, int]] = deque()  # Indexes and lengths, oldest first.
        self._highest_sent_index = -1
        self._backlog_size = self._sent_bytes = 0
        self._unsent_payload_bytes = self._kept_bytes = 0
        self._condition = threading.Condition(threading.Lock())

    def is_limited_by_link(self) -> bool:
        """Return whether chunks are waiting for a slow link, or a dense upload's soon will be."""
        is_starting = not self.manifest.is_sparse and self._sent_bytes < _DENSE_STARTUP_SIZE
        return (is_starting or bool(self._unsent_lengths)) and self._link_speed.is_slow

    def reserve(self, length: int, timeout_seconds: float) -> bool:
        """Wait until the backlog is below its limit, then add `length`. False after a timeout."""
        with self._condition:
            if has_capacity := self._condition.wait_for(self._has_capacity, timeout_seconds):
                self._backlog_size += length
                self._wake_waiter()
            return has_capacity

    def add_chunks(self, indexes: range, results: list[ChunkResult], reserved_length: int) -> None:
        """Replace a reservation with its chunks, whose content must be in place."""
        with self._condition:
            for index, (row, encoding, payload) in zip(indexes, results, strict=True):
                self._data.table.set_row(index, row)
                if encoding is not Encoding.RAW:
                    self.payloads[index] = EncodedChunk(encoding, payload)
                length = len(payload) or self._data.layout.locate_chunk(index).length
                self._unsent_lengths[index] = length
                self._unsent_payload_bytes += len(payload)
                self._backlog_size += length if index > self._highest_sent_index else 0
                self.encoded_bytes += length
            self._backlog_size -= reserved_length
            self._wake_waiter()

    def read_payload(
        self, index: int, base_update_id: str | None
    ) -> tuple[PayloadHeader, bytes | memoryview | FileRange]:
        row, chunk = self._data.table.get_row(index), self.payloads.get(index)
        self._link_speed.take_sample()
        self._record_sending(index)
        if chunk and (
            chunk.encoding is not Encoding.DELTA or base_update_id == self.base_update_id
        ):
            return PayloadHeader(chunk.encoding, row.payload_digest, row), chunk.payload
        return self.read_content(index)

    def read_content(self, index: int) -> tuple[PayloadHeader, bytes | memoryview | FileRange]:
        row = self._data.table.get_row(index)
        if self._spooled_chunks is not None:  # Its pages must not be mapped.
            return self._spooled_chunks.read_payload(index, None)
        # Sending from memory takes the GIL once, and sending from a file four times.
        return PayloadHeader(Encoding.RAW, row.digest, row), self._data.get_chunk(index)

    def check_chunk(self, index: int) -> None:
        chunk = None if index in self._unsent_lengths else self.payloads.get(index)
        if chunk and hash_chunk(chunk.payload) != self._data.table.get_row(index).payload_digest:
            self.payloads.pop(index, None)

    def _record_sending(self, index: int) -> None:
        with self._condition:
            if index not in self._unsent_lengths:
                return
            for passed_index in range(self._highest_sent_index + 1, index + 1):
                self._backlog_size -= self._unsent_lengths.get(passed_index, 0)
                self._highest_sent_index = passed_index
            length = self._unsent_lengths.pop(index)
            self.sent_count += 1
            self._sent_bytes += length
            if index in self.payloads:
                self._sent_payloads.append((index, length))
                self._unsent_payload_bytes -= length
                self._kept_bytes += length
            self._wake_waiter()
            while self._kept_bytes > self._max_backlog_size:
                oldest_index, oldest_length = self._sent_payloads.popleft()
                self.payloads.pop(oldest_index, None)
                self._kept_bytes -= oldest_length

    def _has_capacity(self) -> bool:
        limit = min(max(INITIAL_BACKLOG_SIZE, self._sent_bytes // 4), self._max_backlog_size)
        return self._backlog_size < limit and self._unsent_payload_bytes < self._max_backlog_size

    def _wake_waiter(self) -> None:
        if self._has_capacity():
            self._condition.notify()
