"""Reloads an SGLang server, and infers from its weight checker what it has loaded."""

import asyncio
import hashlib
from collections import deque
from typing import TYPE_CHECKING

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.expected_weights import ExpectedWeights
from weightcast.engines.external.sglang_checksums import (
    Checksums,
    check_names,
    check_norm_weights,
    list_loadable_names,
    select_norm_names,
)
from weightcast.engines.external.tensor_names import find_unmatched_names, is_constant_buffer
from weightcast.engines.external.weight_control import (
    Transition,
    UnrepeatableLoadError,
    WeightControl,
    pause_server,
)
from weightcast.format.model_files import format_names

if TYPE_CHECKING:
    from weightcast.engines.external.sglang import SglangApi

_EMPTY_DIGEST = hashlib.sha256().hexdigest()  # Of a placeholder.


class SglangWeightControl(WeightControl):
    def __init__(self, api: "SglangApi") -> None:
        self._api = api
        self._constant_names: set[str] = set()
        self._verified_checksums: Checksums | None = None  # They give the server's names.
        self._verified_loader_inputs: deque[object] = deque(maxlen=2)

    async def list_tensor_names(self) -> set[str]:
        return {name for _, name in await self._api.read_checksums()}

    async def check_values(self, expected: ExpectedWeights) -> None:
        await self._check_content(expected, await self._api.read_checksums())

    async def check_new_server(self, expected: ExpectedWeights, is_known_input: bool) -> None:
        checksums = await self._api.read_checksums()
        await self._check_names(expected, checksums)
        if is_known_input:
            await self._check_content(expected, checksums)
        else:
            async with pause_server(self._api):
                await self._reset_and_reload(expected, checksums)

    async def check_reloadable(self, expected: ExpectedWeights, is_known_server: bool) -> set[str]:
        if not is_known_server:
            self._verified_checksums = None
            self._verified_loader_inputs.clear()
        checksums = self._verified_checksums or await self._api.read_checksums()
        await self._check_names(expected, checksums)
        # A model can fill a buffer from its parameters once, as Gemma 4's router does.
        if names := [name for name in self._constant_names if not is_constant_buffer(name)]:
            raise ServerError(
                f"the server's buffers {format_names(names)} are in no checkpoint and may derive "
                "from its initial weights, which a reload would not update: use --server-command"
            )
        return {name for _, name in checksums} - self._constant_names - select_norm_names(checksums)

    async def replace_weights(self, expected: ExpectedWeights, transition: Transition) -> None:
        if expected.loader_input in self._verified_loader_inputs:
            await self._reset_and_reload(expected, None)
        else:
            await self._api.reload_weights(expected.directory)
            await self._reset_and_reload(expected, await self._api.read_checksums())
            self._verified_loader_inputs.append(expected.loader_input)

    async def _check_names(self, expected: ExpectedWeights, checksums: Checksums) -> None:
        buffer_names = self._api.find_buffer_names(checksums)
        self._constant_names = await asyncio.to_thread(
            lambda: find_unmatched_names(buffer_names, list_loadable_names(expected))
        )
        await asyncio.to_thread(check_names, expected, checksums, self._constant_names)

    async def _check_content(self, expected: ExpectedWeights, checksums: Checksums) -> None:
        digests = await self._api.read_sha256_digests(checksums, select_norm_names(checksums))
        await asyncio.to_thread(check_norm_weights, expected, digests)

    async def _reset_and_reload(
        self, expected: ExpectedWeights, first_checksums: Checksums | None
    ) -> None:
        """Require that a reload writes every tensor. The server must be paused.

        `first_checksums` follow a load of the same files without a reset. A difference from them
        reveals a tensor that the loader writes only in part, such as one expert of a layer.
        """
        api = self._api
        await api.reset_weights(self._constant_names)
        reset_checksums = await api.read_checksums()
        await api.reload_weights(expected.directory)
        checksums = await api.read_checksums()
        if checksums.keys() != reset_checksums.keys() or checksums == reset_checksums:
            raise ServerError("the server reported a successful reload but loaded nothing")
        names = {name for (_, name), _ in checksums.items() & reset_checksums.items()}
        if names := names - self._constant_names:
            digests = await api.read_sha256_digests(checksums, names)
            names &= {name for (_, name), digest in digests.items() if digest != _EMPTY_DIGEST}
        if names:
            raise ServerError(
                f"the server did not load tensors {format_names(names)}: publish them under "
                "the names that save_pretrained writes"
            )
        await self._check_content(expected, checksums)
        if first_checksums is not None and (
            differences := checksums.items() - first_checksums.items()
        ):
            names = {name for (_, name), _ in differences}
            raise UnrepeatableLoadError(
                f"the server loads only part of tensors {format_names(names)}"
            )
        self._verified_checksums = checksums
