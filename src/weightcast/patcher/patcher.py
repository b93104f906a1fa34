"""Updates an engine's memory to a version, and proves every value. See journal/engine-patcher.md.

The version store says only where two versions differ. The values and their expected checksums come
from the new version's verified files, so wrong changes can cause a repair, but no wrong value.
"""

import contextlib
import logging
import math
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import wait
from typing import NamedTuple

import numpy
import torch

from weightcast.config import KIB, MIB
from weightcast.errors import ChecksumMismatchError, InvalidWeightsError
from weightcast.format.model_files import format_names
from weightcast.kernels.loader import start_loading_kernels
from weightcast.patcher.bits import Bits, convert_to_bits, flatten_bits, move_bits
from weightcast.patcher.checkpoint import Checkpoint
from weightcast.patcher.checksum import NO_INDEXES, compute_checksums, gather_and_sum
from weightcast.patcher.destination import Destination, Patch
from weightcast.patcher.device_reader import DeviceReader
from weightcast.patcher.placement import (
    Indexes,
    Placement,
    Tensors,
)
from weightcast.system.parallel import run_in_parallel
from weightcast.system.threads import ThreadPool
from weightcast.versions.changes import ChangeReader

logger = logging.getLogger(__name__)

CPU_BLOCK_SIZE = 16 * MIB
DEVICE_BLOCK_SIZE = 64 * MIB  # Each block costs kernel launches in the pause.
MAX_PATCH_DENSITY = 1 / 8  # A denser block is copied whole.
MAX_STAGED_COPY_SIZE = 256 * KIB  # Such a block may be a costly function of a large tensor.
MAX_STAGED_SHARE = 1 / 2  # Of a GPU's free memory. Further patches wait on the host.
_MIN_SIZE_FOR_KERNELS = 32 * MIB
MIN_SIZE_PER_THREAD = 128 * MIB
_CPU = torch.device("cpu")


class UpdateResult(NamedTuple):
    written_bytes: int  # Sent to the engine's memory: values, and the indexes of patches.
    verified_bytes: int
    repaired_bytes: int  # Of `written_bytes`: the blocks that were wrong after the first write.


class _Block(NamedTuple):
    placement: Placement
    destination: Destination

    def compute_bits(self, tensors: Tensors) -> Bits:
        values, destination = self.placement.compute_values(tensors), self.destination
        if values.shape != destination.shape:
            raise InvalidWeightsError(
                f"{self.placement.name} has {destination.shape=}, but {values.shape=}"
            )
        if values.dtype != destination.dtype:
            values = values.to(destination.dtype)
        return flatten_bits(convert_to_bits(values))


class _StagedBlock(NamedTuple):
    checksums: Bits  # On the host.
    is_changed: bool = True
    patch: Patch | None = None  # Without one, a changed block is copied.


class _HeldVersion(NamedTuple):
    update_id: str  # Empty unless it came from a slot.
    checksums: list[Bits]  # By block.


