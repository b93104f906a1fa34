"""The files to publish, described as byte ranges of the caller's tensors and files.

A source is complete before any weight is read, and any range of it can be read from any thread.
"""

import os
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate
from typing import Any, NamedTuple, Protocol

import msgspec
import numpy
from numpy.typing import NDArray
from xxhash import xxh3_128_digest

from weightcast.codec.base_ranges import copy_bytes
from weightcast.errors import InvalidWeightsError
from weightcast.format.linear_checksum import LinearChecksum
from weightcast.format.manifest import ChunkRange, FileSpec, validate_files
from weightcast.format.safetensors import (
    LENGTH_PREFIX_SIZE,
    Header,
    decode_header,
    parse_data_offset,
)
from weightcast.system.heap import allocate_buffer


class Segment(Protocol):
    """A run of bytes in memory, on an accelerator or in a file.

    One that is contiguous in host memory also has `get_view`. One that consists of several such
    runs may have `list_parts`.
    """

    length: int

    def copy_to(self, start: int, destination: memoryview) -> None:
        """Fill `destination` with the bytes from `start` on."""


# There is one segment per tensor. With `gc=False`, 50,000 of them trigger no full collections.
class MemorySegment(msgspec.Struct, gc=False):
    content: NDArray[numpy.uint8]
    length: int

    @classmethod
    def from_buffer(cls, buffer: Any) -> "MemorySegment":
        content = numpy.frombuffer(buffer, numpy.uint8)
        return cls(content, len(content))

    def get_view(self) -> memoryview:
        return self.content.data

    def copy_to(self, start: int, destination: memoryview) -> None:
        copy_bytes(destination, self.content.data[start : start + len(destination)])


class FileSegment(msgspec.Struct, gc=False):
    """Read with system calls, because a mapping of a file that gets truncated raises SIGBUS."""

    path: str
    descriptor: int
    offset: int
    length: int
    reads: list[tuple[int, int, bytes]] | None = None  # Gets each offset, length and XXH3-128.

    def copy_to(self, start: int, destination: memoryview) -> None:
        self._read_bytes(self.offset + start, destination)
        if self.reads is not None:
            self.reads.append((self.offset + start, len(destination), xxh3_128_digest(destination)))

    def repeat_read(self, offset: int, length: int) -> bytes:
        """Return the present XXH3-128 of an item of `reads`."""
        self._read_bytes(offset, content := allocate_buffer(length))
        return xxh3_128_digest(content)

    def _read_bytes(self, offset: int, destination: memoryview) -> None:
        while destination:
            try:
                read_length = os.preadv(self.descriptor, [destination], offset)
            except OSError as error:
                raise InvalidWeightsError(f"cannot read {self.path}: {error.strerror}") from error
            if read_length == 0:
                raise InvalidWeightsError(f"{self.path} was truncated while it was being read")
            offset += read_length
            destination = destination[read_length:]


class SkippedSegment(msgspec.Struct, gc=False):
    """Bytes that are not copied: they reach the snapshot in another way, or are never needed."""

    length: int

    def copy_to(self, start: int, destination: memoryview) -> None:
        pass


class SegmentSlice(msgspec.Struct):
    segment: Segment
    offset: int
    length: int

    def copy_to(self, start: int, destination: memoryview) -> None:
        self.segment.copy_to(self.offset + start, destination)


def are_segments_equal(first: Segment, second: Segment, block_size: int = 1 << 20) -> bool:
    """Compare two segments of equal length."""
    for start in range(0, first.length, block_size):
        first_block, second_block = (
            bytearray(min(block_size, first.length - start)) for _ in range(2)
        )
        first.copy_to(start, memoryview(first_block))
        second.copy_to(start, memoryview(second_block))
        if first_block != second_block:
            return False
    return True


def read_segment(segment: Segment, length: int) -> bytes:
    """Return the first `length` bytes, or all if there are fewer."""
    content = bytearray(min(length, segment.length))
    segment.copy_to(0, memoryview(content))
    return bytes(content)


def read_header(file: FileSegment) -> tuple[bytes, Header]:
    """Return the bytes of a safetensors file before its tensors, and their validated content."""
    data_offset = parse_data_offset(read_segment(file, LENGTH_PREFIX_SIZE), file.length, file.path)
    prefix = read_segment(file, data_offset)
    return prefix, decode_header(prefix, file.length, file.path)


