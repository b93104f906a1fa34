"""Reload mode: one running server whose weights are overwritten in place.

The executor has ended every request on the previous version before a reload begins.
"""

import asyncio
import contextlib
import re
from collections.abc import Callable

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.expected_weights import ExpectedWeights
from weightcast.engines.external.initial_checkpoint import ConfigurationCheck
from weightcast.engines.external.model import ExternalModel, create_load_name
from weightcast.engines.external.server_api import ReloadableServerApi
from weightcast.engines.external.weight_control import (
    Transition,
    UnrepeatableLoadError,
    pause_server,
)
from weightcast.engines.interface import Engine, Model
from weightcast.engines.registry import ServerOptions
from weightcast.errors import RequestRefusedError
from weightcast.format.model_files import format_names
from weightcast.system.tasks import cancel_tasks, start_task
from weightcast.versions.pin import VersionPin

# The label records the configuration that the server has run, so a new worker knows it too.
_LABEL_PATTERN = re.compile(r"weightcast-v\d+-\w+-configuration-(\w+)")
_DAMAGE_PREFIX = "weightcast-damaged: "  # Only a restart of the server clears such a label.


def _format_label(name: str, configuration_digest: str) -> str:
    return f"{name}-configuration-{configuration_digest}"


class ReloadEngine(Engine):
    has_slow_load = True
    copies_weights = True

    def __init__(self, api: ReloadableServerApi, options: ServerOptions) -> None:
        self.api = api
        self.options = options
        self.max_loaded_versions = 1
        self._configuration_check = ConfigurationCheck(api)
        self._reload_task: asyncio.Task[str] | None = None
        self._weights = api.create_weight_control()
        self._previous_label = ""  # The server has it until the next reload or restart.
        # The base of vLLM's patches. SGLang answers a failed reload by reading it again.
        self._previous_pin: VersionPin | None = None
        self._preparation: tuple[str, VersionPin] | None = None  # Its ID and its version.
        self._preparation_tasks: set[asyncio.Task[None]] = set()

    def open_model(self, pin: VersionPin) -> Model:
        return _ReloadedModel(self, pin)

    def prepare_version(self, pin_version: Callable[[], VersionPin]) -> None:
        self._release_preparation()
        with pin_version() as pin:
            self._preparation = (create_load_name(pin.version), pin.duplicate())
        start_task(self._preparation_tasks, self._run_preparation(self._preparation[1]))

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
        self._previous_label = label
        with contextlib.suppress(RequestRefusedError):  # The host is already evicting it.
            self._previous_pin = pin.duplicate()
        return label

    async def close(self) -> None:
        if self._reload_task is not None:
            self._reload_task.cancel()
            await asyncio.wait([self._reload_task])
        await cancel_tasks(self._preparation_tasks)
        self.release_files()
        await self.api.client.close()

    def release_files(self) -> None:
        self._release_preparation()
        if self._previous_pin is not None:
            self._previous_pin.release()
            self._previous_pin = None

    def _release_preparation(self) -> None:
        if self._preparation is not None:
            self._preparation[1].release()
            self._preparation = None

    def _create_transition(self, pin: VersionPin, server_label: str) -> Transition:
        base = self._previous_pin if server_label == self._previous_label else None
        preparation_id, prepared_pin = self._preparation or ("", pin)
        is_prepared = prepared_pin.version == pin.version and prepared_pin.is_valid()
        return Transition(
            pin.directory,
            base.directory if base and base.is_valid() else None,
            preparation_id if is_prepared and prepared_pin.digest == pin.digest else "",
        )

    async def _run_preparation(self, pin: VersionPin) -> None:
        with contextlib.suppress(ServerError, TimeoutError):  # The reload reports a lasting fault.
            async with asyncio.timeout(self.options.timeout_seconds):
                transition = self._create_transition(pin, await self.api.read_label())
                await self._weights.prepare_transition(transition)

    async def _run_reload(self, pin: VersionPin, name: str) -> str:
        api = self.api
        await asyncio.gather(*self._preparation_tasks)
        expected = await asyncio.to_thread(
            ExpectedWeights, pin.directory, self.options.ignored_weights
        )
        pin.check()
        server_label = await self._check_server()
        is_known_server = (match := _LABEL_PATTERN.fullmatch(server_label)) is not None
        unverified_names = await self._weights.check_reloadable(expected, is_known_server)
        if unverified_names and not self.options.allows_unverified_reload:
            raise ServerError(
                f"a reload cannot verify the server's tensors {format_names(unverified_names)}, so "
                "an output could mix versions: use --server-command, or accept that risk with "
                "--allow-unverified-reload"
            )
        await self._configuration_check.check_version(expected, match[1] if match else None)
        # The label precedes the weights: a restart at any later point then removes it.
        label = _format_label(name, expected.configuration_digest)
        await api.write_label(label)
        try:
            async with pause_server(api):
                transition = self._create_transition(pin, server_label)
                await self._weights.replace_weights(expected, transition)
        except ServerError as error:
            with contextlib.suppress(ServerError):
                if isinstance(error, UnrepeatableLoadError):
                    await api.write_label(f"{_DAMAGE_PREFIX}{error}")
                elif not is_known_server:
                    # A version that never ran must not determine the configuration.
                    await api.write_label(create_load_name(0))
            raise
        return label

    async def _check_server(self) -> str:
        """Change nothing on the server, and return its label."""
        await self.api.check_settings()
        label = await self.api.read_label()
        if label.startswith(_DAMAGE_PREFIX):
            raise ServerError(f"{label.removeprefix(_DAMAGE_PREFIX)}; restart the server")
        return label


class _ReloadedModel(ExternalModel):
    def __init__(self, engine: ReloadEngine, pin: VersionPin) -> None:
        super().__init__(pin, engine.options.server_type)
        self.api = engine.api
        self.model_name = None
        self._engine = engine
        self._label = ""

    async def load_version(self) -> None:
        self._label = await self._engine.reload_version(self.pin, self.name)

    async def check_identity(self) -> None:
        if (label := await self._engine.api.read_label()) != self._label:
            raise ServerError(
                f"the server has weight_version={label!r}, expected {self._label!r}: "
                "it has restarted, or another worker controls it"
            )
