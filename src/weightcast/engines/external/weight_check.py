"""Runs the checks of `verification.py` on a vLLM or SGLang server, around a reload or a start."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.server_api import Checksums, ReloadableServerApi
from weightcast.engines.external.tensor_names import find_unmatched_names, is_constant_buffer
from weightcast.engines.external.verification import (
    EMPTY_DIGEST,
    ExpectedWeights,
    select_norm_names,
)
from weightcast.format.model_files import format_names

_RESUME_TIMEOUT_SECONDS = 5.0


class UnrepeatableLoadError(ServerError):
    """Two loads of one directory gave different weights, so the reset may have destroyed some."""


@contextlib.asynccontextmanager
async def pause_server(api: ReloadableServerApi) -> AsyncIterator[None]:
    """Resume after a failure too. The worker forwards no request until a load has succeeded."""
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


class WeightCheck:
    """Checks one version. `checksums` are from any earlier moment, and give the server's names."""

    def __init__(
        self, api: ReloadableServerApi, expected: ExpectedWeights, checksums: Checksums
    ) -> None:
        self._api = api
        self._expected = expected
        self._checksums = checksums
        self._constant_names: set[str] = set()

    async def check_names(self) -> None:
        """Call it first. It changes nothing on the server."""
        if buffer_names := self._api.find_buffer_names(self._checksums):
            self._constant_names = await asyncio.to_thread(
                find_unmatched_names, buffer_names, self._expected.names
            )
        await asyncio.to_thread(self._expected.check_names, self._checksums, self._constant_names)

    def check_buffers_constant(self) -> None:
        """Refuse to load other weights if a buffer may keep a function of the previous ones.

        A model can fill a buffer from its parameters once, as Gemma 4's router does in SGLang.
        """
        if names := [name for name in self._constant_names if not is_constant_buffer(name)]:
            raise ServerError(
                f"the server's buffers {format_names(names)} are in no checkpoint and may derive "
                "from its initial weights, which a reload would not update: use --server-command"
            )

    async def check_content(self, checksums: Checksums) -> None:
        digests = await self._api.read_sha256_digests(checksums, select_norm_names(checksums))
        self._expected.check_content(digests)

    async def reset_and_reload(self, first_checksums: Checksums | None) -> None:
        """Require that a reload writes every tensor. The server must be paused.

        `first_checksums` follow a load of the same files without a reset. A difference from them
        reveals a tensor that the loader writes only in part, such as one expert of a layer.
        """
        api = self._api
        await api.reset_weights(self._constant_names)
        reset_checksums = await api.read_checksums()
        await api.reload_weights(self._expected.directory)
        checksums = await api.read_checksums()
        names = self._expected.find_unchanged_names(reset_checksums, checksums)
        if names := names - self._constant_names:
            digests = await api.read_sha256_digests(checksums, names)
            names &= {name for (_, name), digest in digests.items() if digest != EMPTY_DIGEST}
        if names:
            raise ServerError(
                f"the server did not load tensors {format_names(names)}: publish them under "
                "the names that save_pretrained writes"
            )
        await self.check_content(checksums)
        if first_checksums is not None and (
            differences := checksums.items() - first_checksums.items()
        ):
            names = {name for (_, name), _ in differences}
            raise UnrepeatableLoadError(
                f"the server loads only part of tensors {format_names(names)}"
            )
