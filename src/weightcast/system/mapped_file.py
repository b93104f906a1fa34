"""A writable shared mapping whose space is reserved first, so that writing never raises SIGBUS."""

import contextlib
import ctypes
import errno
import functools
import mmap
import os
import resource
import threading
from collections.abc import Callable, Iterable
from pathlib import Path

from weightcast.errors import InsufficientSpaceError
from weightcast.system.available_memory import STAT_BLOCK_SIZE, MemoryLimitError, check_file_memory
from weightcast.system.huge_pages import HUGE_PAGE_SIZE, allocate_huge_pages
from weightcast.system.memory_files import create_anonymous_file

NO_DESCRIPTOR = -1
ALLOCATION_STEP_BYTES = HUGE_PAGE_SIZE  # The pacer cannot pause a thread within a step.
_MAP_FIXED = 0x10
_MADV_POPULATE_WRITE = 23
_call_mmap = ctypes.CFUNCTYPE(
    ctypes.c_void_p,
    *(ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long),
    use_errno=True,
)(("mmap", ctypes.CDLL(None)))
# Unlike mmap.madvise, a ctypes call releases the GIL.
_madvise = ctypes.CDLL(None).madvise
_madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


def map_without_descriptor(descriptor: int, size: int, access: int) -> mmap.mmap:
    """Like `mmap.mmap(descriptor, size, access=access)`, which keeps a duplicate descriptor open.

    Python 3.13 has `trackfd=False` for this. Here the file replaces an anonymous mapping's pages.
    Use only the first `size` bytes: Linux aligns a mapping, and so can map the file's huge pages
    whole, only if its length is a multiple of HUGE_PAGE_SIZE.
    """
    import numpy  # Unlike ctypes, it gives the address of a read-only buffer.

    protection = mmap.PROT_READ | (0 if access == mmap.ACCESS_READ else mmap.PROT_WRITE)
    flags = (mmap.MAP_PRIVATE if access == mmap.ACCESS_COPY else mmap.MAP_SHARED) | _MAP_FIXED
    padding_size = -size % HUGE_PAGE_SIZE if size > HUGE_PAGE_SIZE else 0
    mapping = mmap.mmap(-1, size + padding_size, mmap.MAP_PRIVATE, protection)
    address = numpy.frombuffer(mapping, numpy.uint8).ctypes.data
    if _call_mmap(address, size, protection, flags, descriptor, 0) != address:
        error_number = ctypes.get_errno()
        mapping.close()
        raise OSError(error_number, os.strerror(error_number))
    return mapping


def _is_near_descriptor_limit(descriptor: int) -> bool:
    """The kernel assigns the lowest free number, so every number below `descriptor` is in use."""
    return descriptor >= resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2


def _advise_range(view: memoryview, advice: int) -> None:
    """Errors are ignored: each use only saves time or memory."""
    if view:
        _madvise(ctypes.addressof(ctypes.c_char.from_buffer(view)), len(view), advice)


def _create_file(path: Path) -> int:
    path.parent.mkdir(parents=True, exist_ok=True)
    return os.open(path, os.O_RDWR | os.O_CREAT, 0o644)


