"""Reload mode: one running server whose weights are overwritten in place.

The executor has ended every request on the previous version before a reload begins. In a replica,
the leader controls the server, and each member only serves the ranks on its own host.
"""

import asyncio
import contextlib
import logging
import re
import time
from collections.abc import AsyncIterator

from weightcast.engines.expected_weights import ExpectedWeights
from weightcast.engines.external.adapters.loader import AdapterLoader
from weightcast.engines.external.checks.initial_checkpoint import (
    ConfigurationCheck,
    check_initial_checkpoint,
)
from weightcast.engines.external.client import ServerError
from weightcast.engines.external.generation.vocabulary import read_vocabulary_size
from weightcast.engines.external.model import ExternalModel, create_load_name
from weightcast.engines.external.ranks.hosts import MemberRankHost
from weightcast.engines.external.ranks.weights import Transition
from weightcast.engines.external.server_api import ReloadableServerApi
from weightcast.engines.interface import Model
from weightcast.engines.registry import ServerOptions
from weightcast.engines.replica import ReplicaEngine
from weightcast.errors import RequestRefusedError, WeightcastError
from weightcast.replica.group_pin import GroupPin
from weightcast.replica.link import PinPhase
from weightcast.replica.member import PartitionModel
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import cancel_tasks, start_task
from weightcast.versions.pin import VersionPin

logger = logging.getLogger(__name__)

_RESUME_TIMEOUT_SECONDS = 5.0
_PREPARATION_POLL_SECONDS = 0.02
# The label records the configuration that the server has run, so a new worker knows it too.
_LABEL_PATTERN = re.compile(r"weightcast-v\d+-\w+-configuration-(\w+)")


def _format_label(name: str, configuration_digest: str) -> str:
    return f"{name}-configuration-{configuration_digest}"


async def _wait_for_hosts(pin: VersionPin) -> None:
    """Return once every host has `pin`, and has confirmed that it is still valid."""
    if isinstance(pin, GroupPin):
        await pin.wait_for_phase(PinPhase.LOADED)
        await pin.check_members()
    pin.check()


@contextlib.asynccontextmanager
async def _pause_server(api: ReloadableServerApi) -> AsyncIterator[None]:
    """Resume after a failure too. The worker forwards no request until a load has succeeded."""
    start_seconds = time.monotonic()
    try:
        await api.pause_generation()
        yield
        await api.clear_prefix_cache()
    except BaseException:
        with contextlib.suppress(ServerError, TimeoutError):
            async with asyncio.timeout(_RESUME_TIMEOUT_SECONDS):
                await api.resume_generation()
        raise
    await api.resume_generation()
    logger.info("paused the server: pause_seconds=%.4f", time.monotonic() - start_seconds)


