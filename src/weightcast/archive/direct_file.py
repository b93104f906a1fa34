"""File I/O with O_DIRECT: no copy, no page-cache allocation, and little left for an fsync."""

import contextlib
import errno
import fcntl
import mmap
import os
from collections.abc import Callable
from typing import Self

from weightcast.config import KIB, MIB

BLOCK_SIZE = 4 * KIB
COPY_BUFFER_SIZE = 4 * MIB
MAX_WRITE_BYTES = 16 * MIB
MAX_VECTOR_COUNT = 512


def set_direct_io(descriptor: int, is_direct: bool) -> None:
    """A file system without O_DIRECT keeps using the page cache."""
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL) & ~os.O_DIRECT
    with contextlib.suppress(OSError):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | (os.O_DIRECT if is_direct else 0))


class DirectReader:
    """Reads into one reused buffer. The descriptor has O_DIRECT until the context ends."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._buffer = memoryview(bytearray())

    def __enter__(self) -> Self:
        set_direct_io(self._descriptor, True)
        return self

    def __exit__(self, *exception_info: object) -> None:
        set_direct_io(self._descriptor, False)

    def read_range(self, offset: int, length: int) -> memoryview:
        """The result is valid until the next call, and is short if the range is unreadable."""
        lead_size = offset % BLOCK_SIZE
        size = lead_size + length + -(offset + length) % BLOCK_SIZE
        if size > len(self._buffer):
            self._buffer = memoryview(mmap.mmap(-1, size + COPY_BUFFER_SIZE, mmap.MAP_PRIVATE))
        for _ in range(2):
            try:
                read_size = os.preadv(self._descriptor, [self._buffer[:size]], offset - lead_size)
                return self._buffer[lead_size : min(lead_size + length, read_size)]
            except OSError:  # A bad sector, or O_DIRECT needs a larger alignment.
                set_direct_io(self._descriptor, False)
        return self._buffer[:0]


class DirectAppender:
    """Gathers appends into block-aligned writes, padded with zeros. Every method may block."""

    def __init__(self, descriptor: int, before_write: Callable[[int], None]) -> None:
        """`before_write` gets the size of each write, and may raise to prevent it."""
        self.size = 0  # Includes the bytes that are not written yet.
        self.pending_bytes = 0
        self._descriptor = descriptor
        self._before_write = before_write
        self._vectors: list[memoryview] = []
        self._buffer = memoryview(mmap.mmap(-1, COPY_BUFFER_SIZE, mmap.MAP_PRIVATE))
        self._run_start = self._run_end = 0  # The part of the buffer that no vector covers yet.
        set_direct_io(descriptor, True)

    def append_mapped(self, content: memoryview) -> int:
        """Append page-aligned memory, uncopied if it is whole blocks. Returns its file offset."""
        if len(content) % BLOCK_SIZE:
            return self.append_copy(content)
        self._end_run()
        offset = self.size
        self._vectors.append(content)
        self._increase_size(len(content))
        if self.pending_bytes >= MAX_WRITE_BYTES or len(self._vectors) >= MAX_VECTOR_COUNT:
            self.flush()
        return offset

    def append_copy(self, content: bytes | memoryview) -> int:
        offset = self.size
        remaining = memoryview(content)
        while remaining:
            piece = remaining[: COPY_BUFFER_SIZE - self._run_end]
            self._buffer[self._run_end : self._run_end + len(piece)] = piece
            self._run_end += len(piece)
            self._increase_size(len(piece))
            remaining = remaining[len(piece) :]
            if self._run_end == COPY_BUFFER_SIZE:
                self.flush()
        return offset

    def flush(self) -> None:
        self._end_run()
        self._before_write(self.pending_bytes)
        vectors = self._vectors
        while vectors:
            try:
                written_bytes = os.writev(self._descriptor, vectors)
            except OSError as error:
                if error.errno != errno.EINVAL:
                    raise
                set_direct_io(self._descriptor, False)  # It needs a larger alignment.
                written_bytes = os.writev(self._descriptor, vectors)
            while vectors and written_bytes >= len(vectors[0]):
                written_bytes -= len(vectors.pop(0))
            if written_bytes:
                vectors[0] = vectors[0][written_bytes:]
        self.pending_bytes = self._run_start = self._run_end = 0

    def _end_run(self) -> None:
        if self._run_end > self._run_start:
            padding_size = -self._run_end % BLOCK_SIZE
            end = self._run_end + padding_size
            self._buffer[self._run_end : end] = bytes(padding_size)
            self._vectors.append(self._buffer[self._run_start : end])
            self._run_start = self._run_end = end
            self._increase_size(padding_size)

    def _increase_size(self, byte_count: int) -> None:
        self.size += byte_count
        self.pending_bytes += byte_count
