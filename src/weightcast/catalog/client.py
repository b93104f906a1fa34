"""Creates models, and lists or follows all of them without waking an idle one."""

import asyncio
from collections import Counter

from msgspec.structs import replace

from weightcast.catalog import operations
from weightcast.catalog.messages import (
    MODEL_WAIT_SECONDS,
    CatalogUpdate,
    ModelPresence,
    ModelSummary,
    WaitForModel,
    WatchCatalog,
)
from weightcast.config import DEFAULT_MODEL, ClusterConfig
from weightcast.errors import AuthenticationError, WeightcastError
from weightcast.log.driver import run_operation
from weightcast.system.runtime import run_until_stopped
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import (
    MAX_REDIAL_DELAY_SECONDS,
    OriginConnections,
    PersistentConnection,
)
from weightcast.transport.router import Role


async def create_model(
    config: ClusterConfig, timeout_seconds: float, lease_timeout_seconds: float | None = None
) -> None:
    """Create `config.model` unless it exists. It needs the publish token.

    The cluster's first named model also waits for the leases of the default model's silent hosts.
    """
    if config.model != DEFAULT_MODEL:
        async with OriginConnections(config.select_model(DEFAULT_MODEL), Role.PUBLISH) as origins:
            operation = operations.create_model(len(origins), config.model)
            description = f"create model {config.model}"
            await run_operation(origins, operation, description, timeout_seconds)
            operation = operations.announce_named_models(len(origins))
            await run_operation(
                origins, operation, description, lease_timeout_seconds or timeout_seconds
            )


async def wait_for_model(config: ClusterConfig) -> None:
    """Return once an origin has `config.model`, or rejects this process.

    Unlike dials of the missing model, thousands of waiting hosts cost the origins nearly nothing.
    """
    has_ended = asyncio.Event()

    async def ask_origin(origin: PersistentConnection) -> None:
        message, timeout_seconds = WaitForModel(config.model), 2 * MODEL_WAIT_SECONDS
        while not has_ended.is_set():
            try:
                reply = await origin.call(message, ModelPresence, timeout_seconds=timeout_seconds)
                if reply.is_registered:
                    has_ended.set()
            except AuthenticationError:  # The caller's own connections report it.
                has_ended.set()
            except WeightcastError:
                await asyncio.sleep(MAX_REDIAL_DELAY_SECONDS)

    async with OriginConnections(config.select_model(DEFAULT_MODEL), Role.FLEET) as origins:
        await run_until_stopped(has_ended, *map(ask_origin, origins))


async def read_catalog(origins: OriginConnections, timeout_seconds: float) -> CatalogUpdate:
    """Read from a majority. `origins` are the default model's."""
    operation = operations.read_catalog(len(origins))
    return await run_operation(origins, operation, "list the models", timeout_seconds)


class ModelCatalog:
    """Follows the origins' pushes. Create it on a running event loop."""

    def __init__(self, config: ClusterConfig) -> None:
        self.models: dict[str, ModelSummary] = {}  # Only a restore removes one.
        self.may_have_lost_models = False
        self.has_synced = asyncio.Event()  # A majority has sent its models.
        self._cluster_id = ""  # That a majority has last agreed on.
        self._tables: dict[str, tuple[str, dict[str, ModelSummary]]] = {}  # By origin.
        self._origins = OriginConnections(config.select_model(DEFAULT_MODEL), Role.FLEET)
        self._origins.router.add(CatalogUpdate, self._handle_update)
        for origin in self._origins:
            origin.add_connect_callback(lambda connection: connection.send(WatchCatalog()))

    async def refresh(self, timeout_seconds: float) -> None:
        """Afterward `models` has every publish that had returned before the call."""
        catalog = await read_catalog(self._origins, timeout_seconds)
        self._merge_models(catalog)

    def close(self) -> None:
        self._origins.close()

    def _handle_update(self, connection: Connection, update: CatalogUpdate) -> None:
        if self._tables.get(connection.peer, ("", {}))[0] != update.cluster_id:
            self._tables[connection.peer] = update.cluster_id, {}
        self._tables[connection.peer][1].update((model.name, model) for model in update.models)
        origin_counts = Counter(cluster_id for cluster_id, _ in self._tables.values())
        if update.cluster_id == self._cluster_id:
            self._merge_models(update)
        elif origin_counts[update.cluster_id] >= self._origins.config.majority_count:
            tables = [table for key, table in self._tables.values() if key == update.cluster_id]
            self._merge_models(replace(update, models=[m for t in tables for m in t.values()]))

    def _merge_models(self, update: CatalogUpdate) -> None:
        if update.cluster_id != self._cluster_id:
            self._cluster_id = update.cluster_id
            self.may_have_lost_models = update.may_have_lost_models
            self.models.clear()
        for summary in update.models:
            known = self.models.get(summary.name, summary)
            self.models[summary.name] = operations.merge_summaries([summary, known])
        self.has_synced.set()
