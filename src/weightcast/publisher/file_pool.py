"""Reuse of mapped files across versions: refilling a touched mapping avoids its page faults."""

import mmap
import os
import threading
from collections import deque
from collections.abc import Callable

import numpy

from weightcast.errors import InsufficientSpaceError
from weightcast.format.manifest import MAX_CHUNK_SIZE, Manifest
from weightcast.format.version_data import VersionData
from weightcast.system.available_memory import check_file_memory
from weightcast.system.huge_pages import HUGE_PAGE_SIZE, allocate_huge_pages
from weightcast.system.mapped_file import MappedFile, close_files
from weightcast.system.memory_files import create_anonymous_file
from weightcast.system.parallel import MAX_THREAD_COUNT, run_in_parallel

MEMORY_CHECK_INTERVAL_BYTES = 4 * MAX_CHUNK_SIZE


def create_memory_file(size: int) -> MappedFile:
    """Return an anonymous file of huge pages, which are allocated ten times faster."""
    if size < HUGE_PAGE_SIZE:
        return MappedFile.create_in_memory(size)

    def allocate_block(offset: int) -> None:
        if (
            offset and offset % MEMORY_CHECK_INTERVAL_BYTES == 0
        ):  # Other ranks allocate under the same limit.
            check_file_memory(file.fileno(), size)
        allocate_huge_pages(file.fileno(), offset, min(MAX_CHUNK_SIZE, size - offset))

    try:
        with os.fdopen(create_anonymous_file("weightcast"), "rb") as file:
            os.ftruncate(file.fileno(), size)
            check_file_memory(file.fileno(), size)
            run_in_parallel(allocate_block, range(0, size, MAX_CHUNK_SIZE), MAX_THREAD_COUNT)
            return MappedFile(os.dup(file.fileno()), size)
    except OSError as error:
        raise InsufficientSpaceError(
            f"cannot allocate required_bytes={size} of memory: {error.strerror}"
        ) from error


class FilePool:
    """Keeps the files of at most `max_free_versions` released versions. Thread-safe.

    Every method may block while the kernel allocates or frees memory; call them off the loop.
    """

    def __init__(
        self,
        max_free_versions: int = 1,
        create_file: Callable[[int], MappedFile] = create_memory_file,
    ) -> None:
        self.max_free_versions = max_free_versions
        self._create_file = create_file
        self._free_versions: deque[list[MappedFile]] = deque()
        self._lock = threading.Lock()
        self._allocation_lock = threading.RLock()  # `acquire` takes what `prepare` is allocating.

    def acquire(self, manifest: Manifest) -> VersionData:
        """Return files of the manifest's sizes, with arbitrary content and empty digests."""
        with self._allocation_lock, self._lock:
            free_files = self._free_versions.pop() if self._free_versions else []
        files_by_size: dict[int, list[MappedFile]] = {}
        for file in reversed(free_files):
            files_by_size.setdefault(file.size, []).append(file)
        reused_files = [
            files_by_size[spec.size].pop() if files_by_size.get(spec.size) else None
            for spec in manifest.files
        ]
        for unused_files in files_by_size.values():
            close_files(unused_files)
        files = []
        try:
            for spec, reused_file in zip(manifest.files, reused_files, strict=True):
                files.append(reused_file or self._create_file(spec.size))
        except BaseException:
            close_files(files + [file for file in reused_files[len(files) :] if file])
            raise
        return VersionData(manifest, files)

    def release(self, data: VersionData) -> None:
        """Take back the files of `data`, which nothing may read or write any more."""
        with self._lock:
            self._free_versions.append(list(data.files))
            is_full = len(self._free_versions) > self.max_free_versions
            oldest_files = self._free_versions.popleft() if is_full else []
        close_files(oldest_files)

    def prepare(self, manifest: Manifest) -> None:
        """Unless files are free, allocate and touch a set, so that the next `acquire` is fast."""
        with self._allocation_lock:
            if self._free_versions:
                return
            data = self.acquire(manifest)
            for file in data.files:
                _touch_pages(file.view)
            self.release(data)

    def close(self) -> None:
        """Close the free files, and from now on every file that is released."""
        with self._lock:
            self.max_free_versions = 0
            free_versions, self._free_versions = self._free_versions, deque()
        for files in free_versions:
            close_files(files)


def _touch_pages(view: memoryview) -> None:
    """Unlike a memoryview, numpy releases the GIL during the page faults."""
    numpy.frombuffer(view, numpy.uint8)[:: mmap.PAGESIZE] = 0
