"""A writable shared mapping whose space is reserved first, so that writing never raises SIGBUS."""

import contextlib
import errno
import mmap
import os
from collections.abc import Callable
from pathlib import Path

from weightcast.errors import InsufficientSpaceError


class MappedFile:
    """Owns `descriptor`. `view` covers the whole file."""

    def __init__(self, descriptor: int, size: int) -> None:
        self.descriptor = descriptor
        self.size = size
        self.close_callbacks: set[Callable[[MappedFile], None]] = set()
        try:
            os.ftruncate(descriptor, size)
            if size:
                os.posix_fallocate(descriptor, 0, size)
            self._mapping = mmap.mmap(descriptor, size) if size else None
        except OSError:
            os.close(descriptor)
            raise
        self.view = memoryview(bytearray() if self._mapping is None else self._mapping)

    @classmethod
    def open_path(cls, path: Path, size: int) -> "MappedFile":
        """Create or resize `path` and map it. Existing content is kept."""
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            return cls(os.open(path, os.O_RDWR | os.O_CREAT, 0o644), size)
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
        while self.close_callbacks:
            self.close_callbacks.pop()(self)
        # While a slice of `view` is alive, the mapping stays valid and is unmapped with the slice.
        with contextlib.suppress(BufferError):
            self.view.release()
            if self._mapping is not None:
                self._mapping.close()
        os.close(self.descriptor)
