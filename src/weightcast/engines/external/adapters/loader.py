"""Loads adapters into one server, each under a name that has no other content, ever."""

import asyncio
import contextlib
import logging
import shutil
from collections.abc import AsyncIterator
from pathlib import Path

from weightcast.engines.adapter_cache import AdapterCache
from weightcast.engines.external.adapters.files import write_server_adapter
from weightcast.engines.external.client import ServerError, ServerLostError
from weightcast.engines.external.ranks.weights import ServerTensors
from weightcast.engines.external.server_api import ReloadableServerApi
from weightcast.engines.registry import ServerOptions
from weightcast.system.directories import select_temporary_directory
from weightcast.system.reaper import create_temporary_directory

logger = logging.getLogger(__name__)

_NAME_PREFIX = "weightcast-v"
_UNLOAD_TIMEOUT_SECONDS = 5.0


class AdapterLoader:
    """The server gets a private copy, because it may read an adapter's files again at any time."""

    def __init__(self, api: ReloadableServerApi, options: ServerOptions, max_count: int) -> None:
        self.cache = AdapterCache[str](max_count)  # Has the server's names.
        self.api = api
        self._ignored_patterns = options.ignored_weights
        self.open_names: set[str] = set()
        self._scope = contextlib.ExitStack()
        self._directory: Path | None = None

    @contextlib.asynccontextmanager
    async def load_adapter(
        self, name: str, directory: Path, tensors: ServerTensors
    ) -> AsyncIterator[str]:
        """`name` must be new, and start as `create_load_name` does."""
        api, copy_directory = self.api, self._get_directory() / name
        self.open_names.add(name)
        try:
            patterns = self._ignored_patterns
            await asyncio.to_thread(
                write_server_adapter, directory, copy_directory, tensors, api, patterns
            )
            try:
                async with asyncio.timeout(timeout_seconds := api.client.timeout_seconds):
                    await self._unload_unused_adapters()
                    await api.load_adapter(name, copy_directory)
            except TimeoutError as error:
                raise ServerLostError(f"an adapter's load exceeded {timeout_seconds=}") from error
            yield name
        finally:
            self.open_names.discard(name)
            try:
                async with asyncio.timeout(_UNLOAD_TIMEOUT_SECONDS):
                    await self._unload_unused_adapters()
                    # vLLM's engine answers after the aborts of requests that could read the files.
                    await api.read_label()
            except (ServerError, TimeoutError) as error:
                logger.warning("cannot unload adapter=%s error=%r", name, str(error))
            finally:
                shutil.rmtree(copy_directory, ignore_errors=True)

    async def close(self) -> None:
        with self._scope:
            await self.cache.close()

    def _get_directory(self) -> Path:
        """It is where the ranks write their reports, so the server can read it."""
        if self._directory is None:
            socket_path = self.api.client.socket_path
            parent = Path(socket_path).parent if socket_path else Path(select_temporary_directory())
            temporary = create_temporary_directory(parent.absolute(), "weightcast-adapters-")
            self._directory = self._scope.enter_context(temporary)
            if socket_path:  # The server may run as another user.
                self._directory.chmod(parent.stat().st_mode & 0o2755)
        return self._directory

    async def _unload_unused_adapters(self) -> None:
        """Includes those of an earlier worker, and of loads that finished after their timeout."""
        for name in (await self.api.list_models())[1:]:  # The base model is first.
            if name.startswith(_NAME_PREFIX) and name not in self.open_names:
                # A concurrent call may have unloaded it.
                with contextlib.suppress(ServerError):
                    await self.api.unload_adapter(name)
