"""Returns freed memory to the kernel. The glibc calls do nothing with another C library.

`malloc_trim` skips the top of every arena but the main one, so each other arena keeps its thread's
largest recent allocations. See journal/soak.md.
"""

import contextlib
import ctypes
import mmap
import time

from weightcast.system.threads import start_daemon_thread

MAX_HEAP_BUFFER_LENGTH = 2 << 20
TRIM_INTERVAL_SECONDS = 5.0
# A lower threshold makes each chunk fault its arrays in again. `trim_heap` releases the rest.
_SERVER_THRESHOLD_BYTES = 16 << 20
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8


def trim_heap() -> None:
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


def configure_server_heap() -> None:
    """Use one arena, and trim it periodically. Never call it in a learner or engine."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)
        mallopt(_M_MMAP_THRESHOLD, _SERVER_THRESHOLD_BYTES)
        mallopt(_M_TRIM_THRESHOLD, _SERVER_THRESHOLD_BYTES)
        start_daemon_thread(_trim_heap_forever, "heap-trim")


def _trim_heap_forever() -> None:
    """A server may never be idle, and would keep as many chunk buffers as it ever used at once."""
    while True:
        time.sleep(TRIM_INTERVAL_SECONDS)
        trim_heap()


def allocate_buffer(length: int) -> memoryview:
    """Return zeroed memory. A large buffer is a mapping, which no arena keeps after its release."""
    if length <= MAX_HEAP_BUFFER_LENGTH:
        return memoryview(bytearray(length))
    mapping = mmap.mmap(-1, length, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # The kernel may lack transparent huge pages.
        mapping.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(mapping)
