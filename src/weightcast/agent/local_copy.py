"""Fills the slot of a rollback from bytes that the host already has."""

import asyncio
from collections.abc import Callable

from weightcast.broadcast.pacer import Pacer
from weightcast.codec.base_ranges import copy_bytes
from weightcast.format.digest import hash_chunk
from weightcast.format.version_data import VersionData
from weightcast.system.parallel import MAX_THREAD_COUNT, get_thread_pool, run_in_parallel
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import run_all, run_in_thread

PROGRESS_INTERVAL_SECONDS = 0.2


class LocalCopy:
    """`data.table` is trusted. Without a `source`, the slot's former content is only verified."""

    def __init__(self, data: VersionData, source: VersionData | None, pacer: Pacer) -> None:
        self.source = source
        self.has_mismatch = False
        self._data = data
        self._pacer = pacer
        self._indexes = data.layout.list_chunks(data.partition)
        self._verified_indexes: list[int] = []
        self._is_interrupted = False
        self._ended = asyncio.Event()

    async def run(self, get_deadline: Callable[[], float]) -> bool:
        """Return whether every chunk matches its digest."""
        try:
            await run_all([self._fill_in_threads(), self._report_progress(get_deadline)])
        finally:
            self._ended.set()  # A cancellation can precede the start of the threads.
        return len(self._verified_indexes) == len(self._indexes)

    async def stop(self) -> None:
        """Return once no thread reads `source`."""
        self._interrupt()
        await self._ended.wait()

    def _interrupt(self) -> None:
        self._is_interrupted = True

    async def _fill_in_threads(self) -> None:
        def fill_chunks() -> None:
            run_in_parallel(self._fill_chunk, self._indexes, MAX_THREAD_COUNT)

        try:
            await run_in_thread(get_thread_pool(), fill_chunks, self._interrupt)
        finally:
            self._ended.set()

    async def _report_progress(self, get_deadline: Callable[[], float]) -> None:
        with self._pacer.track_update(self._data.size) as report_progress:
            while not await wait_for_event(self._ended, PROGRESS_INTERVAL_SECONDS):
                done_share = len(self._verified_indexes) / max(len(self._indexes), 1)
                report_progress(done_share, get_deadline())

    def _fill_chunk(self, index: int) -> None:
        if self._is_interrupted or self.has_mismatch:
            return
        self._pacer.wait_for_budget()
        content = self._data.get_chunk(index)
        if self.source is not None:
            copy_bytes(content, self.source.get_chunk(index))
        if hash_chunk(content) == self._data.table.get_row(index).digest:
            self._verified_indexes.append(index)
        else:
            self.has_mismatch = True
