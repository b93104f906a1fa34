"""Keeps a bounded number of adapters loaded, and lets further ones take turns."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Hashable
from typing import Generic, TypeVar

from weightcast.system.tasks import cancel_tasks, start_task

LoadedT = TypeVar("LoadedT")


class _Entry(Generic[LoadedT]):
    task: asyncio.Task[None]  # Ends once the adapter is unloaded.

    def __init__(self) -> None:
        self.loaded: asyncio.Future[LoadedT] = asyncio.get_running_loop().create_future()
        self.user_count = 0
        self.is_evicted = False
        self.is_released = asyncio.Event()  # It is evicted and has no user.

    def check_release(self) -> None:
        if self.is_evicted and not self.user_count:
            self.is_released.set()


class AdapterCache(Generic[LoadedT]):
    """A new adapter evicts the least recently used one, an idle one if possible.

    The evicted entry gets no further user, so the new one waits only for the present ones.
    """

    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._entries: dict[Hashable, _Entry[LoadedT]] = {}  # The most recently used is last.
        self._tasks: set[asyncio.Task[None]] = set()

    @contextlib.asynccontextmanager
    async def use_adapter(
        self, key: Hashable, load: Callable[[], contextlib.AbstractAsyncContextManager[LoadedT]]
    ) -> AsyncIterator[LoadedT]:
        """The context of `load` lasts until the eviction. Its users share it, or its exception."""
        if (entry := self._entries.pop(key, None)) is None:
            entry = _Entry()
            entry.task = start_task(self._tasks, self._hold(key, entry, self._evict(), load))
        self._entries[key] = entry
        entry.user_count += 1
        try:
            yield await asyncio.shield(entry.loaded)
        finally:
            entry.user_count -= 1
            entry.check_release()

    async def close(self) -> None:
        """Unload every adapter. Call it once none has a user."""
        self._entries.clear()
        await cancel_tasks(self._tasks)

    def _evict(self) -> _Entry[LoadedT] | None:
        entries = self._entries
        if len(entries) < self._max_count:
            return None
        entry = entries.pop(min(entries, key=lambda key: entries[key].user_count > 0))
        entry.is_evicted = True
        entry.check_release()
        return entry

    async def _hold(
        self,
        key: Hashable,
        entry: _Entry[LoadedT],
        evicted: _Entry[LoadedT] | None,
        load: Callable[[], contextlib.AbstractAsyncContextManager[LoadedT]],
    ) -> None:
        try:
            if evicted is not None:
                await asyncio.wait([evicted.task])
                evicted = None
            if entry.user_count:  # Otherwise its files may be gone.
                async with load() as loaded:
                    entry.loaded.set_result(loaded)
                    await entry.is_released.wait()
        except Exception as error:
            if entry.loaded.done():
                raise
            entry.loaded.set_exception(error)
            entry.loaded.exception()  # It may have no user any more.
        finally:
            entry.loaded.cancel()
            if self._entries.get(key) is entry:
                del self._entries[key]
