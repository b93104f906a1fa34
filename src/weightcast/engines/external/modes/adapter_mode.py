"""Adapter mode: each version is a LoRA adapter with its own name on one running server."""

import contextlib
from pathlib import Path

from weightcast.engines.external.adapters.loader import AdapterLoader
from weightcast.engines.external.checks.base_check import check_base_model, find_base_directory
from weightcast.engines.external.generation.vocabulary import read_vocabulary_size
from weightcast.engines.external.model import ExternalModel
from weightcast.engines.external.server_api import ReloadableServerApi
from weightcast.engines.interface import Engine, Model
from weightcast.engines.registry import ServerOptions
from weightcast.versions.pin import VersionPin


class AdapterEngine(Engine):
    has_slow_load = True

    def __init__(self, api: ReloadableServerApi, options: ServerOptions) -> None:
        self.api = api
        self.options = options
        self.loader = AdapterLoader(api, options, 0)  # The executor bounds its versions.
        # While the server lists one of these adapters, it has not restarted on another base.
        self._verified_base_digests: dict[str, str] = {}

    def open_model(self, pin: VersionPin) -> Model:
        return _AdapterModel(self, pin)

    async def check_base(self, name: str, directory: Path) -> None:
        """Call it once the adapter `name` is loaded, so that a later restart removes that name."""
        digests = self._verified_base_digests
        for unloaded_name in set(digests).difference(await self.api.list_models()):
            digests.pop(unloaded_name, None)
        digests[name] = await check_base_model(self.api, directory, set(digests.values()))

    async def close(self) -> None:
        await self.loader.close()
        await self.api.client.close()


class _AdapterModel(ExternalModel):
    def __init__(self, engine: AdapterEngine, pin: VersionPin) -> None:
        super().__init__(pin, engine.options.server_type)
        self.api = engine.api
        self.model_name = engine.api.select_adapter(self.name)
        self._engine = engine
        self._scope = contextlib.AsyncExitStack()

    async def load_version(self) -> None:
        api, loader = self._engine.api, self._engine.loader
        await api.check_settings(loads_adapters=True)
        tensors = await api.create_weight_control().describe_tensors()
        await self._scope.enter_async_context(
            loader.load_adapter(self.name, self.pin.directory, tensors)
        )
        await self._engine.check_base(self.name, self.pin.directory)
        checkpoint = await api.read_initial_checkpoint()
        self.base_directory = await find_base_directory(checkpoint)
        self.vocabulary_size = read_vocabulary_size(self.base_directory)

    async def close(self) -> None:
        async with self._scope:
            await super().close()