class StagedUpdate:
    """The writes that lead to one version, which threads compute while the engine serves."""

    def __init__(
        self,
        blocks: Sequence[_Block],
        checkpoint: Checkpoint,
        tensors: Tensors,
        held: _HeldVersion | None,
        pool: ThreadPool,
    ) -> None:
        self.tensors = tensors
        self.update_id = checkpoint.slot.update_id if checkpoint.slot else ""
        self._checkpoint = checkpoint
        self._changes = ChangeReader(checkpoint.slot, held.update_id if held else "")
        self._lock = threading.Lock()
        devices = {block.destination.device for block in blocks}
        self._free_bytes = {device: _measure_staging_limit(device) for device in devices}
        self._futures = [
            pool.submit(self._stage_block, block, held.checksums[index] if held else None)
            for index, block in enumerate(blocks)
        ]

    def wait(self, timeout_seconds: float | None = None) -> bool:
        return not wait(self._futures, timeout_seconds).not_done

    def cancel(self) -> None:
        for future in self._futures:
            future.cancel()
        self._changes.close()

    def collect_blocks(self) -> list[_StagedBlock]:
        try:
            return [future.result() for future in self._futures]
        finally:
            self.cancel()

    def _stage_block(self, block: _Block, held_checksums: Bits | None) -> _StagedBlock:
        bits, destination = block.compute_bits(self.tensors), block.destination
        if held_checksums is None:
            return _StagedBlock(move_bits(compute_checksums(bits), _CPU))
        indexes = block.placement.locate_changes(self._find_changes)
        checksums, values = gather_and_sum(bits, NO_INDEXES if indexes is None else indexes)
        if numpy.array_equal(checksums := move_bits(checksums, _CPU), held_checksums):
            return _StagedBlock(checksums, is_changed=False)
        if not len(values):
            indexes = destination.find_differences(bits, 2 * MAX_PATCH_DENSITY)
            values = values if indexes is None else bits[indexes]
        if indexes is not None and len(indexes) <= MAX_PATCH_DENSITY * len(bits):
            patch = destination.create_patch(indexes, values)
        elif bits.nbytes <= MAX_STAGED_COPY_SIZE:
            patch = Patch(None, bits[numpy.arange(len(bits))])  # A view may keep more alive.
        else:
            return _StagedBlock(checksums)
        with self._lock:
            self._free_bytes[destination.device] -= patch.size_bytes
            has_space = self._free_bytes[destination.device] >= 0
        if has_space:
            with contextlib.suppress(torch.OutOfMemoryError):  # The engine allocates too.
                return _StagedBlock(checksums, patch=patch.move_to(destination.device))
        return _StagedBlock(checksums, patch=patch.move_to(_CPU))

    def _find_changes(self, tensor_name: str, start_byte: int, end_byte: int) -> Indexes | None:
        tensor = self.tensors[tensor_name]
        return self._checkpoint.find_changes(self._changes, tensor, start_byte, end_byte)


