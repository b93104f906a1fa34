"""File I/O that bypasses the page cache, whose new pages can cost more time than the disk."""

import contextlib
import errno
import fcntl
import mmap
import os

import numpy


def round_up_to_page(length: int) -> int:
    return length + -length % mmap.PAGESIZE


def _get_address(content: bytes | memoryview) -> int:
    return int(numpy.frombuffer(content, numpy.uint8).__array_interface__["data"][0])


def allocate_aligned_buffer(length: int) -> memoryview:
    """Return uninitialized memory that starts at a page boundary."""
    buffer = numpy.empty(length + mmap.PAGESIZE, numpy.uint8).data
    return buffer[-_get_address(buffer) % mmap.PAGESIZE :][:length]


def set_direct_io(descriptor: int, is_enabled: bool) -> None:
    """A file system without O_DIRECT keeps using the page cache."""
    with contextlib.suppress(OSError):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT if is_enabled else 0)


def write_pages(descriptor: int, content: bytes | memoryview, offset: int) -> None:
    """Write at a page boundary, padded with zeros. Only unaligned parts of `content` are copied."""
    view = memoryview(content)
    head_length = 0 if _get_address(view) % mmap.PAGESIZE else len(view) & -mmap.PAGESIZE
    tail_length = len(view) - head_length
    tail = numpy.asarray(allocate_aligned_buffer(round_up_to_page(tail_length)))
    tail[:tail_length], tail[tail_length:] = view[head_length:], 0
    written_size, may_retry = 0, True
    while written_size < head_length + len(tail):
        parts = [view[written_size:head_length], tail.data[max(written_size - head_length, 0) :]]
        try:
            written_size += os.pwritev(descriptor, list(filter(None, parts)), offset + written_size)
        except OSError as error:
            if error.errno != errno.EINVAL or not may_retry:
                raise
            may_retry = False
            set_direct_io(descriptor, False)  # The device's blocks are larger than a page.


def read_pages(descriptor: int, length: int, offset: int) -> memoryview:
    """Read from a page boundary. Bytes beyond the end of the file are zeros."""
    buffer = allocate_aligned_buffer(round_up_to_page(length))
    read_size = os.preadv(descriptor, [buffer], offset)
    numpy.asarray(buffer)[read_size:] = 0
    return buffer[:length]
