"""Collects each tensor's shards on its owner's device, where the device copy then compares them.

With it, a sharded learner's weights never cross to the host. It needs `device_copy=True`, because
it runs an all-to-all on the job's default group, and NCCL reserves device memory for each pair of
ranks. Turn it on if that fits. See journal/device-learner.md.
"""

from collections.abc import Iterable, Mapping, Sequence
from datetime import timedelta
from typing import Any

import torch
from blake3 import blake3
from torch import distributed

from weightcast.publisher.ranks.shard_plan import TensorPlan
from weightcast.tensors.device_checksum import BlockSummer, copy_with_padding
from weightcast.tensors.device_segments import (
    DeviceSegment,
    copy_to_host,
    copy_to_tensor,
    find_main_device,
)
from weightcast.tensors.source import Segment, SourceFile


def find_exchange_device(segments: Iterable[Segment], rank_count: int) -> Any:
    """Return the device of `segments`, or None if the default group cannot exchange them there."""
    device = find_main_device(segments)
    has_backend = f"{device.type}:" in distributed.get_backend_config()
    return device if has_backend and rank_count == distributed.get_world_size() else None


def compute_device_digests(segments: Mapping[str, Segment], device: Any) -> dict[str, bytes]:
    """Hash the linear block sums of each segment, which suffice to compare replicas."""
    summer = BlockSummer(device)
    sums = [summer.compute_sums(copy_with_padding(item, device)) for item in segments.values()]
    # Only the first copy waits for the device.
    return {
        name: blake3(copy_to_host(rows).tobytes()).digest()
        for name, rows in zip(segments, sums, strict=True)
    }


class DeviceExchange:
    """Creating it allocates both buffers, so that no rank runs out of memory while others wait."""

    def __init__(
        self, plans: Sequence[TensorPlan], segments: Mapping[str, Segment], device: Any
    ) -> None:
        own_rank, rank_count = distributed.get_rank(), distributed.get_world_size()
        sends: list[tuple[int, Segment]] = []
        receives: list[tuple[int, tuple[str, int], int]] = []
        self._send_lengths, self._receive_lengths = [0] * rank_count, [0] * rank_count
        for plan in plans:
            for index, (rank, length) in enumerate(plan.sources):
                if rank == own_rank != plan.owner_rank:
                    sends.append((plan.owner_rank, segments[plan.name]))
                    self._send_lengths[plan.owner_rank] += length
                elif plan.owner_rank == own_rank != rank:
                    receives.append((rank, (plan.name, index), length))
                    self._receive_lengths[rank] += length
        # Sorting is stable, so each pair of ranks lists its shards in the order of `plans`.
        sends.sort(key=lambda item: item[0])
        receives.sort(key=lambda item: item[0])
        content = SourceFile("shards", [segment for _, segment in sends])
        self._input = torch.empty(content.length, dtype=torch.uint8, device=device)
        copy_to_tensor(content, 0, self._input)
        self._output = torch.empty(sum(self._receive_lengths), dtype=torch.uint8, device=device)
        parts = torch.split(self._output, [length for *_, length in receives])
        # By tensor name and shard index. They have their content after `transfer_shards`.
        self.received_segments: dict[tuple[str, int], Segment] = {
            key: DeviceSegment(part) for (_, key, _), part in zip(receives, parts, strict=False)
        }
        self._synchronize()

    def transfer_shards(self, timeout: timedelta) -> None:
        """Every rank calls it, on any thread."""
        lengths = self._receive_lengths, self._send_lengths
        operation = distributed.all_to_all_single(
            self._output, self._input, *lengths, async_op=True
        )
        operation.wait(timeout)
        self._synchronize()
        del self._input

    def _synchronize(self) -> None:
        torch.get_device_module(self._output.device).synchronize(self._output.device)
