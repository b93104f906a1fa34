"""Writes a large pack's payloads with O_DIRECT, several at a time. See journal/dense-path.md."""

from collections import deque
from concurrent.futures import Future

from weightcast.format.manifest import MAX_CHUNK_SIZE
from weightcast.system.direct_io import read_pages, set_direct_io, write_pages
from weightcast.system.huge_pages import HUGE_PAGE_SIZE, allocate_huge_pages
from weightcast.system.threads import ThreadPool

THREAD_COUNT = 4
# The newest payloads are relayed from memory. They include all that are unwritten.
HELD_DIVISOR = 16  # Of the version's size.
MAX_HELD_BYTES = THREAD_COUNT * MAX_CHUNK_SIZE


class DirectWriter:
    """One thread at a time calls it, except `read_payload`. Later calls raise a write's error."""

    def __init__(self, descriptor: int, version_size: int) -> None:
        self._descriptor = descriptor
        self._max_held_bytes = min(version_size // HELD_DIVISOR, MAX_HELD_BYTES)
        self._pool = ThreadPool(THREAD_COUNT, thread_name_prefix="pack-writer")
        self._writes: deque[tuple[Future[None], int]] = deque()  # With their lengths.
        self._payloads: dict[int, memoryview] = {}  # By offset, the oldest first.
        self._unwritten_bytes = self._held_bytes = 0
        set_direct_io(descriptor, True)

    def start_write(self, payload: bytes | memoryview, offset: int) -> None:
        """`offset` is a page boundary, and `payload` must not change afterward."""
        write = self._pool.submit(self._write_payload, payload, offset)
        self._writes.append((write, len(payload)))
        self._payloads[offset] = memoryview(payload)
        self._unwritten_bytes += len(payload)
        self._held_bytes += len(payload)
        self._wait_for_writes(self._max_held_bytes)
        while self._held_bytes > self._max_held_bytes:
            self._held_bytes -= len(self._payloads.pop(next(iter(self._payloads))))

    def read_payload(self, length: int, offset: int) -> memoryview:
        return self._payloads.get(offset) or read_pages(self._descriptor, length, offset)

    def finish_writes(self) -> None:
        """Afterward the descriptor uses the page cache again."""
        self._wait_for_writes(0)
        set_direct_io(self._descriptor, False)

    def close(self) -> None:
        """Afterward no thread uses the descriptor."""
        self._pool.shutdown(cancel_futures=True)
        self._writes.clear()
        self._payloads.clear()

    def _write_payload(self, payload: bytes | memoryview, offset: int) -> None:
        """On tmpfs, the write would allocate small pages while it holds the file's lock."""
        start, end = (item + -item % HUGE_PAGE_SIZE for item in (offset, offset + len(payload)))
        allocate_huge_pages(self._descriptor, start, end - start)
        write_pages(self._descriptor, payload, offset)

    def _wait_for_writes(self, max_unwritten_bytes: int) -> None:
        while self._unwritten_bytes > max_unwritten_bytes:
            self._writes[0][0].result()  # A failed write stays, so that no later call succeeds.
            self._unwritten_bytes -= self._writes.popleft()[1]
