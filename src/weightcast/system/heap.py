"""Returns freed memory to the kernel. The glibc calls do nothing with another C library.

`malloc_trim` skips the top of every arena but the main one, so each other arena keeps its thread's
largest recent allocations. See journal/soak.md.
"""

import contextlib
import ctypes
import mmap
import re
import time
from pathlib import Path

from weightcast.system.threads import start_daemon_thread

MAX_HEAP_BUFFER_LENGTH = 2 << 20
TRIM_INTERVAL_SECONDS = 5.0
# A lower threshold makes each chunk fault its arrays in again. `trim_heap` releases the rest.
_MMAP_THRESHOLD_BYTES = 32 << 20  # glibc's maximum. The largest chunk has 16 MiB and its padding.
_TRIM_THRESHOLD_BYTES = 64 << 20
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8


def trim_heap() -> None:
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


def release_library_pages(name: str) -> None:
    """Unmap a shared library's unmodified pages. A later use maps them again."""
    # A mapping that the dynamic linker has relocated has anonymous or swapped pages, and must stay.
    fields = r"(?:[A-Z].*\n)*?"
    header = rf"^(\w+)-(\w+) r-.p .*/{re.escape(name)}\n"
    pattern = rf"{header}{fields}Anonymous: +0 kB\n{fields}Swap: +0 kB"
    with contextlib.suppress(OSError):  # A sandbox may hide /proc.
        mappings = Path("/proc/self/smaps").read_text(errors="replace")
        for bounds in re.findall(pattern, mappings, re.MULTILINE):
            start, end = (int(item, 16) for item in bounds)
            arguments = ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_DONTNEED
            ctypes.CDLL(None).madvise(*arguments)


def configure_server_heap() -> None:
    """Use one arena, and trim it periodically. Never call it in a learner or engine."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)
        mallopt(_M_MMAP_THRESHOLD, _MMAP_THRESHOLD_BYTES)
        mallopt(_M_TRIM_THRESHOLD, _TRIM_THRESHOLD_BYTES)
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
