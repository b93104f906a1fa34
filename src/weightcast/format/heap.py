"""Returns freed memory to the kernel. The glibc calls do nothing with another C library.

`malloc_trim` skips the top of every arena but the main one, so each other arena keeps its thread's
largest recent allocations. See journal/soak.md.
"""

import contextlib
import ctypes
import mmap

MAX_HEAP_BUFFER_LENGTH = 2 << 20
_M_ARENA_MAX = -8


def trim_heap() -> None:
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


def share_main_arena() -> None:
    """Make later threads allocate from the main arena. It is not for a caller's own process."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)


def allocate_buffer(length: int) -> memoryview:
    """Return zeroed memory. A large buffer is a mapping, which no arena keeps after its release."""
    if length <= MAX_HEAP_BUFFER_LENGTH:
        return memoryview(bytearray(length))
    mapping = mmap.mmap(-1, length, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # The kernel may lack transparent huge pages.
        mapping.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(mapping)