class ReloadEngine(ReplicaEngine):
    has_slow_load = True
    copies_weights = True
    has_preparation = True

    def __init__(
        self, api: ReloadableServerApi, options: ServerOptions, max_loaded_adapters: int
    ) -> None:
        self.api = api
        self.options = options
        self.adapter_loader = AdapterLoader(api, options, max_loaded_adapters)
        self.max_loaded_versions = 1
        self._configuration_check = ConfigurationCheck(api)
        self._reload_task: asyncio.Task[str] | None = None
        self._weights = api.create_weight_control()
        self._previous_pin: VersionPin | None = None  # The worker returns to it if a reload fails.
        self._preparation: tuple[str, VersionPin] | None = None  # Its ID and its version.
        self._preparation_tasks: set[asyncio.Task[None]] = set()
        self._is_polling_stopped = asyncio.Event()  # Of the last preparation.

    def open_model(self, pin: VersionPin) -> Model:
        return _ReloadedModel(self, pin)

    def open_replica_model(self, pin: GroupPin) -> Model:
        return _ReloadedModel(self, pin)

    def open_partition(self, pin: VersionPin) -> PartitionModel:
        socket_path, patterns = self.api.client.socket_path, self.options.ignored_weights
        return MemberRankHost(pin, socket_path, patterns, check_initial_checkpoint)

    def prepare_version(self, pin: VersionPin) -> asyncio.Future[None]:
        self._release_preparation()
        self._preparation = (create_load_name(pin.version), pin)
        pin.request_count = 0
        self._is_polling_stopped = is_stopped = asyncio.Event()
        return start_task(self._preparation_tasks, self._run_preparation(pin, is_stopped))

    async def reload_version(self, pin: VersionPin, name: str) -> str:
        """Return the server's new label once it verifiably has the weights of `pin`.

        A cancellation leaves the reload running, and the next call waits for the server to finish
        it or to close the connection. Otherwise it could overwrite weights that were verified.
        """
        if self._reload_task is not None:
            await asyncio.wait([self._reload_task])
        self._reload_task = asyncio.create_task(self._run_reload(pin, name))
        self._reload_task.add_done_callback(lambda task: task.cancelled() or task.exception())
        self._reload_task.add_done_callback(lambda _: self._release_preparation())
        label = await asyncio.shield(self._reload_task)
        self.release_files()
        with contextlib.suppress(RequestRefusedError):  # The host is already evicting it.
            self._previous_pin = pin.duplicate()
        return label

    async def close(self) -> None:
        if self._reload_task is not None:
            self._reload_task.cancel()
            await asyncio.wait([self._reload_task])
        await cancel_tasks(self._preparation_tasks)
        self.release_files()
        await self.adapter_loader.close()
        await self.api.client.close()

    def release_files(self) -> None:
        self._release_preparation()
        if self._previous_pin is not None:
            self._previous_pin.release()
            self._previous_pin = None

    def _release_preparation(self) -> None:
        self._is_polling_stopped.set()
        if self._preparation is not None:
            self._preparation[1].release()
            self._preparation = None

    async def _create_transition(self, pin: VersionPin) -> Transition:
        """Continue the preparation only if its pin has lasted until every host had `pin`."""
        await _wait_for_hosts(pin)
        preparation_id = create_load_name(pin.version)
        if self._preparation is not None:
            prepared_id, prepared_pin = self._preparation
            if (prepared_pin.version, prepared_pin.digest) == (pin.version, pin.digest):
                with contextlib.suppress(WeightcastError):
                    await _wait_for_hosts(prepared_pin)
                    preparation_id = prepared_id
        return Transition(pin, preparation_id)

    async def _run_preparation(self, pin: VersionPin, is_stopped: asyncio.Event) -> None:
        """`is_stopped` ends it between two queries: a cancelled one could arrive after a reload."""
        with contextlib.suppress(WeightcastError, TimeoutError):  # A reload reports what lasts.
            async with asyncio.timeout(self.options.timeout_seconds):
                transition = await self._create_transition(pin)
                while not await self._weights.prepare_transition(transition):
                    if await wait_for_event(is_stopped, _PREPARATION_POLL_SECONDS):
                        return

    async def _run_reload(self, pin: VersionPin, name: str) -> str:
        api = self.api
        self._is_polling_stopped.set()
        await asyncio.gather(*self._preparation_tasks)
        expected = await asyncio.to_thread(
            ExpectedWeights, pin.directory, self.options.ignored_weights
        )
        await api.check_settings()
        server_label = await api.read_label()
        transition = await self._create_transition(pin)
        is_known_server = (match := _LABEL_PATTERN.fullmatch(server_label)) is not None
        await self._weights.check_reloadable(expected, transition, is_known_server)
        await self._configuration_check.check_version(expected, match[1] if match else None)
        # The label precedes the weights: a restart at any later point then removes it.
        label = _format_label(name, expected.configuration_digest)
        await api.write_label(label)
        try:
            async with _pause_server(api):
                await self._weights.replace_weights(transition)
        except WeightcastError:
            if not is_known_server:  # A version that never ran must not fix the configuration.
                with contextlib.suppress(ServerError):
                    await api.write_label(create_load_name(0))
            raise
        return label


class _ReloadedModel(ExternalModel):
    def __init__(self, engine: ReloadEngine, pin: VersionPin) -> None:
        super().__init__(pin, engine.options.server_type)
        self.api = engine.api
        self.model_name = None
        if not isinstance(pin, GroupPin):  # The other hosts would lack an adapter's files.
            self.adapter_loader = engine.adapter_loader
        self._engine = engine
        self._label = ""

    async def load(self) -> None:
        await super().load()
        if isinstance(self.pin, GroupPin):
            await self.pin.prepare_admission()

    async def load_version(self) -> None:
        self.vocabulary_size = read_vocabulary_size(self.pin.directory)
        self._label = await self._engine.reload_version(self.pin, self.name)

    async def check_identity(self) -> None:
        if (label := await self._engine.api.read_label()) != self._label:
            raise ServerError(
                f"the server has weight_version={label!r}, expected {self._label!r}: "
                "it has restarted, or another worker controls it"
            )
