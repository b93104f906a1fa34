"""An origin's models: it registers and runs them, and answers for the catalog.

The registry is part of the default model's replica, so it is recovered with that.
"""

import asyncio
import contextlib
import logging
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from weightcast.archive.space import ArchiveSpace
from weightcast.catalog.messages import (
    MODEL_WAIT_SECONDS,
    AnnounceNamedModels,
    CatalogUpdate,
    ModelPresence,
    ModelSummary,
    ReadCatalog,
    RegisterModel,
    StartModel,
    WaitForModel,
    WatchCatalog,
)
from weightcast.config import DEFAULT_MODEL, MAX_MODEL_COUNT, check_model_name
from weightcast.errors import (
    ConfigurationError,
    ModelNotFoundError,
    NotReadyError,
    WeightcastError,
)
from weightcast.fleet.messages import OriginHealth
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import Outcome, Vote
from weightcast.origin.models.named_model import RESTART_DELAY_SECONDS, NamedModel
from weightcast.origin.models.services import ModelServices
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import cancel_tasks, start_task
from weightcast.transport.connection import Connection
from weightcast.transport.router import Role
from weightcast.transport.server import Server

logger = logging.getLogger(__name__)

OPEN_INTERVAL_SECONDS = 0.01
MAX_OPEN_INTERVAL_COUNT = 10
MAX_OPEN_CPU_SHARE = 0.5
OPEN_TIMEOUT_SECONDS = 0.25


async def _wait_for_spare_time() -> None:
    """Models that recover together would saturate the event loop, which also grants leases."""
    start_seconds = time.thread_time()
    for count in range(1, MAX_OPEN_INTERVAL_COUNT + 1):
        await asyncio.sleep(OPEN_INTERVAL_SECONDS)
        if time.thread_time() - start_seconds < MAX_OPEN_CPU_SHARE * count * OPEN_INTERVAL_SECONDS:
            break