class MappedFile:
    """Owns `descriptor`. `view` covers the whole file.

    Once half of the process's descriptors are in use, a new file keeps none, so that versions of
    many files leave the rest to sockets. `descriptor` is then NO_DESCRIPTOR: use `view` instead.
    """

    def __init__(self, descriptor: int, size: int) -> None:
        self.descriptor = descriptor
        self.size = size
        self._mapping: mmap.mmap | None = None
        keeps_descriptor = not _is_near_descriptor_limit(descriptor)
        try:
            os.ftruncate(descriptor, size)
            self._reserve_file()
            if size:
                map_file = mmap.mmap if keeps_descriptor else map_without_descriptor
                self._mapping = map_file(descriptor, size, access=mmap.ACCESS_WRITE)
        except OSError:
            os.close(descriptor)
            raise
        if not keeps_descriptor:
            self._close_descriptor()
        self.view = memoryview(bytearray() if self._mapping is None else self._mapping)[:size]

    @classmethod
    def open_path(cls, path: Path, size: int) -> "MappedFile":
        """Create or resize `path` and map it. Existing content is kept."""
        try:
            return cls(_create_file(path), size)
        except MemoryLimitError as error:
            raise InsufficientSpaceError(f"no memory for {path}: {error.strerror}") from error
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            directory = next(parent for parent in path.parents if parent.exists())
            usage = os.statvfs(directory)
            raise InsufficientSpaceError(
                f"no space in {directory} for {path.name}: required_bytes={size}, "
                f"available_bytes={usage.f_bavail * usage.f_frsize}"
            ) from error

    @classmethod
    def create_in_memory(cls, size: int) -> "MappedFile":
        """Map an anonymous file, which the kernel frees when the process ends."""
        try:
            return cls(create_anonymous_file("weightcast"), size)
        except OSError as error:
            raise InsufficientSpaceError(
                f"cannot allocate required_bytes={size} of memory: {error.strerror}"
            ) from error

    def get_range(self, offset: int, length: int) -> memoryview:
        return self.view[offset : offset + length]

    def close(self) -> None:
        # While a slice of `view` is alive, the mapping stays valid and is unmapped with the slice.
        with contextlib.suppress(BufferError):
            self.view.release()
            if self._mapping is not None:
                self._mapping.close()
        self._close_descriptor()

    def _reserve_file(self) -> None:
        check_file_memory(self.descriptor, self.size)
        for offset in range(0, self.size, ALLOCATION_STEP_BYTES):
            self._reserve_step(offset)

    def _reserve_step(self, offset: int) -> None:
        length = min(ALLOCATION_STEP_BYTES, self.size - offset)
        allocate_huge_pages(self.descriptor, offset, length)
        os.posix_fallocate(self.descriptor, offset, length)

    def _close_descriptor(self) -> None:
        descriptor, self.descriptor = self.descriptor, NO_DESCRIPTOR
        if descriptor != NO_DESCRIPTOR:
            os.close(descriptor)


class LazyMappedFile(MappedFile):
    """Allocates each step at its first `get_range` or `allocate_step`. Thread-safe.

    Existing content is kept. `before_step` runs before each step that a caller has to wait for.
    """

    def __init__(self, path: Path, size: int, before_step: Callable[[], None]) -> None:
        self._path = path
        self._before_step = before_step
        self._step_locks: dict[int, threading.Lock] = {}  # By the offset of each unallocated step.
        super().__init__(_create_file(path), size)

    def list_unallocated_steps(self) -> list[int]:
        """Return their offsets."""
        return list(self._step_locks)

    def count_unallocated_bytes(self) -> int:
        if not self._step_locks:
            return 0
        return max(self.size - os.fstat(self.descriptor).st_blocks * STAT_BLOCK_SIZE, 0)

    def get_range(self, offset: int, length: int) -> memoryview:
        first_offset = offset - offset % ALLOCATION_STEP_BYTES
        for step_offset in range(first_offset, offset + length, ALLOCATION_STEP_BYTES):
            if step_offset in self._step_locks:
                self._before_step()
                self.allocate_step(step_offset)
        return super().get_range(offset, length)

    def allocate_step(self, offset: int) -> None:
        """Reserve the space and populate the page tables, so that writes run at memory speed."""
        with self._step_locks.get(offset) or contextlib.nullcontext():
            if offset not in self._step_locks:
                return
            try:
                self._reserve_step(offset)
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
                raise InsufficientSpaceError(
                    f"no space for {self._path}: required_bytes={self.count_unallocated_bytes()}"
                ) from error
            _advise_range(self.view[offset:][:ALLOCATION_STEP_BYTES], _MADV_POPULATE_WRITE)
            del self._step_locks[offset]

    def end_allocation(self) -> None:
        """Wait for the steps in progress, and treat the others as allocated."""
        for offset, lock in self._step_locks.copy().items():
            with lock:
                self._step_locks.pop(offset, None)

    def remove_pages(self) -> None:
        """Free the pages even if another process maps them. Only `close` may follow."""
        self.end_allocation()
        _advise_range(self.view, mmap.MADV_REMOVE)

    def close(self) -> None:
        self.end_allocation()
        super().close()

    def _reserve_file(self) -> None:
        keeps_descriptor = not _is_near_descriptor_limit(self.descriptor)
        for offset in range(0, self.size, ALLOCATION_STEP_BYTES):
            if keeps_descriptor:
                self._step_locks[offset] = threading.Lock()
            else:
                self._before_step()
                self._reserve_step(offset)


@functools.cache
def get_empty_file() -> MappedFile:
    """Return the shared placeholder for a file that this process does not hold."""
    return MappedFile.create_in_memory(0)


def close_files(files: Iterable[MappedFile]) -> None:
    for file in files:
        file.close()
