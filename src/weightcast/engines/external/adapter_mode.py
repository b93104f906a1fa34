"""Adapter mode: each version is a LoRA adapter with its own name on one running server."""

import asyncio
import contextlib
import logging

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.model import ExternalModel
from weightcast.engines.external.server_api import ReloadableServerApi
from weightcast.engines.interface import Engine, Model
from weightcast.errors import InvalidWeightsError
from weightcast.versions.pin import VersionPin

logger = logging.getLogger(__name__)

_UNLOAD_TIMEOUT_SECONDS = 5.0


class AdapterEngine(Engine):
    has_slow_load = True

    def __init__(self, api: ReloadableServerApi, server_type: str) -> None:
        self.api = api
        self.server_type = server_type
        self.open_names: set[str] = set()

    def open_model(self, pin: VersionPin) -> Model:
        return _AdapterModel(self, pin)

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
        super().__init__(pin, engine.server_type)
        self.api = engine.api
        self.model_name = engine.api.select_adapter(self.name)
        self._engine = engine

    async def load_version(self) -> None:
        if not (self.pin.directory / "adapter_config.json").is_file():
            raise InvalidWeightsError("the version has no adapter_config.json")
        self._engine.open_names.add(self.name)
        await self._engine.unload_unused_adapters()
        await self._engine.api.load_adapter(self.name, self.pin.directory)

    async def close(self) -> None:
        await super().close()
        self._engine.open_names.discard(self.name)
        try:
            async with asyncio.timeout(_UNLOAD_TIMEOUT_SECONDS):
                await self._engine.unload_unused_adapters()
        except (ServerError, TimeoutError) as error:
            logger.warning("cannot unload adapter=%s error=%r", self.name, str(error))
