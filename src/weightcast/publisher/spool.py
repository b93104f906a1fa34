"""Unnamed temporary files that keep a generator's tensors out of the learner's memory."""

import contextlib
import mmap
import os
import tempfile
from collections.abc import Iterator

from weightcast.config import MIB
from weightcast.errors import InsufficientSpaceError
from weightcast.format.manifest import ChunkRange
from weightcast.format.mapped_file import MappedFile
from weightcast.format.version_data import VersionData
from weightcast.publisher.source import FileSegment, Segment

_BLOCK_SIZE = 1 * MIB


class Spool:
    """Stores tensors in arrival order until the last one determines the layout of the files."""

    def __init__(self, directory: str | None) -> None:
        self._directory = directory
        self._descriptor: int | None = None  # Kept across publishes, to reuse its cached pages.
        self._length = 0

    def rewind(self) -> None:
        """Invalidate the stored segments."""
        self._length = 0

    def store(self, segment: Segment) -> Segment:
        offset = self._length
        block = memoryview(bytearray(min(_BLOCK_SIZE, segment.length)))
        with self._convert_errors(offset + segment.length):
            if self._descriptor is None:
                self._descriptor = self._open_file()
            for start in range(0, segment.length, _BLOCK_SIZE):
                unwritten = block[: segment.length - start]
                segment.copy_to(start, unwritten)
                while unwritten:
                    written_length = os.pwrite(self._descriptor, unwritten, self._length)
                    self._length += written_length
                    unwritten = unwritten[written_length:]
        return FileSegment("the spool file", self._descriptor, offset, segment.length)

    def create_mapped_file(self, size: int) -> MappedFile:
        with self._convert_errors(size):
            return MappedFile(self._open_file(), size)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def _open_file(self) -> int:
        with tempfile.TemporaryFile(dir=self._directory, prefix="weightcast-") as file:
            return os.dup(file.fileno())

    @contextlib.contextmanager
    def _convert_errors(self, required_bytes: int) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise InsufficientSpaceError(
                f"cannot store {required_bytes=} of tensors in "
                f"spool_directory={self._directory or tempfile.gettempdir()}: {error.strerror}"
            ) from error


def unmap_pages(data: VersionData, byte_range: ChunkRange | None = None) -> None:
    """Remove a page-aligned range, or all files, from the resident set. The content stays."""
    for file_index, file in enumerate(data.files):
        mapping = file.view.obj
        if not isinstance(mapping, mmap.mmap):
            continue
        if byte_range is None:
            mapping.madvise(mmap.MADV_DONTNEED)
        elif file_index == byte_range.file_index and byte_range.offset < file.size:
            mapping.madvise(mmap.MADV_DONTNEED, byte_range.offset, byte_range.length)
