"""What the modes need to replace a server's weights, and to verify them."""

import asyncio
import contextlib
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.expected_weights import ExpectedWeights

if TYPE_CHECKING:
    from weightcast.engines.external.server_api import ReloadableServerApi

_RESUME_TIMEOUT_SECONDS = 5.0


class Transition(NamedTuple):
    """A change of the server's weights to those in `directory`."""

    directory: Path
    base_directory: Path | None  # The version that the server has, if the host has it too.
    preparation_id: str  # Equal only while the worker holds one pin on `directory`.


class WeightControl(ABC):
    """Each check raises ServerError or InvalidWeightsError, and names the tensors."""

    @abstractmethod
    async def list_tensor_names(self) -> set[str]: ...

    async def list_unadapted_names(self) -> set[str]:
        """Return the tensors for which the server accepts LoRA factors without applying them."""
        return set()

    @abstractmethod
    async def check_values(self, expected: ExpectedWeights) -> None:
        """Compare the server's weights with `expected`, while it may run requests."""

    @abstractmethod
    async def check_new_server(self, expected: ExpectedWeights, is_known_input: bool) -> None:
        """`is_known_input`: another server has passed this check with the same `loader_input`."""

    @abstractmethod
    async def check_reloadable(self, expected: ExpectedWeights, is_known_server: bool) -> set[str]:
        """Change nothing, and return the server's tensors whose values a reload cannot verify.

        `is_known_server`: it has run a version since its start.
        """

    @abstractmethod
    async def replace_weights(self, expected: ExpectedWeights, transition: Transition) -> None:
        """Load and verify, after `check_reloadable`. The server is paused."""

    async def prepare_transition(self, transition: Transition) -> None:  # noqa: B027
        """Start the part of `replace_weights` that needs no pause."""


class UnrepeatableLoadError(ServerError):
    """Two loads of one directory gave different weights, so the reset may have destroyed some."""


@contextlib.asynccontextmanager
async def pause_server(api: "ReloadableServerApi") -> AsyncIterator[None]:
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
