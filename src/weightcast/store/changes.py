"""Changes that turn one version's bytes into another's, and the steps of an undo log."""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Sequence
from itertools import takewhile
from typing import NamedTuple

import numpy

from weightcast.codec.base_ranges import copy_bytes
from weightcast.codec.chunk_decoder import decode_payload
from weightcast.codec.delta_decoder import is_reversible, patch_in_kernel, subtract_delta
from weightcast.codec.delta_encoder import encode_delta
from weightcast.errors import ChecksumMismatchError
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import ChunkRange, Manifest
from weightcast.format.version_data import VersionData
from weightcast.store.deltas import HeldPayload

MAX_DELTAS_PER_PASS = 16  # Their decoded planes are in memory together.


class Change(NamedTuple):
    """A delta to add or subtract, or the new content of a range."""

    byte_range: ChunkRange
    encoding: Encoding
    payload: bytes | memoryview
    is_subtracted: bool = False
    redo_payload: bytes | memoryview = b""  # The opposite delta, if `payload` loses bytes.

    @property
    def size_bytes(self) -> int:
        return len(self.payload) + len(self.redo_payload)

    @property
    def is_reversible(self) -> bool:
        is_delta = self.encoding is Encoding.DELTA
        return bool(self.redo_payload) or (is_delta and is_reversible(self.payload))

    def reverse(self) -> "Change":
        if self.redo_payload:
            return Change(self.byte_range, Encoding.DELTA, self.redo_payload)
        return self._replace(is_subtracted=not self.is_subtracted)


class UndoStep:
    """The changes from the upload `manifest` back to the upload `base`. Immutable.

    If their files differ, the changes are the whole content of `base`.
    """

    def __init__(self, manifest: Manifest, base: Manifest, changes: Iterable[Change]) -> None:
        self.update_id, self.base_update_id = manifest.update_id, base.update_id
        self.chunk_size = max(manifest.chunk_size, base.chunk_size)  # No change crosses a multiple.
        self.has_equal_files = manifest.files == base.files
        self.changes = sorted(changes, key=lambda change: change.byte_range)
        self._starts = [change.byte_range[:2] for change in self.changes]
        self.size_bytes = sum(change.size_bytes for change in self.changes)
        self.is_reversible = self.has_equal_files and all(c.is_reversible for c in self.changes)

    def find_changes(self, byte_range: ChunkRange) -> list[Change]:
        file_index, offset, length = byte_range
        first = bisect_left(self._starts, (file_index, offset))
        changes = self.changes[first : bisect_left(self._starts, (file_index, offset + length))]
        for part, *_ in changes:  # A peer could otherwise change a chunk after its verification.
            if not 0 < part.length <= offset + length - part.offset:
                raise ChecksumMismatchError(f"a change of {part} ends outside {byte_range}")
        return changes


class ArrivedStep:
    """Stands for an UndoStep that is still being recorded, but only tells where bytes differ.

    `find_payload` is as in `create_undo_step`. A chunk without a delta from `base` counts as RAW.
    """

    def __init__(
        self, data: VersionData, base: Manifest, find_payload: Callable[[int], HeldPayload | None]
    ) -> None:
        self.update_id, self.base_update_id = data.update_id, base.update_id
        self.has_equal_files = data.manifest.files == base.files and not data.manifest.base_extents
        self._layout, self._file_count = data.layout, len(base.files)
        self._find_payload = find_payload

    def find_changes(self, byte_range: ChunkRange) -> list[Change]:
        if not 0 <= byte_range.file_index < self._file_count:
            raise ChecksumMismatchError(f"update_id={self.update_id} has no {byte_range}")
        changes = []
        for index in self._layout.find_chunks(byte_range):
            part, held = self._layout.locate_chunk(index), self._find_payload(index)
            if held is not None and held.base_update_id == self.base_update_id:
                changes.append(Change(part, held.header.encoding, held.payload))
            else:
                changes.append(Change(part, Encoding.RAW, b""))
        return changes


Step = UndoStep | ArrivedStep