def list_views(segment: Segment, start: int, staging: memoryview) -> list[memoryview]:
    """Return consecutive views of `len(staging)` bytes from `start` on.

    Bytes that are not in host memory as they are get copied to their position in `staging`.
    """
    if isinstance(segment, SourceFile):
        return [view for part in segment.split_range(start, staging) for view in list_views(*part)]
    if isinstance(segment, SegmentSlice):
        return list_views(segment.segment, segment.offset + start, staging)
    if (list_parts := getattr(segment, "list_parts", None)) and (parts := list_parts()):
        return slice_views(parts, start, len(staging))
    if get_view := getattr(segment, "get_view", None):
        return [get_view()[start : start + len(staging)]]
    segment.copy_to(start, staging)
    return [staging]


def slice_views(views: list[memoryview], start: int, length: int) -> list[memoryview]:
    """Return that range of their concatenation."""
    if start == 0 and sum(map(len, views)) == length:
        return views
    parts = []
    for view in views:
        if part := view[max(0, start) : max(0, start + length)]:
            parts.append(part)
        start -= len(view)
    return parts


class SourceFile:
    """One file of the version: the concatenation of `segments`. It is a Segment itself."""

    def __init__(
        self,
        name: str,
        segments: Sequence[Segment],
        header: Header | None = None,
        *,
        is_local: bool = True,
        partition: int | None = None,
        rank: int = 0,
    ) -> None:
        self.name = name
        self.header = header  # Set for a safetensors file.
        self.is_local = is_local  # False if another rank uploads it.
        self.partition = partition
        self.rank = rank
        self.segments = segments
        self._offsets = [0, *accumulate(segment.length for segment in segments)]
        self.length = self._offsets[-1]

    @property
    def spec(self) -> FileSpec:
        return FileSpec(self.name, self.length, self.partition, self.rank)

    def replace_segments(self, segments: Sequence[Segment]) -> "SourceFile":
        """Return a local file with the same name, header, partition and rank."""
        return SourceFile(
            self.name, segments, self.header, partition=self.partition, rank=self.rank
        )

    def copy_to(self, start: int, destination: memoryview) -> None:
        for segment, segment_start, part in self.split_range(start, destination):
            segment.copy_to(segment_start, part)

    def split_range(
        self, start: int, destination: memoryview
    ) -> Iterator[tuple[Segment, int, memoryview]]:
        """Yield each segment of the range, with its start and its part of `destination`."""
        index = bisect_right(self._offsets, start) - 1
        segment_start = start - self._offsets[index]
        position = 0
        while position < len(destination):
            segment = self.segments[index]
            end = min(len(destination), position + segment.length - segment_start)
            yield segment, segment_start, destination[position:end]
            position, segment_start, index = end, 0, index + 1


class WordChanges(NamedTuple):
    """The 16-bit words of a range that differ from those of the previous source."""

    indexes: NDArray[numpy.int32]  # Ascending, from the start of the range.
    differences: NDArray[numpy.uint16]  # The new words minus the old ones.
    checksum: LinearChecksum  # Of the range's new bytes at offset 0, not derived from the changes.


class Source:
    """A validated set of files. `is_spooled` means that it must not be held in memory."""

    is_captured = False  # If set, the caller may already change its tensors and files.

    def __init__(self, files: Iterable[SourceFile], *, is_spooled: bool = False) -> None:
        self.files = sorted(files, key=lambda file: file.name)
        self.is_spooled = is_spooled
        self.file_specs = tuple(file.spec for file in self.files)
        validate_files(self.file_specs)
        self.total_size = sum(file.length for file in self.files)
        if self.total_size == 0:
            raise InvalidWeightsError(f"there is nothing to publish: {self.files[0].name} is empty")
        self.headers = {file.name: file.header for file in self.files if file.header is not None}

    def copy_range(self, byte_range: ChunkRange, destination: memoryview) -> None:
        self.files[byte_range.file_index].copy_to(byte_range.offset, destination)

    def read_changes(self, byte_range: ChunkRange) -> WordChanges | None:
        """Return None unless the changes of this chunk are known and sparse."""
        return None