class ModelRegistry:
    def __init__(
        self,
        server: Server,
        address: str,
        data_directory: Path,
        space: ArchiveSpace,
        default: ModelServices,
    ) -> None:
        self.default = default
        self.models: dict[str, NamedModel] = {}
        self._server = server
        self._address = address
        self._data_directory = data_directory
        self._space = space
        self._log = log = default.log
        self._stored_names = set(log.models)
        # After a restore, an origin that has yet to recover must not derive any model's settings.
        self._is_disk_intact = (
            log.settings is not None
            and not log.is_disk_copied
            and bool(log.models or not log.settings.original_cluster_id)
        )
        self._recovery_finished = asyncio.Event()
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # By new name.
        self._opened_names: set[str] = set()
        self._is_stopped = False
        self._tasks: set[asyncio.Task[None]] = set()
        self._watchers: set[Connection] = set()
        self._peer_summaries: dict[str, ModelSummary] = {}  # Of models that are not here yet.
        self._adoption_errors: dict[str, str] = {}  # Why such a model could not be added.
        self._peers = default.peers
        self._registration = asyncio.Event()  # Wakes its waiters when `models` grows.
        server.handle_unknown_model = self._refuse_model
        server.router.add(RegisterModel, self._register_model, Role.PUBLISH)
        server.router.add(StartModel, self._start_model, Role.PUBLISH)
        server.router.add(AnnounceNamedModels, self._announce_named_models, Role.PUBLISH)
        server.router.add(ReadCatalog, lambda _connection, _message: self._read_catalog())
        server.router.add(WaitForModel, self._wait_for_model)
        server.router.add(WatchCatalog, self._add_watcher)
        self._peers.router.add(CatalogUpdate, self._handle_peer_update)
        log.add_change_callback(self._handle_default_change)

    async def run(self) -> None:
        try:
            await self._recovery_finished.wait()
            for model in list(self.models.values()):
                self._open_model(model)
                await _wait_for_spare_time()
            await asyncio.Event().wait()
        finally:
            self._is_stopped = True
            await cancel_tasks(self._tasks)

    def _open_model(self, model: NamedModel) -> None:
        if model.name not in self._opened_names and not self._is_stopped:
            self._opened_names.add(model.name)
            on_change = partial(self._announce_model, model.name)
            operation = model.run(self._server, self._address, self._space, on_change)
            model.gate.context.run(start_task, self._tasks, operation)

    def get_health(self) -> OriginHealth:
        """Return the default model's, with the first recovery cause and storage error of any."""
        health = self.default.get_health()
        for name, cause in self._adoption_errors.items():
            health = replace(
                health, recovery_cause=health.recovery_cause or f"model {name}: {cause}"
            )
        for name, model in self.models.items():
            if not health.recovery_cause and (cause := model.describe_recovery()):
                health = replace(health, recovery_cause=f"model {name}: {cause}")
            content = model.services.content if model.services else None
            if not health.storage_error and content and content.storage_error:
                error = f"model {name}: {content.storage_error}"
                health = replace(
                    health, storage_error=error, is_out_of_space=content.is_out_of_space
                )
        return health

    def _require_settings(self, cluster_id: str | None = None) -> ClusterSettings:
        if not (
            self._recovery_finished.is_set()
            and self._log.is_active
            and (settings := self._log.settings)
        ):
            raise NotReadyError(self._log.inactive_reason)
        if cluster_id not in (None, settings.cluster_id):
            raise ConfigurationError(f"the origin belongs to cluster_id={settings.cluster_id}")
        return settings

    def _handle_default_change(self) -> None:
        if self._recovery_finished.is_set():
            return self._announce_model(DEFAULT_MODEL)
        self._recovery_finished.set()
        for name in self._log.models:
            model = NamedModel(
                name,
                self._require_settings(),
                self._data_directory,
                self._log.archive,
                is_new=False,
                is_unknown_to_disk=self._is_disk_intact and name not in self._stored_names,
            )
            self._insert_model(model)
        for connection in self._watchers:
            connection.send(self._summarize_models())
        for peer in self._peers:
            if peer.address != self._address:
                peer.add_connect_callback(lambda connection: connection.send(WatchCatalog()))

    def _insert_model(self, model: NamedModel) -> None:
        self.models[model.name] = model
        self._registration.set()
        self._registration.clear()

    async def _wait_for_model(self, _: Connection, message: WaitForModel) -> ModelPresence:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MODEL_WAIT_SECONDS):
                while message.model not in self.models:
                    await self._registration.wait()
        return ModelPresence(message.model in self.models)

    def _refuse_model(self, name: str) -> None:
        self._log.archive.raise_if_recovery_is_superseded()
        self._require_settings()
        if model := self.models.get(name):
            self._open_model(model)  # Ahead of those that nobody asks for.
            raise NotReadyError(f"model {name}: {model.error}")
        raise ModelNotFoundError(f"the cluster has no model {name!r}; see `weightcast models`")

    async def _register_model(self, _: Connection, message: RegisterModel) -> Vote:
        self._require_settings(message.cluster_id)
        if (name := check_model_name(message.model)) not in self.models:
            await self._log.archive.confirm_ownership()
            names = {DEFAULT_MODEL, *self.models, *self._locks}
            # They would share a directory on a file system that ignores case.
            if similar := [n for n in names if n.lower() == name.lower() and n != name]:
                raise ConfigurationError(f"model {name!r} differs only in case from {similar[0]!r}")
            if len(names | {name}) > MAX_MODEL_COUNT:
                raise ConfigurationError(f"the cluster has its limit of {MAX_MODEL_COUNT} models")
            await self._add_model(name)
        return self._create_vote()

    async def _start_model(self, _: Connection, message: StartModel) -> Vote:
        self._require_settings(message.cluster_id)
        if (model := self.models.get(message.model)) is None:
            raise NotReadyError(f"the origin has not registered model {message.model:.64} yet")
        model.allow_voting()
        await wait_for_event(model.has_opened, OPEN_TIMEOUT_SECONDS)  # Saves the caller retries.
        return self._create_vote()

    def _announce_named_models(self, _: Connection, message: AnnounceNamedModels) -> Vote:
        """No host has a lease before the first version. A named version proves an earlier grant."""
        self._require_settings(message.cluster_id)
        if not self.models:
            raise NotReadyError("the origin has not registered a model yet")
        holder_ids = self._log.announce_named_models()
        has_named_version = any(self._summarize_model(name).head for name in self.models)
        if not holder_ids or has_named_version or not self._log.chosen_version:
            return self._create_vote()
        addresses = [holder_id.rpartition("@")[2] or "unknown" for holder_id in holder_ids[:3]]
        reason = (
            "the first named model waits until the default model's hosts confirm it or their "
            f"leases expire (host_count={len(holder_ids)}, {addresses=})"
        )
        return replace(self._create_vote(), outcome=Outcome.DEFERRED, reason=reason)

    def _create_vote(self) -> Vote:
        return Vote(Outcome.GRANTED, self._log.archive.incarnation, epoch=0, accepted_version=0)

    async def _add_model(self, name: str) -> None:
        async with self._locks[name]:
            if name in self.models or name == DEFAULT_MODEL:
                return
            settings, directory = self._require_settings(), self._data_directory
            model = NamedModel(
                name, settings, directory, self._log.archive, is_new=True, is_unknown_to_disk=True
            )
            try:
                await model.prepare()
                await self._log.store_models([name])
            except BaseException as error:
                model.gate.close()
                if isinstance(error, OSError):
                    raise ConfigurationError(f"cannot create model {name}: {error}") from error
                raise
            self._insert_model(model)
            self._open_model(model)
            self._announce_model(name)

    def _handle_peer_update(self, _: Connection, update: CatalogUpdate) -> None:
        if self._log.settings is None or update.cluster_id != self._log.settings.cluster_id:
            return
        for summary in update.models:
            if model := self.models.get(name := summary.name):
                model.observe_peer(summary)
            elif name != DEFAULT_MODEL:
                if (earlier := self._peer_summaries.get(name)) is None:
                    start_task(self._tasks, self._adopt_model(check_model_name(name)))
                if earlier is None or summary.is_active:
                    self._peer_summaries[name] = summary

    async def _adopt_model(self, name: str) -> None:
        while name not in self.models:
            try:
                await self._add_model(name)
            except WeightcastError as error:
                if self._adoption_errors.get(name) != str(error):
                    logger.error("cannot add a model: model=%s error=%r", name, str(error))
                self._adoption_errors[name] = str(error)
                await asyncio.sleep(RESTART_DELAY_SECONDS)
        self._adoption_errors.pop(name, None)
        self.models[name].observe_peer(self._peer_summaries.pop(name))

    def _summarize_model(self, name: str) -> ModelSummary:
        if name == DEFAULT_MODEL:
            log, settings = self._log, self._require_settings()
        else:
            services, settings = self.models[name].services, self.models[name].settings
            if services is None or not (log := services.log).is_active:
                return ModelSummary(name, settings.cluster_id)
        head = log.head and replace(log.head, metadata={}, partition_digests=())
        return ModelSummary(
            name, settings.cluster_id, True, head, log.revoked_versions, log.registry.chosen.ballot
        )

    def _summarize_models(self) -> CatalogUpdate:
        return self._create_update(DEFAULT_MODEL, *self.models)

    def _create_update(self, *names: str) -> CatalogUpdate:
        settings, summaries = self._require_settings(), [*map(self._summarize_model, names)]
        return CatalogUpdate(settings.cluster_id, summaries, settings.may_have_lost_models)

    def _read_catalog(self) -> CatalogUpdate:
        update = self._summarize_models()
        for index, summary in enumerate(update.models):
            if not summary.is_active:
                cause = self.models[summary.name].describe_recovery()
                update.models[index] = replace(summary, recovery_cause=cause)
        return update

    def _add_watcher(self, connection: Connection, _: WatchCatalog) -> None:
        if connection not in self._watchers:
            self._watchers.add(connection)
            connection.add_close_callback(partial(self._watchers.discard, connection))
        if self._recovery_finished.is_set():
            connection.send(self._summarize_models())

    def _announce_model(self, name: str) -> None:
        update = self._create_update(name)
        for connection in self._watchers:
            connection.send(update)