class Route(NamedTuple):
    """The way from one upload to another. Each step is undone, or redone if its flag is set."""

    steps: Sequence[tuple[UndoStep, bool]] = ()

    def list_ranges(self, data: VersionData) -> list[ChunkRange]:
        """Divide `data`, the route's end, into ranges of whole chunks and whole changes."""
        size = max([data.manifest.chunk_size, *(step.chunk_size for step, _ in self.steps)])
        return [
            ChunkRange(file_index, offset, min(size, file.size - offset))
            for file_index, file in enumerate(data.manifest.files)
            if file.is_in_partition(data.partition)
            for offset in range(0, file.size, size)
        ]

    def list_changes(self, byte_range: ChunkRange) -> list[Change]:
        """Return the changes to one of those ranges, in order. They are not verified."""
        changes: list[Change] = []
        for step, is_redone in self.steps:
            changes = changes if step.has_equal_files else []
            changes += [
                change.reverse() if is_redone else change
                for change in step.find_changes(byte_range)
            ]
        return changes

    def rebuild_range(
        self, source: VersionData, data: VersionData, byte_range: ChunkRange
    ) -> bytes | None:
        """Write a range of `data` from `source`, the route's start. The caller verifies it.

        Return its digest if it is one chunk, and the last pass over it has computed that.
        """
        output = content = data.get_range(byte_range)
        if source.manifest.files == data.manifest.files:
            content = source.get_range(byte_range)
        changes, digest = self.list_changes(byte_range), None
        is_chunk = byte_range.length <= data.manifest.chunk_size
        while changes:  # The first pass copies too.
            deltas = _list_leading_deltas(changes, byte_range)
            if digest := patch_in_kernel(deltas, content, output, returns_digest=is_chunk):
                del changes[: len(deltas)]
            elif (change := changes.pop(0)).byte_range == byte_range:
                _apply_change(change, content, output)
            else:
                if content is not output:
                    copy_bytes(output, content)
                part = data.get_range(change.byte_range)
                _apply_change(change, part, part)
            content = output
        if content is not output:
            copy_bytes(output, content)
        return digest if is_chunk else None


def _list_leading_deltas(
    changes: list[Change], byte_range: ChunkRange
) -> list[tuple[bytes | memoryview, int]]:
    """Return the payload and the sign of those that cover the whole range."""
    leading_changes = takewhile(
        lambda change: (change.byte_range, change.encoding) == (byte_range, Encoding.DELTA),
        changes[:MAX_DELTAS_PER_PASS],
    )
    return [(change.payload, -1 if change.is_subtracted else 1) for change in leading_changes]


def _apply_change(change: Change, content: memoryview, output: memoryview) -> None:
    if change.encoding is Encoding.DELTA and change.is_subtracted:
        subtract_delta(change.payload, content, output)
        return
    if change.encoding is Encoding.DELTA:
        copy_bytes(output, content)
    decode_payload(EncodedChunk(change.encoding, change.payload), output)


def create_undo_step(
    data: VersionData,
    base: VersionData,
    find_payload: Callable[[int], HeldPayload | None],
    max_bytes: int,
    wait_for_budget: Callable[[], None],
) -> UndoStep | None:
    """Return None if it would exceed `max_bytes`. Raise if a slot that it reads has changed.

    `find_payload(index)` returns the payload in which a chunk of `data` arrived. A reversible delta
    is shared with that cache, and needs neither slot.
    """
    has_equal_files = data.manifest.files == base.manifest.files
    source = data if has_equal_files else base
    changes: list[Change] = []
    read_ranges: list[ChunkRange] = []
    for index in source.layout.list_chunks(data.partition):
        byte_range = source.layout.locate_chunk(index)
        held = find_payload(index) if has_equal_files and not data.manifest.base_extents else None
        redo_payload: bytes | memoryview = b""
        if held is not None and held.base_update_id == base.update_id:
            redo_payload = held.payload if held.header.encoding is Encoding.DELTA else b""
            change = Change(byte_range, held.header.encoding, held.payload, is_subtracted=True)
            if change.is_reversible:
                changes.append(change)
                max_bytes -= len(change.payload)
                continue
        wait_for_budget()
        read_ranges.append(byte_range)
        change = Change(byte_range, Encoding.RAW, old_content := base.get_range(byte_range))
        content = data.get_range(byte_range) if has_equal_files else None
        if content is not None and (delta := encode_delta(old_content, content)):
            change = Change(byte_range, Encoding.DELTA, delta)
            if not change.is_reversible and numpy.array_equal(old_content, content):
                continue
        changes.append(change := change._replace(redo_payload=redo_payload))
        if (max_bytes := max_bytes - change.size_bytes) < 0:
            return None
    if max_bytes < 0:
        return None
    changes = [
        change._replace(payload=bytes(change.payload)) if not change.is_subtracted else change
        for change in changes
    ]
    for item in (base, data) if has_equal_files else (base,):
        for index in {index for part in read_ranges for index in item.layout.find_chunks(part)}:
            wait_for_budget()
            if not item.table.get_row(index).matches_checksum(item.get_chunk(index)):
                raise ChecksumMismatchError(f"the slot of update_id={item.update_id} has changed")
    return UndoStep(data.manifest, base.manifest, changes)
