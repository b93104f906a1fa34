"""The checkpoint engine `weightcast` for verl. Importing this module registers it."""

import asyncio
import contextlib
import time
import uuid
from collections.abc import AsyncIterator, Iterator, Sequence
from typing import Any

import torch
from verl.checkpoint_engine import CheckpointEngine, CheckpointEngineRegistry

from weightcast.errors import (
    ConfigurationError,
    OperationTimeoutError,
    RequestRefusedError,
    WeightcastError,
)
from weightcast.frameworks.casting import NamedTensors, cast_tensors, parse_dtype
from weightcast.frameworks.verl_flushes import Flush, encode_flush, split_into_buckets
from weightcast.frameworks.verl_shards import export_shards
from weightcast.publisher.distributed import DistributedPublisher
from weightcast.versions.local import LocalVersions
from weightcast.versions.pin import VersionPin

POLL_INTERVAL_SECONDS = 0.02

_ArgumentsByRank = dict[str, list[Any]]


@CheckpointEngineRegistry.register("weightcast")
class WeightcastCheckpointEngine(CheckpointEngine):  # type: ignore[misc]
    """Every trainer rank publishes a part, and every rollout worker reads its host's agent.

    verl passes `bucket_size` and `is_master`. The other arguments come from
    `engine_kwargs.weightcast`; docs/verl.md describes them.
    """

    support_publish_weights = True

    def __init__(
        self,
        bucket_size: int,
        is_master: bool = False,
        *,
        agent_directory: str,
        allow_mixed_versions: bool = False,
        dtype: str | None = None,
        keep_dtype: str | Sequence[str] = (),
        extra_files: str | None = None,
        shard_export: bool = False,
        device_copy: bool | None = None,
        wire_format: str = "named_tensors",
        timeout_seconds: float = 600.0,
    ) -> None:
        if allow_mixed_versions is not True:
            raise ConfigurationError(
                "verl continues a trajectory on the new weights after each sync, so one output can "
                "mix versions: accept that with engine_kwargs.weightcast.allow_mixed_versions=true"
            )
        if wire_format not in ("named_tensors", "delta_flush"):
            raise ConfigurationError(f"{wire_format=} is not named_tensors or delta_flush")
        if shard_export and not extra_files:
            raise ConfigurationError(
                "shard_export=true needs extra_files, for the checkpoint's tensor names"
            )
        self.send_weights_takes_engine = shard_export
        self.wire_format = wire_format
        self._device_copy = device_copy
        self._bucket_size = bucket_size
        self._agent_directory = agent_directory
        self._dtype = parse_dtype(dtype or ("bfloat16" if shard_export else None))
        self._keep_patterns = [keep_dtype] if isinstance(keep_dtype, str) else list(keep_dtype)
        self._extra_files = extra_files
        self._timeout_seconds = timeout_seconds
        self._publisher: DistributedPublisher | None = None  # On a trainer rank.
        self._versions: LocalVersions | None = None  # On a rollout worker.
        self._sent_pin: VersionPin | None = None  # Of the flushes of the sync in progress.
        self._applied_pin: VersionPin | None = None  # Of the server's weights.

    def prepare(self) -> dict[str, Any]:
        return {}

    @classmethod
    def build_topology(
        cls, actor_wg_world_size: int, rollout_world_size: int, metadata: object
    ) -> tuple[_ArgumentsByRank, _ArgumentsByRank]:
        """Give the sync an ID: `global_steps` repeats when a job restarts, and can be None."""
        sync_ids = [uuid.uuid4().hex]
        return (
            {"sync_id": sync_ids * actor_wg_world_size},
            {"sync_id": sync_ids * rollout_world_size},
        )

    def init_process_group(self, sync_id: str) -> None:
        self._sync_id = sync_id

    def finalize(self) -> None:
        """verl calls it once every worker has succeeded. The publisher keeps its base."""
        if self._sent_pin is not None:
            self._applied_pin, self._sent_pin = self._sent_pin, None

    async def send_weights(self, weights: Any, global_steps: int | None = None) -> None:
        """Return once the weights are copied. `weights` runs its collectives on this thread.

        With `shard_export` it is the training engine, and otherwise a generator of whole tensors.
        """
        is_first_sync = self._publisher is None
        self._publisher = self._publisher or DistributedPublisher(device_copy=self._device_copy)
        future = self._publisher.publish_async(
            self._cast_weights(weights),
            {"global_steps": global_steps, "sync_id": self._sync_id},
            extra_files=self._extra_files,
            timeout_seconds=self._timeout_seconds,
        )
        if is_first_sync:  # A wrong token or schema then fails the job at once, with its cause.
            await asyncio.wrap_future(future)

    def _cast_weights(self, weights: Any) -> NamedTensors | dict[str, torch.Tensor]:
        if not self.send_weights_takes_engine:
            return cast_tensors(weights, self._dtype, self._keep_patterns)
        device = _get_device()  # verl may have offloaded the shards.
        shards = ((name, shard.to(device)) for name, shard in export_shards(weights).items())
        return dict(cast_tensors(shards, self._dtype, self._keep_patterns))

    def receive_weights(
        self, global_steps: int | None = None
    ) -> AsyncIterator[tuple[str, Any]] | Iterator[tuple[Flush, bool]]:
        """Yield verified copies on this worker's device. verl reads them after this has ended."""
        if self.wire_format == "delta_flush":
            return self._iterate_flushes(global_steps)
        return self._iterate_tensors(global_steps)

    async def _iterate_tensors(self, global_steps: int | None) -> AsyncIterator[tuple[str, Any]]:
        device = _get_device()
        with await asyncio.to_thread(self._wait_for_sync, global_steps) as pin:
            for name, view in pin.load_tensors().items():
                tensor = view.to_torch().to(device, copy=True)
                pin.check()
                yield name, tensor

    def _iterate_flushes(self, global_steps: int | None) -> Iterator[tuple[Flush, bool]]:
        """Until `finalize`, the server's weights are unknown: a flush may fail on any rank."""
        base_pin, self._applied_pin, device = self._applied_pin, None, _get_device()
        if self._sent_pin is not None:
            self._sent_pin.release()
        self._sent_pin = None
        try:
            self._sent_pin = pin = self._wait_for_sync(global_steps)
            tensors, base = pin.load_tensors(), {}
            with contextlib.suppress(WeightcastError, OSError):  # The host has evicted it.
                base = base_pin.load_tensors() if base_pin else {}
            buckets = list(split_into_buckets(tensors, self._bucket_size))
            for names in buckets:
                bucket = {name: tensors[name] for name in names}
                flush = encode_flush(bucket, base, device)
                if base and base_pin and not base_pin.is_valid():
                    flush = encode_flush(bucket, base := {}, device)
                pin.check()
                yield flush, names is buckets[-1]
        finally:
            if base_pin is not None:
                base_pin.release()

    def _wait_for_sync(self, global_steps: int | None) -> VersionPin:
        """verl starts no sync before the last has ended, so this one's version becomes current."""
        # It stays open, or else `weightcast status` would report a host without a worker.
        self._versions = self._versions or LocalVersions(self._agent_directory)
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            try:
                pin = self._versions.pin_current_version()
            except RequestRefusedError as error:
                cause = str(error)
            else:
                if pin.partition.count > 1:
                    pin.release()
                    raise ConfigurationError(
                        f"the agent holds partition={pin.partition}, but verl needs every tensor"
                    )
                if pin.metadata.get("sync_id") == self._sync_id:
                    return pin
                pin.release()
                cause = f"its version={pin.version} has metadata={pin.metadata}"
            if time.monotonic() >= deadline:
                raise OperationTimeoutError(
                    f"this host did not receive {global_steps=} with sync_id={self._sync_id} "
                    f"within timeout_seconds={self._timeout_seconds}: {cause}. See the trainer's "
                    "log and `weightcast status`"
                )
            time.sleep(POLL_INTERVAL_SECONDS)


def _get_device() -> torch.device:
    """Without an index, it names the device that verl has selected for this worker."""
    device = torch.accelerator.current_accelerator() if torch.accelerator.is_available() else None
    return device or torch.device("cpu")
