"""The manifest: which files a version has, and how one upload splits them into chunks."""

from bisect import bisect_right
from collections.abc import Callable
from itertools import accumulate
from typing import NamedTuple

import msgspec

from weightcast.config import GIB, KIB, MIB
from weightcast.errors import InvalidWeightsError, LimitExceededError
from weightcast.format.partition import MAX_PARTITION_COUNT, Partition

MANIFEST_FORMAT_VERSION = 2  # Format 1 has no partitions and no ranks.
MIN_CHUNK_SIZE = 256 * KIB
MAX_CHUNK_SIZE = 16 * MIB
MAX_VERSION_SIZE = 16384 * GIB
MAX_FILE_COUNT = 8192  # Tensors of MAX_VERSION_SIZE fill 4,096 files, and each rank can add one.
MAX_CHUNK_COUNT = MAX_VERSION_SIZE // MAX_CHUNK_SIZE + MAX_FILE_COUNT
MAX_FILE_NAME_BYTES = 255
MAX_EXTENT_COUNT = 65536
MAX_RANK_COUNT = 1 << 20
UPDATE_ID_LENGTH = 32


class FileSpec(msgspec.Struct, frozen=True, array_like=True):
    name: str  # Relative POSIX path.
    size: int
    partition: int | None = None  # None: every host holds the file.
    rank: int = 0  # The publisher's rank that encodes it.

    def is_in_partition(self, partition: Partition) -> bool:
        return partition.is_whole or self.partition in (None, partition.index)


class Extent(msgspec.Struct, frozen=True, array_like=True):
    """A byte range of this version, and the range of the base that deltas compare it with."""

    file_index: int
    offset: int
    length: int
    base_file_index: int
    base_offset: int


class Manifest(msgspec.Struct, frozen=True):
    """Describes one upload. It is complete before the first byte is hashed or encoded."""

    update_id: str  # 32 random hexadecimal digits; equal content uploaded twice has two IDs.
    files: tuple[FileSpec, ...]  # Ascending by name.
    chunk_size: int  # A power of two. Chunks never span files.
    base_update_id: str | None = None  # The upload that delta chunks refer to.
    # None: each byte's base is the same offset of the same file, and both have equal `files`.
    # Otherwise ascending and disjoint; bytes outside every extent have a base of zeros.
    base_extents: tuple[Extent, ...] | None = None
    format_version: int = MANIFEST_FORMAT_VERSION
    partition_count: int = 1
    is_sparse: bool = False  # A sample suggests that the deltas are far smaller than the content.

    @property
    def total_size(self) -> int:
        return sum(file.size for file in self.files)

    def select_files(self, partition: Partition) -> tuple[FileSpec, ...]:
        """Return the files that a host of `partition` holds."""
        return tuple(file for file in self.files if file.is_in_partition(partition))


class ChunkRange(NamedTuple):
    file_index: int
    offset: int
    length: int

    def split_range(self, max_length: int) -> list["ChunkRange"]:
        end = self.offset + self.length
        offsets = range(self.offset, end, max_length)
        return [ChunkRange(self.file_index, item, min(max_length, end - item)) for item in offsets]


RangeReader = Callable[[ChunkRange, memoryview], None]  # Fills the buffer with the range.


