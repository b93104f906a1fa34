"""Maps the `model` of a request to one of the cluster's models. See journal/models-on-hosts.md."""

import asyncio
import math
import time
from collections.abc import Container
from functools import partial
from weakref import WeakValueDictionary

from weightcast.api.responses import create_model_error
from weightcast.catalog.client import ModelCatalog
from weightcast.config import DEFAULT_MODEL
from weightcast.errors import RequestRefusedError, VersionRevokedError, WeightcastError
from weightcast.fleet.adapter_hosts import create_revoked_base_error
from weightcast.gateway.loop_clock import LoopClock
from weightcast.gateway.wait_queue import WaitQueue
from weightcast.system.pause_retry import repeat_after_pause
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import cancel_tasks

SYNC_TIMEOUT_SECONDS = 2.0
REFRESH_TIMEOUT_SECONDS = 5.0  # Of one read. A call waits for at most two.
MIN_REFRESH_INTERVAL_SECONDS = 0.05  # Bounds the origins' cost of requests for unknown names.


class ModelResolver:
    """It says that a model does not exist only after a read from a majority of the origins."""

    def __init__(self, catalog: ModelCatalog) -> None:
        self.catalog = catalog
        self.loop_clock = LoopClock()  # The owner runs it.
        # By the model without a version, and the timeout.
        self._queues: WeakValueDictionary[tuple[str, float], WaitQueue] = WeakValueDictionary()
        self._refresh_tasks: set[asyncio.Task[WeightcastError | None]] = set()
        self._next_refresh: asyncio.Task[WeightcastError | None] | None = None  # Not sent yet.
        self._refresh_start_seconds = -math.inf

    @property
    def has_named_models(self) -> bool:
        return len(self.catalog.models) > 1

    async def close(self) -> None:
        self.catalog.close()
        await cancel_tasks(self._refresh_tasks)

    async def list_models(self) -> list[str]:
        await self._wait_for_catalog()
        return sorted(filter(self._has_model, {DEFAULT_MODEL, *self.catalog.models}))

    async def find_model(self, name: str, *, accepts_any_name: bool = False) -> str:
        """With `accepts_any_name`, the result may be the default model, if no other is known.

        That knowledge may be outdated, so the worker that admits the request has the last word.
        """
        if not self._has_model(name):
            await self._wait_for_catalog()
            if not self.catalog.has_synced.is_set():  # An empty catalog shows nothing.
                await self.refresh_catalog(name)
            if accepts_any_name and not (
                self.has_named_models or self.catalog.may_have_lost_models
            ):
                return DEFAULT_MODEL
        if not self._has_model(name):
            await self.refresh_catalog(name)
        if not self._has_model(name):
            raise create_model_error("the cluster", name, await self.list_models())
        return name

    async def find_base_model(self, model: str) -> str | None:
        """Return None unless `model` is an adapter. Its first version decides that for good."""
        if model == DEFAULT_MODEL:
            return None
        if (summary := self.catalog.models.get(model)) is None or summary.head is None:
            await self.refresh_catalog(model)
            summary = self.catalog.models.get(model)
        return summary.head.base.model if summary and summary.head and summary.head.base else None

    def find_revoked_base(
        self, model: str, revoked_versions: Container[int]
    ) -> VersionRevokedError | None:
        """Return the error of new requests if `model` is an adapter whose base is among them."""
        head = summary.head if (summary := self.catalog.models.get(model)) else None
        if head is None or head.base is None or head.base.version not in revoked_versions:
            return None
        return create_revoked_base_error(model, head.version, head.base)

    async def wait_for_first_version(self, model: str, timeout_seconds: float) -> None:
        """Until then, nothing tells whether a named model is an adapter."""
        if model == DEFAULT_MODEL or self._has_version(model):
            return
        deadline_seconds = self.loop_clock.get_seconds() + timeout_seconds
        await self.refresh_catalog(model)
        async with self._queues.setdefault((model, timeout_seconds), WaitQueue()).take_turn():
            while not self._has_version(model):
                if self.loop_clock.get_seconds() > deadline_seconds:
                    raise RequestRefusedError(f"model {model!r} has no version yet")
                await asyncio.sleep(MIN_REFRESH_INTERVAL_SECONDS)

    def _has_version(self, name: str) -> bool:
        return (model := self.catalog.models.get(name)) is not None and model.head is not None

    def _has_model(self, name: str) -> bool:
        """Beside named models, the default one exists only once it has a version."""
        if name == DEFAULT_MODEL:
            return not self.has_named_models or self._has_version(name)
        return name in self.catalog.models

    async def _wait_for_catalog(self) -> None:
        if not self.catalog.has_synced.is_set():
            await wait_for_event(self.catalog.has_synced, SYNC_TIMEOUT_SECONDS)

    async def refresh_catalog(self, name: str) -> None:
        """All calls that precede the start of a read share it."""
        if (task := self._next_refresh) is None:
            task = self._next_refresh = asyncio.create_task(self._read_catalog())
            self._refresh_tasks.add(task)
            task.add_done_callback(self._refresh_tasks.discard)
        await asyncio.wait([task])
        if task.cancelled():
            raise RequestRefusedError("this gateway is shutting down")
        if (error := task.result()) is not None:
            message = f"cannot find out whether model {name!r:.300} exists: {error}"
            raise RequestRefusedError(message) from error

    async def _read_catalog(self) -> WeightcastError | None:
        if earlier_tasks := self._refresh_tasks - {self._next_refresh}:
            await asyncio.wait(earlier_tasks)
        due_seconds = self._refresh_start_seconds + MIN_REFRESH_INTERVAL_SECONDS
        await asyncio.sleep(max(0.0, due_seconds - time.monotonic()))
        self._next_refresh, self._refresh_start_seconds = None, time.monotonic()
        refresh = partial(self.catalog.refresh, REFRESH_TIMEOUT_SECONDS)
        try:
            await repeat_after_pause(refresh, REFRESH_TIMEOUT_SECONDS)
        except WeightcastError as error:
            return error
        return None
