"""Unnamed temporary files that keep a generator's tensors out of the learner's memory."""

import mmap
import os
import tempfile
from collections.abc import Iterator

from weightcast.config import MIB
from weightcast.errors import InsufficientSpaceError
from weightcast.format.manifest import ChunkRange
from weightcast.format.version_data import VersionData
from weightcast.system.available_memory import check_file_memory
from weightcast.system.mapped_file import MappedFile
from weightcast.tensors.flat_tensor import FlatTensor
from weightcast.tensors.source import FileSegment, MemorySegment, Segment
from weightcast.tensors.torch_tensors import HostSegment

_BLOCK_SIZE = 1 * MIB
_MEMORY_CHECK_INTERVAL_BYTES = 16 * MIB


class Spool:
    """Stores tensors in arrival order until the last one determines the layout of the files."""

    def __init__(self, directory: str | None) -> None:
        self._directory = directory
        self._descriptor: int | None = None  # Kept across publishes, to reuse its cached pages.
        self._checked_length = 0  # Against the memory limit, which applies on a tmpfs.
        self._length = 0

    def rewind(self) -> None:
        """Invalidate the stored segments."""
        self._length = 0

    def store(self, tensor: FlatTensor) -> Segment:
        offset = self._length
        self._length += tensor.content.length
        try:
            if self._descriptor is None:
                self._descriptor = self._open_file()
            if self._length > self._checked_length + _MEMORY_CHECK_INTERVAL_BYTES:
                check_file_memory(self._descriptor, self._length)
                self._checked_length = self._length
        except OSError as error:
            raise self._create_space_error(self._length, error) from error
        return self.write_segment(tensor.content, self._descriptor, offset)

    def write_segment(self, segment: Segment, descriptor: int, offset: int) -> Segment:
        """Copy `segment` into a file of the spool directory, without mapping its pages."""
        position = offset
        try:
            for unwritten in iterate_blocks(segment):
                while unwritten:
                    written_length = os.pwrite(descriptor, unwritten, position)
                    position += written_length
                    unwritten = unwritten[written_length:]
        except OSError as error:
            raise self._create_space_error(offset + segment.length, error) from error
        return FileSegment("the spool file", descriptor, offset, segment.length)

    def create_mapped_file(self, size: int) -> MappedFile:
        try:
            return MappedFile(self._open_file(), size)
        except OSError as error:
            raise self._create_space_error(size, error) from error

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def _open_file(self) -> int:
        with tempfile.TemporaryFile(dir=self._directory, prefix="weightcast-") as file:
            return os.dup(file.fileno())

    def _create_space_error(self, required_bytes: int, error: OSError) -> InsufficientSpaceError:
        directory = self._directory or tempfile.tempdir  # None if no default is writable.
        return InsufficientSpaceError(
            f"cannot store {required_bytes=} of tensors in "
            f"spool_directory={directory}: {error.strerror}"
        )


def iterate_blocks(segment: Segment) -> Iterator[memoryview]:
    if isinstance(segment, (MemorySegment, HostSegment)):
        yield segment.get_view()
        return
    buffer = memoryview(bytearray(min(_BLOCK_SIZE, segment.length)))
    for start in range(0, segment.length, _BLOCK_SIZE):
        block = buffer[: segment.length - start]
        segment.copy_to(start, block)
        yield block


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