class ChunkLayout:
    """Maps chunk indexes, which count through the files in order, to byte ranges."""

    def __init__(self, manifest: Manifest) -> None:
        self._files = manifest.files
        self._chunk_size = manifest.chunk_size
        chunk_counts = (-(-file.size // manifest.chunk_size) for file in manifest.files)
        self._first_indexes = [0, *accumulate(chunk_counts)]
        self.chunk_count = self._first_indexes[-1]

    def get_file_chunks(self, file_index: int) -> range:
        return range(self._first_indexes[file_index], self._first_indexes[file_index + 1])

    def get_file_mask(self, file_index: int) -> int:
        """Return an integer in which bit `index` is set for each chunk of the file."""
        return (1 << self._first_indexes[file_index + 1]) - (1 << self._first_indexes[file_index])

    def list_chunks(self, partition: Partition) -> list[int]:
        """Return the indexes of the chunks that a host of `partition` holds."""
        return [
            index
            for file_index, file in enumerate(self._files)
            if file.is_in_partition(partition)
            for index in self.get_file_chunks(file_index)
        ]

    def find_chunks(self, byte_range: ChunkRange) -> range:
        """Return the indexes of the chunks that overlap `byte_range`."""
        file_index, offset, length = byte_range
        first, end = offset // self._chunk_size, -(-(offset + length) // self._chunk_size)
        return self.get_file_chunks(file_index)[first:end]

    def locate_chunk(self, index: int) -> ChunkRange:
        assert 0 <= index < self.chunk_count, f"{index=} is outside {self.chunk_count=}"
        file_index = bisect_right(self._first_indexes, index) - 1
        offset = (index - self._first_indexes[file_index]) * self._chunk_size
        length = min(self._chunk_size, self._files[file_index].size - offset)
        return ChunkRange(file_index, offset, length)


def validate_files(files: tuple[FileSpec, ...]) -> None:
    """Raise unless the files are within the limits and stay inside one directory."""
    if not 0 < len(files) <= MAX_FILE_COUNT:
        raise LimitExceededError(f"a version has 1 to {MAX_FILE_COUNT} files, not {len(files)}")
    names = [file.name for file in files]
    name_set = set(names)
    if names != sorted(name_set):
        raise InvalidWeightsError("file names are not unique and in ascending order")
    for file in files:
        parts = file.name.split("/")
        if not file.name.isprintable() or any(part in ("", ".", "..") for part in parts):
            raise InvalidWeightsError(f"file name {file.name!r} is not a printable relative path")
        if len(file.name.encode()) > MAX_FILE_NAME_BYTES:
            raise LimitExceededError(
                f"file name {file.name[:60]!r}... is longer than {MAX_FILE_NAME_BYTES} bytes"
            )
        if any("/".join(parts[:count]) in name_set for count in range(1, len(parts))):
            raise InvalidWeightsError(f"a parent directory of {file.name!r} is also a file")
        if file.size < 0:
            raise InvalidWeightsError(f"file {file.name!r} has size={file.size}")
    if (total_size := sum(file.size for file in files)) > MAX_VERSION_SIZE:
        raise LimitExceededError(f"{total_size=} exceeds the limit of {MAX_VERSION_SIZE} bytes")


def validate_manifest(manifest: Manifest) -> None:
    """Raise unless `manifest` is safe to allocate and index. Call it on every one received."""
    if not 1 <= manifest.format_version <= MANIFEST_FORMAT_VERSION:
        raise InvalidWeightsError(
            f"manifest format_version={manifest.format_version} is not supported; "
            f"this release reads 1 to {MANIFEST_FORMAT_VERSION}"
        )
    for update_id in (manifest.update_id, manifest.base_update_id):
        if update_id is not None and (
            len(update_id) != UPDATE_ID_LENGTH or update_id.strip("0123456789abcdef")
        ):
            raise InvalidWeightsError(f"update_id={update_id[:64]!r} is not 32 hexadecimal digits")
    validate_files(manifest.files)
    if not 1 <= (partition_count := manifest.partition_count) <= MAX_PARTITION_COUNT:
        raise LimitExceededError(f"{partition_count=} is not from 1 to {MAX_PARTITION_COUNT}")
    for file in manifest.files:
        if not (0 <= (file.partition or 0) < partition_count and 0 <= file.rank < MAX_RANK_COUNT):
            raise InvalidWeightsError(f"{file} is outside {partition_count=} or {MAX_RANK_COUNT=}")
    chunk_size = manifest.chunk_size
    if not MIN_CHUNK_SIZE <= chunk_size <= MAX_CHUNK_SIZE or chunk_size.bit_count() != 1:
        raise InvalidWeightsError(
            f"{chunk_size=} is not a power of two from {MIN_CHUNK_SIZE} to {MAX_CHUNK_SIZE}"
        )
    if (chunk_count := ChunkLayout(manifest).chunk_count) > MAX_CHUNK_COUNT:
        raise LimitExceededError(f"{chunk_count=} exceeds the limit of {MAX_CHUNK_COUNT}")
    extents = manifest.base_extents or ()
    if len(extents) > MAX_EXTENT_COUNT:
        raise LimitExceededError(f"{len(extents)} extents exceed the limit of {MAX_EXTENT_COUNT}")
    previous_end = (0, 0)
    for extent in extents:
        end = extent.offset + extent.length
        if (
            min(msgspec.structs.astuple(extent)) < 0
            or (extent.file_index, extent.offset) < previous_end
            or extent.file_index >= len(manifest.files)
            or end > manifest.files[extent.file_index].size
        ):
            raise InvalidWeightsError(f"{extent} overlaps another extent or is outside its file")
        previous_end = (extent.file_index, end)
