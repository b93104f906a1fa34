"""A writable shared mapping whose space is reserved first, so that writing never raises SIGBUS."""

import contextlib
import ctypes
import errno
import mmap
import os
import resource
from collections.abc import Callable, Iterable
from pathlib import Path

from weightcast.errors import InsufficientSpaceError
from weightcast.system.huge_pages import allocate_huge_pages

NO_DESCRIPTOR = -1
ALLOCATION_STEP_BYTES = 4 << 20
_MAP_FIXED = 0x10
_call_mmap = ctypes.CFUNCTYPE(
    ctypes.c_void_p,
    *(ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long),
    use_errno=True,
)(("mmap", ctypes.CDLL(None)))


def map_without_descriptor(descriptor: int, size: int, access: int) -> mmap.mmap:
    """Like `mmap.mmap(descriptor, size, access=access)`, which keeps a duplicate descriptor open.

    Python 3.13 has `trackfd=False` for this. Here the file replaces an anonymous mapping's pages.
    """
    import numpy  # Unlike ctypes, it gives the address of a read-only buffer.

    protection = mmap.PROT_READ | (0 if access == mmap.ACCESS_READ else mmap.PROT_WRITE)
    flags = (mmap.MAP_PRIVATE if access == mmap.ACCESS_COPY else mmap.MAP_SHARED) | _MAP_FIXED
    mapping = mmap.mmap(-1, size, mmap.MAP_PRIVATE, protection)
    address = numpy.frombuffer(mapping, numpy.uint8).ctypes.data
    if _call_mmap(address, size, protection, flags, descriptor, 0) != address:
        error_number = ctypes.get_errno()
        mapping.close()
        raise OSError(error_number, os.strerror(error_number))
    return mapping


def _are_descriptors_scarce(descriptor: int) -> bool:
    """The kernel assigns the lowest free number, so every number below `descriptor` is in use."""
    return descriptor >= resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2


class MappedFile:
    """Owns `descriptor`. `view` covers the whole file.

    Once half of the process's descriptors are in use, a new file keeps none, so that versions of
    many files leave the rest to sockets. `descriptor` is then NO_DESCRIPTOR: use `view` instead.
    """

    def __init__(
        self, descriptor: int, size: int, before_step: Callable[[], None] = lambda: None
    ) -> None:
        """`before_step` runs before each few milliseconds of the allocation."""
        self.descriptor = descriptor
        self.size = size
        self._mapping: mmap.mmap | None = None
        keeps_descriptor = not _are_descriptors_scarce(descriptor)
        try:
            os.ftruncate(descriptor, size)
            for offset in range(0, size, ALLOCATION_STEP_BYTES):
                before_step()
                length = min(ALLOCATION_STEP_BYTES, size - offset)
                allocate_huge_pages(descriptor, offset, length)
                os.posix_fallocate(descriptor, offset, length)
            if size:
                map_file = mmap.mmap if keeps_descriptor else map_without_descriptor
                self._mapping = map_file(descriptor, size, access=mmap.ACCESS_WRITE)
        except OSError:
            os.close(descriptor)
            raise
        if not keeps_descriptor:
            self._close_descriptor()
        self.view = memoryview(bytearray() if self._mapping is None else self._mapping)

    @classmethod
    def open_path(
        cls, path: Path, size: int, before_step: Callable[[], None] = lambda: None
    ) -> "MappedFile":
        """Create or resize `path` and map it. Existing content is kept."""
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            return cls(os.open(path, os.O_RDWR | os.O_CREAT, 0o644), size, before_step)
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
            return cls(os.memfd_create("weightcast"), size)
        except OSError as error:
            raise InsufficientSpaceError(
                f"cannot allocate required_bytes={size} of memory: {error.strerror}"
            ) from error

    def close(self) -> None:
        # While a slice of `view` is alive, the mapping stays valid and is unmapped with the slice.
        with contextlib.suppress(BufferError):
            self.view.release()
            if self._mapping is not None:
                self._mapping.close()
        self._close_descriptor()

    def _close_descriptor(self) -> None:
        descriptor, self.descriptor = self.descriptor, NO_DESCRIPTOR
        if descriptor != NO_DESCRIPTOR:
            os.close(descriptor)


def close_files(files: Iterable[MappedFile]) -> None:
    for file in files:
        file.close()
