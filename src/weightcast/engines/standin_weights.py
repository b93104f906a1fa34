"""The bytes that the stand-in engine reads, and one step on them."""

import functools
from bisect import bisect_right
from collections.abc import Iterable, Mapping
from hashlib import sha256
from itertools import accumulate
from pathlib import Path
from typing import NamedTuple, Self

from weightcast.errors import InvalidWeightsError
from weightcast.format.safetensors import SAFETENSORS_SUFFIX, decode_header, parse_data_offset
from weightcast.versions.tensors import map_safetensors_files

NO_TENSORS_MESSAGE = "the version has no tensor bytes in a safetensors file"


class StoredTensor(NamedTuple):
    """Sorts in the order in which the engine concatenates tensors."""

    name: str
    file_name: str
    start: int
    end: int


@functools.lru_cache(maxsize=16)  # Successive versions have equal headers, and parsing blocks.
def _find_tensor_ranges(
    headers: tuple[tuple[str, int, bytes], ...],
) -> tuple[list[StoredTensor], list[tuple[str, int, int]]]:
    """Map (file name, size, header) to the sorted tensors and their (file name, start, end)."""
    tensors = sorted(
        StoredTensor(tensor.name, file_name, tensor.offset, tensor.offset + tensor.length)
        for file_name, file_size, header in headers
        for tensor in decode_header(header, file_size, file_name).tensors
        if tensor.length
    )
    ranges: list[tuple[str, int, int]] = []
    for _, file_name, start, end in tensors:
        if ranges and (ranges[-1][0], ranges[-1][2]) == (file_name, start):
            start = ranges.pop()[1]
        ranges.append((file_name, start, end))
    return tensors, ranges


def compute_window_offset(context: bytes, size: int) -> int:
    return int.from_bytes(context[:8], "little") % size


def hash_window(context: bytes, parts: Iterable[bytes | memoryview]) -> bytes:
    """Return the token."""
    hasher = sha256(context)
    for part in parts:
        hasher.update(part)
    return hasher.digest()[:4]


def append_token(context: bytes, token: bytes) -> tuple[int, bytes]:
    """Return the token's ID and the next context."""
    return int.from_bytes(token, "little"), sha256(context + token).digest()


class SegmentIndex:
    """Locates a range in a cyclic concatenation of segments."""

    def __init__(self, lengths: list[int]) -> None:
        self._lengths = lengths
        self._offsets = [0, *accumulate(lengths)]
        self.size = self._offsets.pop()

    def split_range(self, offset: int, length: int) -> list[tuple[int, int, int]]:
        """Return the (segment index, start, end) of each part."""
        index = bisect_right(self._offsets, offset) - 1
        start, parts = offset - self._offsets[index], []
        while length:
            end = min(start + length, self._lengths[index])
            parts.append((index, start, end))
            length -= end - start
            index, start = (index + 1) % len(self._lengths), 0
        return parts


class StandinWeights:
    """The bytes of every stored tensor, in ascending order of name, without a copy."""

    def __init__(self, files: Mapping[str, memoryview], *, is_partition: bool = False) -> None:
        headers = tuple(
            (name, len(view), bytes(view[: parse_data_offset(view, len(view), name)]))
            for name, view in files.items()
            if name.endswith(SAFETENSORS_SUFFIX)
        )
        self.tensors, ranges = _find_tensor_ranges(headers)
        if not (ranges or is_partition):
            raise InvalidWeightsError(NO_TENSORS_MESSAGE)
        self._segments = [files[file_name][start:end] for file_name, start, end in ranges]
        self._index = SegmentIndex(list(map(len, self._segments)))
        self.size = self._index.size

    @classmethod
    def from_directory(cls, directory: Path, *, is_partition: bool = False) -> Self:
        files = map_safetensors_files(directory, is_copy_on_write=False)
        return cls(files, is_partition=is_partition)

    def copy_segments(self) -> None:
        """Move the bytes to private memory, as an accelerator's engine does."""
        import numpy  # It copies without the GIL.

        self._segments = [numpy.array(segment).data for segment in self._segments]

    def get_window(self, offset: int, length: int) -> list[memoryview]:
        parts = self._index.split_range(offset, length)
        return [self._segments[index][start:end] for index, start, end in parts]

    def compute_step(
        self, context: bytes, step_read_bytes: int, adapter: "StandinWeights | None" = None
    ) -> tuple[int, bytes]:
        """Return the next token ID and the next context."""
        key = apply_adapter(adapter, context, step_read_bytes)
        window = self.get_window(compute_window_offset(key, self.size), step_read_bytes)
        return append_token(context, hash_window(key, window))


def apply_adapter(adapter: StandinWeights | None, context: bytes, step_read_bytes: int) -> bytes:
    """Return what replaces `context` in a step's offset and token."""
    if adapter is None:
        return context
    offset = compute_window_offset(context, adapter.size)
    window = adapter.get_window(offset, min(step_read_bytes, adapter.size))
    return sha256(b"".join([context, *window])).digest()
