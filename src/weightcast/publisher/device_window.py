"""One range of a file of the device copy, with its changes since the previous capture."""

import threading
from typing import Any, NamedTuple

import numpy
import torch
from numpy.typing import NDArray

from weightcast.errors import ChecksumMismatchError
from weightcast.format.linear_checksum import BLOCK_SIZE, LinearChecksum, compute_block_keys
from weightcast.kernels.interface import MIN_WORDS_PER_CHANGE
from weightcast.tensors.device_checksum import ALIGNMENT, BlockSummer, copy_with_padding
from weightcast.tensors.device_segments import TorchSegment, copy_to_host, use_stream
from weightcast.tensors.source import SegmentSlice, SourceFile, WordChanges

# A group is four 16-bit words. Comparing groups makes the mask and its scan four times smaller.
_GROUP_SIZE = 8
_MAX_CHANGED_GROUP_SHARE = 1 / 3  # About 10% of the words. The changes then take half the size.


class DeviceContext:
    """All work on the copy uses one stream, so it never queues behind the learner's kernels.

    That also keeps its memory out of the blocks that torch has cached for the learner.
    """

    def __init__(self, device: torch.device) -> None:
        self.device = device
        module = torch.get_device_module(device)
        self.stream = module.Stream(device, priority=-1) if device.type == "cuda" else None
        self.summer = BlockSummer(device)


class _HostChanges(NamedTuple):
    indexes: NDArray[numpy.int32]
    differences: NDArray[numpy.uint16]
    block_sums: NDArray[numpy.uint64]


class DeviceWindow(TorchSegment):
    """Threads may read it at the same time, between captures."""

    def __init__(self, context: DeviceContext, length: int) -> None:
        super().__init__(context.device, length, context.stream)
        self._summer = context.summer
        self._content: Any = None  # Zeros pad it to a multiple of ALIGNMENT.
        self._block_sums: Any = None
        self._changed_groups: tuple[Any, Any] | None = None  # Their indexes and differences.
        self._host_changes: _HostChanges | None = None
        self._lock = threading.Lock()

    def capture(self, file: SourceFile, offset: int) -> None:
        """Copy and compare the bytes of `file` from `offset` on. It synchronizes once."""
        self._changed_groups = self._host_changes = None
        content = copy_with_padding(SegmentSlice(file, offset, self.length), self.device)
        self._block_sums = self._summer.compute_sums(content)
        previous, self._content = self._content, content
        if previous is None:
            return
        groups, previous_groups = content.view(torch.int64), previous.view(torch.int64)
        indexes = (groups != previous_groups).nonzero().view(-1)
        if len(indexes) <= _MAX_CHANGED_GROUP_SHARE * len(groups):
            differences = groups.index_select(0, indexes).view(torch.int16)
            differences -= previous_groups.index_select(0, indexes).view(torch.int16)
            self._changed_groups = indexes.int(), differences

    def read_changes(self, start: int, length: int) -> WordChanges | None:
        """`start` is a multiple of BLOCK_SIZE, and so is `length` unless the window ends there."""
        with self._lock:
            if self._changed_groups is not None:
                self._host_changes = self._fetch_changes(*self._changed_groups)
                self._changed_groups = None
        if (changes := self._host_changes) is None:
            return None
        bounds = numpy.array([start // 2, (start + length) // 2], changes.indexes.dtype)
        first, end = changes.indexes.searchsorted(bounds)
        if (end - first) * MIN_WORDS_PER_CHANGE > length // 2:
            return None
        sums = changes.block_sums[start // BLOCK_SIZE : -(-(start + length) // BLOCK_SIZE)]
        lanes = (sums.T * compute_block_keys(numpy.arange(len(sums)))).sum(axis=1)
        indexes = changes.indexes[first:end] - start // 2
        return WordChanges(indexes, changes.differences[first:end], LinearChecksum(*lanes.tolist()))

    def read_tensor(self, start: int, length: int) -> Any:
        """Raise if the bytes have changed since their capture."""
        first, end = start // ALIGNMENT * ALIGNMENT, -(-(start + length) // ALIGNMENT) * ALIGNMENT
        content = self._content[first:end]
        expected_sums = self._block_sums[first // BLOCK_SIZE : end // BLOCK_SIZE]
        if not torch.equal(self._summer.compute_sums(content), expected_sums):
            raise ChecksumMismatchError(
                f"nothing was published: the publisher's copy on device={self.device} has changed"
            )
        return content[start - first :][:length]

    def _fetch_changes(self, group_indexes: Any, differences: Any) -> _HostChanges:
        words_per_group = _GROUP_SIZE // 2
        with use_stream(self.device, self._stream):
            positions = differences.nonzero().view(-1)
            indexes = group_indexes.index_select(0, positions // words_per_group) * words_per_group
            indexes += positions % words_per_group
            return _HostChanges(
                copy_to_host(indexes),
                copy_to_host(differences.index_select(0, positions)).view(numpy.uint16),
                copy_to_host(self._block_sums).view(numpy.uint64),
            )
