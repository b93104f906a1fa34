"""Fills a slot from bytes that the host already has, in one parallel pass."""

import asyncio
from collections.abc import Callable

from weightcast.broadcast.pacer import Pacer
from weightcast.errors import ChecksumMismatchError
from weightcast.format.manifest import ChunkRange
from weightcast.format.version_data import VersionData
from weightcast.store.changes import Route
from weightcast.system.parallel import MAX_THREAD_COUNT, get_thread_pool, run_in_parallel
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import run_all, run_in_thread

PROGRESS_INTERVAL_SECONDS = 0.2


class LocalCopy:
    """Removes from `missing_indexes` each chunk that matches `data.table`, which is trusted.

    `route` leads from `source` to `data`. Without a `source`, the slot's content is only verified.
    """

    def __init__(
        self,
        data: VersionData,
        source: VersionData | None,
        pacer: Pacer,
        route: Route,
        missing_indexes: set[int],
    ) -> None:
        self.source = source
        self._data = data
        self._pacer = pacer
        self._route = route
        self._missing_indexes = missing_indexes
        self._is_interrupted = False
        self._ended = asyncio.Event()

    async def run(self, get_deadline: Callable[[], float]) -> None:
        """Raise ChecksumMismatchError at the first chunk that differs."""
        try:
            await run_all([self._fill_in_threads(), self._report_progress(get_deadline)])
        finally:
            self._ended.set()  # A cancellation can precede the start of the threads.

    async def stop(self) -> None:
        """Return once no thread reads `source`."""
        self._interrupt()
        await self._ended.wait()

    def _interrupt(self) -> None:
        self._is_interrupted = True

    async def _fill_in_threads(self) -> None:
        def fill_chunks() -> None:
            # No kernel patches the short last range of a file, so it is the slowest.
            ranges = sorted(self._route.list_ranges(self._data), key=lambda item: item.length)
            run_in_parallel(self._fill_range, ranges, MAX_THREAD_COUNT)

        try:
            await run_in_thread(get_thread_pool(), fill_chunks, self._interrupt)
        finally:
            self._ended.set()

    async def _report_progress(self, get_deadline: Callable[[], float]) -> None:
        chunk_count = max(len(self._missing_indexes), 1)
        with self._pacer.track_update(self._data.size) as report_progress:
            while not await wait_for_event(self._ended, PROGRESS_INTERVAL_SECONDS):
                done_share = max(0.0, 1 - len(self._missing_indexes) / chunk_count)
                report_progress(done_share, get_deadline())

    def _fill_range(self, byte_range: ChunkRange) -> None:
        indexes = self._data.layout.find_chunks(byte_range)
        if self._is_interrupted or self._missing_indexes.isdisjoint(indexes):
            return
        self._pacer.wait_for_budget()
        self._missing_indexes.update(indexes)
        if self.source is not None:
            digest = self._route.rebuild_range(self.source, self._data, byte_range)
            if digest == self._data.table.get_row(indexes[0]).digest:
                self._missing_indexes.remove(indexes[0])
                return
        for index in indexes:
            if not self._data.table.get_row(index).matches_digest(self._data.get_chunk(index)):
                raise ChecksumMismatchError(f"a copy of chunk {index=} differs from its digest")
            self._missing_indexes.remove(index)
