"""Reads the objects in the archive's storage, so that damage is found while it can be repaired."""

import asyncio
import contextlib
import time
from collections.abc import Iterable
from dataclasses import dataclass

from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.archive.objects.packs import PackName
from weightcast.config import MIB
from weightcast.errors import ChecksumMismatchError, InsufficientSpaceError, VersionUnavailableError
from weightcast.origin.log.service import LogService
from weightcast.system.idle import wait_for_poll
from weightcast.system.tasks import run_all

# Rates are those of one origin. An interval is the minimum between two passes over a pack.
NEW_PACK_BYTES_PER_SECOND = 64 * MIB  # The first pass over a pack that deltas depend on.
CHAIN_BYTES_PER_SECOND = 8 * MIB
CHAIN_INTERVAL_SECONDS = 10.0  # Also before the first pass, while hosts may need the storage.
HISTORY_BYTES_PER_SECOND = 1 * MIB
HISTORY_INTERVAL_SECONDS = 60.0
MIN_REQUEST_BYTES = 1 * MIB  # Each read counts as this much, which bounds the rate of requests.
BATCH_CHUNK_COUNT = 4
IDLE_SECONDS = 1.0


@dataclass
class _Progress:
    idle_since_seconds: float  # When the pack was first seen, or its last pass ended.
    is_first_pass: bool = True
    read_count: int = 0  # Of chunks, in the current pass.


class ObjectScrubber:
    """Call each coroutine repeatedly. The catalog records the damage that a read finds."""

    def __init__(self, log: LogService, catalog: ObjectCatalog, start_share: float) -> None:
        """Each origin has another `start_share` of a pack's chunks, at which its passes begin."""
        self._log = log
        self._catalog = catalog
        self._start_share = start_share
        self._progress: dict[PackName, _Progress] = {}

    async def verify_head_chain(self) -> None:
        """New packs come first, newest first: deltas are small, and must not wait for a base."""
        chain = self._list_head_chain()
        if not (names := self._select_due_packs(chain, CHAIN_INTERVAL_SECONDS)):
            return await wait_for_poll(IDLE_SECONDS)
        new_names = [name for name in names if self._progress[name].is_first_pass]
        if new_names and len(chain) > 1:
            await self._verify_batch(new_names[-1], NEW_PACK_BYTES_PER_SECOND)
        else:
            await self._verify_batch(names[0], CHAIN_BYTES_PER_SECOND)

    async def verify_history(self) -> None:
        self._progress = {
            name: self._progress[name]
            for name in self._catalog.stored_packs.keys() & self._progress
        }
        history = self._catalog.stored_packs.keys() - self._list_head_chain()
        if not (names := self._select_due_packs(history, HISTORY_INTERVAL_SECONDS)):
            return await wait_for_poll(IDLE_SECONDS)
        await self._verify_batch(names[0], HISTORY_BYTES_PER_SECOND)

    def _list_head_chain(self) -> list[PackName]:
        head, catalog = self._log.head, self._catalog
        chain = (catalog.get_chain(head.update_id) if head else None) or []
        return [catalog.names[pack.summary.update_id] for pack in chain]

    def _select_due_packs(
        self, names: Iterable[PackName], interval_seconds: float
    ) -> list[PackName]:
        """The pack that has waited longest is first."""
        now_seconds = time.monotonic()
        items = sorted(
            (self._progress.setdefault(name, _Progress(now_seconds)).idle_since_seconds, name)
            for name in names
        )
        return [name for seconds, name in items if now_seconds - seconds >= interval_seconds]

    async def _verify_batch(self, name: PackName, bytes_per_second: float) -> None:
        catalog, progress, start_seconds = self._catalog, self._progress[name], time.monotonic()
        chunk_count = catalog.stored_packs[name].chunk_count
        sizes = [MIN_REQUEST_BYTES]

        def verify_chunk(position: int) -> int:
            index = (position + int(self._start_share * chunk_count)) % chunk_count
            if index in catalog.damaged_indexes.get(name, ()):
                return 0
            return len(catalog.open_stored_payload(name, index)[1]())

        async def verify_object(position: int | None) -> None:
            """None stands for the index."""
            with contextlib.suppress(ChecksumMismatchError, VersionUnavailableError):
                if position is None:
                    sizes.append(await catalog.call_storage(catalog.verify_index, name))
                    if name in catalog.uncopied_names and self._log.find_version(name.update_id):
                        with contextlib.suppress(InsufficientSpaceError):
                            await catalog.call_storage(catalog.write_index_copy, name)
                else:
                    size = await catalog.call_storage(verify_chunk, position)
                    sizes.append(max(size, MIN_REQUEST_BYTES))

        positions = range(progress.read_count, chunk_count)[:BATCH_CHUNK_COUNT]
        progress.read_count += len(positions)  # An object whose reads fail must not end the pass.
        try:
            await run_all(map(verify_object, positions if positions.start else [None, *positions]))
        finally:
            if progress.read_count == chunk_count:
                self._progress[name] = _Progress(time.monotonic(), is_first_pass=False)
        await asyncio.sleep(start_seconds + sum(sizes) / bytes_per_second - time.monotonic())
