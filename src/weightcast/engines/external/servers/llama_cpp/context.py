"""Keeps the requests on a llama.cpp server within a context that its slots share."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

OVERFLOW_MESSAGE = "Context size has been exceeded"  # The server then fails every running request.


class ContextBudget:
    """The server does not tell whether its slots share one, so the limit is unset at first."""

    def __init__(self) -> None:
        self.max_token_count: int | None = None
        self._reserved_token_count = 0
        self._queue_lock = asyncio.Lock()
        self._has_released = asyncio.Event()

    @contextlib.asynccontextmanager
    async def reserve_tokens(self, token_count: int) -> AsyncIterator[None]:
        """Wait, in FIFO order, until `token_count` more tokens fit or no other request runs."""
        async with self._queue_lock:
            while (
                self.max_token_count is not None
                and 0 < self._reserved_token_count > self.max_token_count - token_count
            ):
                self._has_released.clear()
                await self._has_released.wait()
            self._reserved_token_count += token_count
        try:
            yield
        finally:
            self._reserved_token_count -= token_count
            self._has_released.set()
