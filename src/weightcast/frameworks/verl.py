"""The checkpoint engine `weightcast` for verl. Importing this module registers it."""

import asyncio
import time
import uuid
from collections.abc import AsyncIterator, Sequence
from typing import Any

from verl.checkpoint_engine import CheckpointEngine, CheckpointEngineRegistry
from verl.utils.device import get_device_id, get_device_name, get_torch_device

from weightcast.errors import ConfigurationError, OperationTimeoutError, RequestRefusedError
from weightcast.frameworks.casting import NamedTensors, cast_tensors, parse_dtype
from weightcast.publisher.distributed import DistributedPublisher
from weightcast.versions.local import LocalVersions
from weightcast.versions.pin import VersionPin

POLL_INTERVAL_SECONDS = 0.02

_ArgumentsByRank = dict[str, list[Any]]


@CheckpointEngineRegistry.register("weightcast")
class WeightcastCheckpointEngine(CheckpointEngine):  # type: ignore[misc]
    """Every trainer rank publishes a part, and every rollout worker reads its host's agent.

    verl passes `bucket_size` and `is_master`, which are unused. The other arguments come from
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
        timeout_seconds: float = 600.0,
    ) -> None:
        if allow_mixed_versions is not True:
            raise ConfigurationError(
                "verl continues a trajectory on the new weights after each sync, so one output can "
                "mix versions: accept that with engine_kwargs.weightcast.allow_mixed_versions=true"
            )
        self._agent_directory = agent_directory
        self._dtype = parse_dtype(dtype)
        self._keep_patterns = [keep_dtype] if isinstance(keep_dtype, str) else list(keep_dtype)
        self._extra_files = extra_files
        self._timeout_seconds = timeout_seconds
        self._publisher: DistributedPublisher | None = None  # On a trainer rank.
        self._versions: LocalVersions | None = None  # On a rollout worker.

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
        """The publisher stays open, because its copy is the base of the next delta."""

    async def send_weights(self, weights: NamedTensors, global_steps: int | None = None) -> None:
        """Return once the weights are copied. `weights` runs its collectives on this thread."""
        is_first_sync = self._publisher is None
        self._publisher = self._publisher or DistributedPublisher()
        future = self._publisher.publish_async(
            cast_tensors(weights, self._dtype, self._keep_patterns),
            {"global_steps": global_steps, "sync_id": self._sync_id},
            extra_files=self._extra_files,
            timeout_seconds=self._timeout_seconds,
        )
        if is_first_sync:  # A wrong token or schema then fails the job at once, with its cause.
            await asyncio.wrap_future(future)

    async def receive_weights(
        self, global_steps: int | None = None
    ) -> AsyncIterator[tuple[str, Any]]:
        """Yield verified copies on this worker's device. verl reads them after this has ended."""
        has_accelerator = get_torch_device().is_available()
        device = f"{get_device_name()}:{get_device_id()}" if has_accelerator else "cpu"
        # It stays open, or else `weightcast status` would report a host without a worker.
        self._versions = self._versions or LocalVersions(self._agent_directory)
        with await self._wait_for_sync(self._versions, global_steps) as pin:
            if pin.partition.count > 1:
                raise ConfigurationError(
                    f"the agent holds partition={pin.partition}, but verl needs every tensor"
                )
            for name, view in pin.load_tensors().items():
                tensor = view.to_torch().to(device, copy=True)
                pin.check()
                yield name, tensor

    async def _wait_for_sync(self, versions: LocalVersions, global_steps: int | None) -> VersionPin:
        """verl starts no sync before the last has ended, so this one's version becomes current."""
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            try:
                pin = versions.pin_current_version()
            except RequestRefusedError as error:
                cause = str(error)
            else:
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
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