class Patcher:
    """Owns the values of `placements`, which must not overlap. One thread calls it at a time."""

    def __init__(self, placements: Iterable[Placement], thread_count: int = 1) -> None:
        self._blocks = [
            _Block(block, Destination(block.destination))
            for placement in placements
            if placement.destination.numel()
            for block in placement.split_blocks(
                CPU_BLOCK_SIZE if placement.destination.is_cpu else DEVICE_BLOCK_SIZE
            )
        ]
        self.size_bytes = sum(block.destination.size_bytes for block in self._blocks)
        by_device: dict[torch.device, dict[int, Destination]] = defaultdict(dict)
        for index, (_, destination) in enumerate(self._blocks):
            by_device[destination.device][index] = destination
        self._readers = [DeviceReader(*item) for item in by_device.items() if item[0] != _CPU]
        self._held: _HeldVersion | None = None
        # Threads that take turns on small blocks mostly hand the GIL over.
        self._thread_count = max(1, min(thread_count, self.size_bytes // MIN_SIZE_PER_THREAD))
        self._pool = ThreadPool(self._thread_count, "weightcast-patcher")
        if self.size_bytes >= _MIN_SIZE_FOR_KERNELS:
            start_loading_kernels()

    def close(self) -> None:
        self._pool.shutdown(wait=False, cancel_futures=True)

    def stage_update(self, checkpoint: Checkpoint, tensors: Tensors | None = None) -> StagedUpdate:
        """Return at once; the engine may serve. `tensors` are those of `checkpoint`, or renamed."""
        tensors = checkpoint.tensors if tensors is None else tensors
        return StagedUpdate(self._blocks, checkpoint, tensors, self._held, self._pool)

    def apply_update(self, update: StagedUpdate) -> UpdateResult:
        """Write, then read every value once. The engine must be paused.

        Blocks that differ are copied and all is read again. If that fails too, this raises
        ChecksumMismatchError, and the engine must not serve until a later call has returned.
        """
        staged, self._held = update.collect_blocks(), None
        patches = {index: item.patch for index, item in enumerate(staged) if item.is_changed}
        written_bytes, repaired_bytes = self._write_blocks(patches, update.tensors), 0
        if indexes := self._find_different_blocks(update, staged):
            logger.warning("repairing parameters: %s", format_names(self._get_names(indexes)))
            repaired_bytes = self._write_blocks(dict.fromkeys(indexes), update.tensors)
            if indexes := self._find_different_blocks(update, staged):
                raise ChecksumMismatchError(
                    f"after a repair, {format_names(self._get_names(indexes))} in the engine still "
                    "differ from the version's values"
                )
        return UpdateResult(written_bytes + repaired_bytes, self.size_bytes, repaired_bytes)

    def find_different_names(self, update: StagedUpdate) -> set[str]:
        """Read every value, and write none. If none differs, the next update starts from here."""
        return self._get_names(self._find_different_blocks(update, update.collect_blocks()))

    def find_changed_names(self, update: StagedUpdate) -> set[str]:
        """Return the names whose values differ from the last verified ones, without reading any."""
        return self._get_names(
            index
            for index, item in enumerate(update.collect_blocks())
            if not (self._held and numpy.array_equal(item.checksums, self._held.checksums[index]))
        )

    def _get_names(self, block_indexes: Iterable[int]) -> set[str]:
        return {self._blocks[index].placement.name for index in block_indexes}

    def _write_blocks(self, patches: dict[int, Patch | None], tensors: Tensors) -> int:
        """Copy the blocks whose patch is None. Return the bytes sent."""

        def write_block(index: int) -> None:
            block, patch = self._blocks[index], patches[index]
            if patch is None:
                block.destination.copy_bits(block.compute_bits(tensors))
            else:
                block.destination.write_patch(patch)

        with torch.inference_mode():  # It permits writes to every kind of tensor.
            for index in patches:  # On this thread, whose stream orders the kernels.
                if not self._blocks[index].destination.is_cpu:
                    write_block(index)
        self._run_for_cpu_blocks(write_block, patches)
        return sum(
            self._blocks[index].destination.size_bytes if patch is None else patch.size_bytes
            for index, patch in patches.items()
        )

    def _find_different_blocks(self, update: StagedUpdate, staged: list[_StagedBlock]) -> list[int]:
        checksums: dict[int, Bits] = {}

        def read_block(index: int) -> None:
            checksums[index] = self._blocks[index].destination.compute_checksums()

        self._run_for_cpu_blocks(read_block, range(len(self._blocks)))
        indexes = [*checksums, *(index for reader in self._readers for index in reader.indexes)]
        actual = [*checksums.values(), *(reader.compute_checksums() for reader in self._readers)]
        expected = [staged[index].checksums for index in indexes]
        is_different = numpy.concatenate([NO_INDEXES, *actual]) != numpy.concatenate(
            [NO_INDEXES, *expected]
        )
        ends = numpy.cumsum(list(map(len, expected)))
        positions = numpy.unique(ends.searchsorted(numpy.flatnonzero(is_different), "right"))
        different_indexes = [indexes[position] for position in positions]
        if not different_indexes:
            self._held = _HeldVersion(update.update_id, [item.checksums for item in staged])
        return different_indexes

    def _run_for_cpu_blocks(self, function: Callable[[int], None], indexes: Iterable[int]) -> None:
        indexes = (index for index in indexes if self._blocks[index].destination.is_cpu)
        run_in_parallel(function, indexes, self._thread_count, self._pool)


def _measure_staging_limit(device: torch.device) -> float:
    is_cuda = device.type == "cuda"
    return MAX_STAGED_SHARE * torch.cuda.mem_get_info(device)[0] if is_cuda else math.inf
