"""A private copy of tensors on a device, which a patcher moves from version to version."""

from collections.abc import Callable
from typing import NamedTuple

import torch

from weightcast.errors import ConfigurationError
from weightcast.patcher.checkpoint import Checkpoint
from weightcast.patcher.patcher import Patcher, UpdateResult
from weightcast.patcher.placement import Region, RegionPlacement, Tensors, get_region
from weightcast.system.control_group import get_core_count
from weightcast.system.memory_reservation import reserve_memory

MAX_THREAD_COUNT = 16
_ALIGNMENT = 64  # Of torch's allocations on the CPU, in bytes.


def parse_device(device: str | torch.device) -> torch.device:
    """Raise ConfigurationError unless this process can compute on it."""
    try:
        probe = torch.zeros(1, device=device)
        probe.item()
    except (AssertionError, RuntimeError, ImportError) as error:  # By how torch was built.
        raise ConfigurationError(f"torch cannot use {device=}: {error}") from error
    return probe.device


def identify_view(tensor: torch.Tensor) -> object:
    """Return a key that is equal for aliases."""
    return tensor.data_ptr(), tensor.dtype, tensor.shape, tensor.stride()


class _Layout(NamedTuple):
    dtype: torch.dtype
    region: Region  # In its own allocation.
    first_name: str  # Of the tensors that are the same memory.


def _list_layouts(tensors: Tensors, device: torch.device) -> dict[str, _Layout]:
    """The offset in a cache line is kept: MKL's float32 products round differently at another."""
    layouts, first_names = {}, dict[object, str]()
    for name, tensor in tensors.items():
        offset, remainder = divmod(tensor.data_ptr() % _ALIGNMENT, tensor.element_size())
        region = get_region(tensor)._replace(
            offset=offset * (device.type == "cpu" and not remainder)
        )
        first_name = first_names.setdefault(identify_view(tensor), name)
        layouts[name] = _Layout(tensor.dtype, region, first_name)
    return layouts


class TensorCopy:
    """`tensors` have the strides and the aliases of their sources."""

    def __init__(self, device: torch.device) -> None:
        self.tensors: dict[str, torch.Tensor] = {}
        self._device = device
        self._layouts: dict[str, _Layout] | None = None
        self._patcher = Patcher([])

    def load_tensors(
        self,
        checkpoint: Checkpoint,
        tensors: Tensors,
        wait_for_readers: Callable[[], None] = lambda: None,
    ) -> UpdateResult:
        """Make `self.tensors` verified copies of `tensors`, which come from `checkpoint`.

        Nothing is written before `wait_for_readers` has returned.
        """
        layouts = _list_layouts(tensors, self._device)
        spans = {
            name: tensors[name].detach().as_strided((layout.region.extent,), (1,))
            for name, layout in layouts.items()
            if name == layout.first_name
        }
        update = self._patcher.stage_update(checkpoint, spans) if layouts == self._layouts else None
        if update is not None:
            update.collect_blocks()
        wait_for_readers()
        if self._device.type != "cpu":  # A reader's kernels may be queued on any stream.
            torch.accelerator.synchronize(self._device)
        if update is not None:
            return self._patcher.apply_update(update)
        self.close()
        size_bytes = sum(span.nbytes for span in spans.values())
        with reserve_memory(size_bytes if self._device.type == "cpu" else 0):
            self._allocate_tensors(layouts)
            return self._patcher.apply_update(self._patcher.stage_update(checkpoint, spans))

    def close(self) -> None:
        self._patcher.close()
        self.tensors, self._layouts, self._patcher = {}, None, Patcher([])

    def _allocate_tensors(self, layouts: dict[str, _Layout]) -> None:
        tensors, placements = dict[str, torch.Tensor](), []
        for name, (dtype, region, first_name) in layouts.items():
            if name == first_name:
                memory = torch.empty(
                    region.offset + region.extent, dtype=dtype, device=self._device
                )
                source = Region((region.extent,), (1,), 0)
                placements.append(RegionPlacement(name, memory[region.offset :], name, source))
                tensors[name] = region.select_view(memory)
            tensors[name] = tensors[first_name]
        # Half of the cores remain for the engine.
        thread_count = min(MAX_THREAD_COUNT, max(1, get_core_count() // 2))
        self.tensors, self._layouts = tensors, layouts
        self._patcher = Patcher(placements, thread_count)
