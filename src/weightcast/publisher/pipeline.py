"""Takes each window of a snapshot through the encoder, while the origins pull the finished ones."""

import contextlib
import logging
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future, InvalidStateError, wait
from typing import Any, TypeVar

from weightcast.config import MIB
from weightcast.errors import WeightcastError
from weightcast.format.manifest import MAX_CHUNK_SIZE, ChunkRange, Manifest
from weightcast.kernels.loader import get_kernels
from weightcast.publisher.base import Base
from weightcast.publisher.origin_upload import OriginUpload
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.seeder import interleave_partitions
from weightcast.publisher.snapshot import Snapshot
from weightcast.publisher.window_encoder import Chunk, WindowEncoder
from weightcast.system.control_group import get_core_count
from weightcast.system.parallel import MAX_CODING_THREAD_COUNT, MAX_THREAD_COUNT, run_in_parallel
from weightcast.system.threads import ThreadPool

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

MAX_ENCODER_COUNT = 16  # More threads are slower, because they queue for the GIL.
MIN_WINDOW_SIZE = 4 * MIB  # Each window costs the learner a few acquisitions of the GIL.
MAX_WINDOW_SIZE = 64 * MIB
# Windows are shorter near both ends, so that hosts start early and all threads finish together.
_WINDOWS_PER_DISTANCE = 16
_FAILURE_CHECK_SECONDS = 0.1
_SPOOLED_BYTES_PER_THREAD = 256 * MIB  # Each thread has up to three windows in memory.
# True saves a fifth of the first pass's CPU time where memory is slow and BLAKE3 is fast, as with
# AVX-512. It is off because `publish_async` then blocks up to 2.5 times as long, and without
# AVX-512 commits no sooner. Turn it on if only the commit matters. See journal/linear-proof.md.
HASHES_WHILE_BLOCKED = False


class Pipeline:
    """`send_windows` compares each window itself, unless `start_comparison` was called."""

    def __init__(
        self,
        snapshot: Snapshot,
        manifest: Manifest,
        base: Base | None,
        request: PublishRequest,
        threads: ThreadPool,
        *,
        is_interleaved: bool,
    ) -> None:
        self.manifest = manifest
        self.encoder = WindowEncoder(snapshot, manifest, base)
        self.was_limited_by_link = False
        self._snapshot = snapshot
        self._base = base
        self._request = request
        self._threads = threads
        self._thread_count = _count_threads(snapshot, manifest)
        # An upload to the origins relies on ascending order.
        windows = _list_windows(snapshot, manifest, self.encoder.unit_size)
        self._windows = interleave_partitions(manifest, windows) if is_interleaved else windows
        self._compared_chunks: dict[ChunkRange, Future[list[Chunk]]] = {}
        self._comparison: Future[None] | None = None
        self._comparison_lock = threading.Lock()
        self._allows_dense_deltas = False
        self._senders = threading.Semaphore(self._thread_count)
        self._may_send = threading.Event()
        self._may_send.set()
        self._is_stopped = False

    def start_comparison(self, *, allows_dense_deltas: bool) -> None:
        """Leave it to `compare_windows`. Until that ends, only spare cores hash for the upload.

        Without a spare core, one thread does, if the link is slow or a chunk has many changes.
        Otherwise the upload would gain less than the learner loses. See journal/update-profile.md.
        """
        self._compared_chunks = {window: Future() for window in self._windows}
        self._comparison, self._allows_dense_deltas = Future(), allows_dense_deltas
        if not (HASHES_WHILE_BLOCKED and self.manifest.is_sparse):  # Then the senders hash.
            spare_count = get_core_count() - self._thread_count
            self._senders = threading.Semaphore(max(1, spare_count))
            if spare_count <= 0 and self.manifest.is_sparse and not allows_dense_deltas:
                self._may_send.clear()

    def compare_windows(self) -> None:
        """The step of `publish_async` that blocks the learner. It never waits for the network.

        Afterward the caller may change its weights. If it raises, the upload fails too.
        """
        assert self._comparison is not None, "start_comparison was not called"
        try:
            with self._comparison_lock:
                if self.manifest.is_sparse:
                    self.run_on_threads(self._compare_window, self._windows)
                else:
                    batches = _group_adjacent_windows(self._windows)
                    run_in_parallel(self._copy_windows, batches, self._thread_count, self._threads)
                if not self._is_stopped:
                    self._snapshot.detach_source()
            self._comparison.set_result(None)
        except BaseException as error:
            error_class = type(error) if isinstance(error, WeightcastError) else WeightcastError
            failure = error_class(f"nothing was published: reading the weights raised {error!r}")
            futures: list[Future[Any]] = [self._comparison, *self._compared_chunks.copy().values()]
            for future in futures:
                with contextlib.suppress(InvalidStateError):
                    future.set_exception(failure)
            raise
        finally:
            self._senders.release(self._thread_count)
            self._may_send.set()

    def wait_for_comparison(self) -> None:
        if self._comparison is not None:
            self._wait_for_result(self._comparison)

    def send_windows(self, upload: OriginUpload, *, may_compress: bool) -> None:
        """Afterward the snapshot's files and its rows of the chunk table are complete."""

        def send_next_window(_: object) -> None:
            with self._senders:  # `compare_windows` ends the wait.
                try:
                    with order_lock:  # Out of order, some stripes get bursts and the others idle.
                        length = self._reserve_window(window := next(windows), upload, has_failed)
                    if length is not None:
                        self._send_window(window, upload, may_compress, length)
                except BaseException:
                    has_failed.set()  # After Ctrl-C, no other thread may wait for a stalled link.
                    raise

        windows, has_failed, order_lock = iter(self._windows), threading.Event(), threading.Lock()
        self._may_send.wait(self._request.remaining_seconds)
        self.run_on_threads(send_next_window, self._windows)
        self.wait_for_comparison()
        if rejected_ranges := self.encoder.rejected_ranges:
            logger.warning(
                "sending chunks raw, because their base or payload failed its checksum: "
                "update_id=%s chunk_count=%d first_index=%d",
                self.manifest.update_id,
                len(rejected_ranges),
                self._snapshot.data.layout.find_chunks(min(rejected_ranges)).start,
            )

    def run_on_threads(
        self, function: Callable[[ChunkRange], None], ranges: Iterable[ChunkRange]
    ) -> None:
        run_in_parallel(function, ranges, self._thread_count, self._threads)

    def stop(self) -> None:
        """Return once nothing writes to the base, and it knows the deltas that it can revert."""
        self._is_stopped = True
        with self._comparison_lock:
            while self._compared_chunks:
                if (future := self._compared_chunks.popitem()[1]).done() and not future.exception():
                    self.encoder.encode_changes(future.result())

    def _copy_windows(self, windows: list[ChunkRange]) -> None:
        may_copy = not (self._request.is_cancelled or self._is_stopped)
        if may_copy and (chunk_lists := self.encoder.overwrite_windows(windows)):
            for window, chunks in zip(windows, chunk_lists, strict=True):
                self._compared_chunks[window].set_result(chunks)
        else:
            for window in windows:
                self._compare_window(window)

    def _compare_window(self, window: ChunkRange) -> None:
        if self._request.is_cancelled:
            raise self._request.create_timeout_error("the call was interrupted")
        if not self._is_stopped:
            chunks = self.encoder.compare_window(
                window, may_be_dense=self._allows_dense_deltas, hashes_leaves=HASHES_WHILE_BLOCKED
            )
            chunk_size = self.manifest.chunk_size
            if any(not item.scan and item.byte_range.length == chunk_size for item in chunks):
                self._may_send.set()
            self._compared_chunks[window].set_result(chunks)

    def _reserve_window(
        self, window: ChunkRange, upload: OriginUpload, has_failed: threading.Event
    ) -> int | None:
        """Return the reserved length, or None if another thread has failed."""
        reserved_length = 0 if self.manifest.is_sparse else window.length
        while not has_failed.is_set():
            upload.raise_if_failed(self._request)
            if upload.buffer.reserve(reserved_length, _FAILURE_CHECK_SECONDS):
                return reserved_length
        return None

    def _send_window(
        self, window: ChunkRange, upload: OriginUpload, may_compress: bool, reserved_length: int
    ) -> None:
        if compress := may_compress and upload.is_limited_by_link():
            self.was_limited_by_link = True
        if self._comparison is None:
            chunks = self.encoder.compare_window(window, may_be_dense=compress, hashes_leaves=True)
        else:
            chunks = self._wait_for_result(self._compared_chunks[window])
            del self._compared_chunks[window]
        # The link would idle while a whole window is compressed.
        is_split = compress and not self.manifest.is_sparse
        parts = [(item.byte_range, [item]) for item in chunks] if is_split else [(window, chunks)]
        for byte_range, part in parts:
            results = self.encoder.encode_window(part, compress=compress)
            self._snapshot.unmap_range(byte_range)
            if self._base is not None:
                self._base.unmap_range(byte_range)
            indexes = self._snapshot.data.layout.find_chunks(byte_range)
            upload.add_chunks(indexes, results, min(reserved_length, byte_range.length))

    def _wait_for_result(self, future: Future[ResultT]) -> ResultT:
        if not wait([future], self._request.remaining_seconds).done:
            raise self._request.create_timeout_error("the weights are still being compared")
        return future.result()


