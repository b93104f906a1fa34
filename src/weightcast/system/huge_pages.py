"""Backs shared memory with 2 MiB pages, also where the system does not do so by default.

Such memory is allocated ten times faster, and another process maps it fifty times faster. See
journal/publisher.md.
"""

import contextlib
import ctypes
import mmap
import os

from weightcast.config import MIB
from weightcast.system.memory_files import is_in_memory

HUGE_PAGE_SIZE = 2 * MIB
_MAP_FIXED = 0x10
_MADV_COLLAPSE = 25
# Unlike the methods of `mmap.mmap`, these take an address, and release the GIL.
_libc = ctypes.CDLL(None)
_libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
_libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def allocate_huge_pages(descriptor: int, offset: int, length: int) -> None:
    """Allocate what whole huge pages it can of a range of a tmpfs file, and keep its content.

    `offset` is a multiple of HUGE_PAGE_SIZE, and the file grows to include those pages. It has no
    effect before Linux 6.1 or in fragmented memory, so the caller must still reserve the range.
    """
    if not (length := length - length % HUGE_PAGE_SIZE) or not is_in_memory(descriptor):
        return
    with contextlib.suppress(OSError), mmap.mmap(-1, length + HUGE_PAGE_SIZE) as reservation:
        for last_offset in range(offset + HUGE_PAGE_SIZE - 1, offset + length, HUGE_PAGE_SIZE):
            os.posix_fallocate(descriptor, last_offset, 1)  # The kernel skips an empty range.
        address = ctypes.addressof(ctypes.c_char.from_buffer(reservation))
        address += -address % HUGE_PAGE_SIZE
        protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _MAP_FIXED
        _libc.mmap(address, length, protection, flags, descriptor, offset)
        _libc.madvise(address, length, _MADV_COLLAPSE)
