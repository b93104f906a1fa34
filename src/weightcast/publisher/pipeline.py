"""Copies, hashes and encodes chunks on several cores while the origins pull the finished ones."""

import threading
import time
from collections import deque
from collections.abc import Callable

from weightcast.config import MIB
from weightcast.format.codec import encode_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.parallel import run_in_parallel
from weightcast.publisher.origin_upload import OriginUpload
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.snapshot import Snapshot

# Compression saves a third of the bytes and costs every host a decoding pass, so it only pays
# on a link slower than this. See journal/publisher.md.
MAX_COMPRESSED_LINK_RATE = 300e6
_RATE_WINDOW_SECONDS = 0.1
_MIN_BACKLOG_SIZE = 4 * MIB
_BACKLOG_SECONDS = 0.02
_MAX_COMPRESSED_BACKLOG_SIZE = 256 * MIB
_POLL_INTERVAL_SECONDS = 0.002


class LinkMeter:
    """Estimates the upload rate from the counter of uploaded bytes. Thread-safe."""

    def __init__(self, get_uploaded_bytes: Callable[[], int]) -> None:
        self._get_uploaded_bytes = get_uploaded_bytes
        self._initial_bytes = get_uploaded_bytes()
        self._samples: deque[tuple[float, int]] = deque()
        self._lock = threading.Lock()

    def measure_rate(self) -> tuple[float, bool]:
        """Return the recent bytes per second, and whether that covers a whole window."""
        with self._lock:
            now, uploaded_bytes = time.monotonic(), self._get_uploaded_bytes()
            if uploaded_bytes == self._initial_bytes:
                return 0.0, False
            self._samples.append((now, uploaded_bytes))
            while len(self._samples) > 1 and now - self._samples[1][0] >= _RATE_WINDOW_SECONDS:
                self._samples.popleft()
            start_time, start_bytes = self._samples[0]
        elapsed_seconds = max(now - start_time, _POLL_INTERVAL_SECONDS)
        rate = (uploaded_bytes - start_bytes) / elapsed_seconds
        return rate, elapsed_seconds >= _RATE_WINDOW_SECONDS


class UploadPipeline:
    """Two passes, both of which add chunks to `upload` as they go.

    The first runs at memory speed and yields every digest and sparse delta. The second follows the
    link: each remaining chunk is sent raw if the link would otherwise idle, else compressed if the
    link is slow.
    """

    def __init__(
        self,
        snapshot: Snapshot,
        base: Snapshot | None,
        upload: OriginUpload,
        request: PublishRequest,
        link_meter: LinkMeter,
    ) -> None:
        self._snapshot = snapshot
        self._base = base
        self._upload = upload
        self._request = request
        self._link_meter = link_meter
        self._dense_indexes: list[int] = []
        self._added_indexes: list[int] = []
        self._wait_lock = threading.Lock()

    def get_uploaded_fraction(self) -> float:
        uploaded_count = len(self._added_indexes) - self._upload.chunks.backlog_count
        return max(0, uploaded_count) / self._snapshot.data.layout.chunk_count

    def load_chunks(self) -> None:
        run_in_parallel(self._load_chunk, self._snapshot.list_chunks())
        self._snapshot.detach_source()

    def add_dense_chunks(self) -> None:
        run_in_parallel(self._add_dense_chunk, sorted(self._dense_indexes))

    def _load_chunk(self, index: int) -> None:
        self._raise_if_failed()
        self._snapshot.load_chunk(index)
        chunk = self._encode_chunk(index, compress=False)
        if chunk.encoding is not Encoding.RAW or self._is_backlog_short(
            self._link_meter.measure_rate()[0]
        ):
            self._add_chunk(index, chunk)
        else:
            self._dense_indexes.append(index)

    def _add_dense_chunk(self, index: int) -> None:
        with self._wait_lock:  # One thread polls; the others wait here without using the GIL.
            if not self._wait_for_link():
                self._add_chunk(
                    index, EncodedChunk(Encoding.RAW, self._snapshot.data.get_chunk(index))
                )
                return
        self._add_chunk(index, self._encode_chunk(index, compress=True))

    def _wait_for_link(self) -> bool:
        """Wait until another chunk is needed; return whether there is time to compress it."""
        while True:
            self._raise_if_failed()
            rate, is_measured = self._link_meter.measure_rate()
            if self._is_backlog_short(rate):
                return False
            if (
                is_measured
                and rate < MAX_COMPRESSED_LINK_RATE
                and not self._snapshot.is_spooled  # Compressed payloads stay in memory.
                and self._get_backlog_size() < _MAX_COMPRESSED_BACKLOG_SIZE
                and IS_ENCODING_ENABLED
            ):
                return True
            time.sleep(_POLL_INTERVAL_SECONDS)

    def _get_backlog_size(self) -> int:
        backlog_count: int = self._upload.chunks.backlog_count
        return backlog_count * self._snapshot.data.manifest.chunk_size

    def _is_backlog_short(self, rate: float) -> bool:
        min_size = max(_MIN_BACKLOG_SIZE, 2 * self._snapshot.data.manifest.chunk_size)
        return self._get_backlog_size() < max(min_size, rate * _BACKLOG_SECONDS)

    def _encode_chunk(self, index: int, *, compress: bool) -> EncodedChunk:
        data = self._snapshot.data
        chunk = encode_chunk(data, index, self._base and self._base.data, compress=compress)
        byte_range = data.layout.locate_chunk(index)
        self._snapshot.unmap_range(byte_range)
        if self._base is not None:
            self._base.unmap_range(byte_range if data.manifest.base_extents is None else None)
        return chunk

    def _add_chunk(self, index: int, chunk: EncodedChunk) -> None:
        self._upload.chunks.add_chunk(index, chunk)
        self._added_indexes.append(index)

    def _raise_if_failed(self) -> None:
        if self._upload.failure is not None:
            raise self._upload.failure
        if not self._request.remaining_seconds:
            raise self._request.make_timeout_error(self._upload.describe_origins())


IS_ENCODING_ENABLED = False  # The first release uploads raw chunks only.