def _count_threads(snapshot: Snapshot, manifest: Manifest) -> int:
    count = MAX_ENCODER_COUNT if get_kernels() else MAX_CODING_THREAD_COUNT
    if snapshot.is_spooled:
        spooled_count = snapshot.local_manifest.total_size // _SPOOLED_BYTES_PER_THREAD
        count = min(max(2, spooled_count), MAX_CODING_THREAD_COUNT)
    elif not manifest.is_sparse:  # They outpace any link, and each keeps its arrays in the heap.
        count = min(count, MAX_THREAD_COUNT)
    return min(get_core_count(), count)


def _group_adjacent_windows(windows: list[ChunkRange]) -> list[list[ChunkRange]]:
    """Each group has up to MAX_CHUNK_SIZE bytes, if each window has."""
    groups: list[list[ChunkRange]] = []
    end = (-1, 0)
    for window in windows:
        is_adjacent, end = window[:2] == end, (window.file_index, window.offset + window.length)
        if not is_adjacent or end[1] - groups[-1][0].offset > MAX_CHUNK_SIZE:
            groups.append([])
        groups[-1].append(window)
    return groups


def _list_windows(snapshot: Snapshot, manifest: Manifest, unit_size: int) -> list[ChunkRange]:
    min_size = max(MIN_WINDOW_SIZE, unit_size)
    max_size = MAX_WINDOW_SIZE if manifest.is_sparse and not snapshot.is_spooled else 0
    total_size, position, windows = snapshot.local_manifest.total_size, 0, []
    for file_index, file in enumerate(snapshot.local_manifest.files):
        offset = 0
        while offset < file.size:
            size = min(max_size, min(position, total_size - position) // _WINDOWS_PER_DISTANCE)
            length = min(max(min_size, size - size % min_size), file.size - offset)
            windows.append(ChunkRange(file_index, offset, length))
            offset, position = offset + length, position + length
    return windows
