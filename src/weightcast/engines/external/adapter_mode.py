"""Adapter mode: each version is a LoRA adapter with its own name on one running server."""

import asyncio
import contextlib
import logging
from pathlib import Path

from weightcast.engines.external.adapter_files import (
    check_adapter_modules,
    check_modules_adapted,
    read_adapter_modules,
)
from weightcast.engines.external.base_check import check_base_model
from weightcast.engines.external.client import ServerError
from weightcast.engines.external.model import ExternalModel
from weightcast.engines.external.server_api import ReloadableServerApi
from weightcast.engines.interface import Engine, Model
from weightcast.engines.registry import ServerOptions
from weightcast.versions.pin import VersionPin

logger = logging.getLogger(__name__)

_UNLOAD_TIMEOUT_SECONDS = 5.0


class AdapterEngine(Engine):
    has_slow_load = True

    def __init__(self, api: ReloadableServerApi, options: ServerOptions) -> None:
        self.api = api
        self.options = options
        self.open_names: set[str] = set()
        self._base_names: set[str] = set()  # Of the base model's tensors.
        self._unadapted_names: set[str] = set()
        # While the server lists one of these adapters, it has not restarted on another base.
        self._verified_base_digests: dict[str, str] = {}

    def open_model(self, pin: VersionPin) -> Model:
        return _AdapterModel(self, pin)

    async def check_adapter(self, directory: Path) -> None:
        api, patterns = self.api, self.options.ignored_weights
        modules = await asyncio.to_thread(read_adapter_modules, directory, api, patterns)
        await api.check_settings(loads_adapters=True)
        if self.open_names.isdisjoint(await api.list_models()):  # It may have restarted.
            weights = api.create_weight_control()
            self._base_names = await weights.list_tensor_names()
            self._unadapted_names = await weights.list_unadapted_names()
        await asyncio.to_thread(check_adapter_modules, modules, self._base_names, api, patterns)
        await asyncio.to_thread(check_modules_adapted, modules, self._unadapted_names, patterns)

    async def check_base(self, name: str, directory: Path) -> None:
        """Call it once the adapter `name` is loaded, so that a later restart removes that name."""
        digests = self._verified_base_digests
        for unloaded_name in set(digests).difference(await self.api.list_models()):
            digests.pop(unloaded_name, None)
        digests[name] = await check_base_model(self.api, directory, set(digests.values()))

    async def unload_unused_adapters(self) -> None:
        """Includes those of an earlier worker, and of loads that finished after their timeout."""
        for name in await self.api.list_models():
            if name.startswith("weightcast-v") and name not in self.open_names:
                with contextlib.suppress(ServerError):  # A concurrent call may have unloaded it.
                    await self.api.unload_adapter(name)

    async def close(self) -> None:
        await self.api.client.close()


class _AdapterModel(ExternalModel):
    def __init__(self, engine: AdapterEngine, pin: VersionPin) -> None:
        super().__init__(pin, engine.options.server_type)
        self.api = engine.api
        self.model_name = engine.api.select_adapter(self.name)
        self._engine = engine

    async def load_version(self) -> None:
        await self._engine.check_adapter(self.pin.directory)
        self._engine.open_names.add(self.name)
        await self._engine.unload_unused_adapters()
        await self._engine.api.load_adapter(self.name, self.pin.directory)
        await self._engine.check_base(self.name, self.pin.directory)

    async def close(self) -> None:
        await super().close()
        self._engine.open_names.discard(self.name)
        try:
            async with asyncio.timeout(_UNLOAD_TIMEOUT_SECONDS):
                await self._engine.unload_unused_adapters()
        except (ServerError, TimeoutError) as error:
            logger.warning("cannot unload adapter=%s error=%r", self.name, str(error))
