"""Records each activation in the host's undo log, and rebuilds slots from that."""

import asyncio
import contextlib
import logging
import math
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from weightcast.agent.backfill import POLL_SECONDS, Backfill
from weightcast.agent.change_server import serve_changes
from weightcast.agent.host import Host
from weightcast.agent.memory_limit import check_slot_memory
from weightcast.agent.relay import Relay
from weightcast.agent.version_store import StoredVersion
from weightcast.broadcast.state.pacing import MAX_UPDATE_SECONDS
from weightcast.config import DEFAULT_MODEL
from weightcast.errors import ChecksumMismatchError
from weightcast.format.chunk_table import ChunkTable
from weightcast.format.version_data import VersionData
from weightcast.format.version_key import VersionKey
from weightcast.log.entry import LogEntry
from weightcast.store.changes import ArrivedStep, Route, Step, UndoStep, create_undo_step
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import run_all
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

TRIM_INTERVAL_SECONDS = 5.0
MAX_PENDING_COUNT = 16
STEP_TIMEOUT_SECONDS = 5.0  # Of a fill's wait for steps that are being recorded or fetched.


class _Activation(NamedTuple):
    entry: LogEntry
    data: VersionData
    base: tuple[LogEntry, VersionData] | None  # The newest older version that had a slot.


class History:
    """It holds no slot and delays no update: a step that it misses is fetched later."""

    def __init__(
        self, origins: OriginConnections, relay: Relay, host: Host, is_updating: Callable[[], bool]
    ) -> None:
        self.rebuild_count = 0
        self._relay = relay
        self._host = host
        self._store = host.version_store
        self._store.versions.clear()  # They may be of another log.
        self._pending: deque[_Activation] = deque(maxlen=MAX_PENDING_COUNT)  # Until recorded.
        # A backfill starts from the current version, so that must have been recorded.
        self._backfill = Backfill(
            origins,
            relay.node,
            host,
            lambda: is_updating() or bool(self._pending),
            self._compute_limit,
        )
        self._has_pending = asyncio.Event()
        self._version_size = 0
        self._memory_limit_bytes = math.inf

    async def run(self) -> None:
        changes = serve_changes(self._host.directory, self._find_connecting_steps)
        await run_all([self._record_forever(), self._backfill.run(), changes])

    def add_activation(self, entry: LogEntry, data: VersionData) -> None:
        version = max((v for v in self._host.get_versions() if v < entry.version), default=0)
        base_data = self._host.get_data(version)
        base = None if base_data is None else (self._host.get_entry(version), base_data)
        self._pending.append(_Activation(entry, data, base))
        self._has_pending.set()

    def get_oldest_version(self) -> int:
        """Return the oldest version that needs no download, or 0."""
        keys = self._store.list_rebuildable_versions(self._get_sources())
        return keys[0].version if keys else 0

    def get_window_start(self) -> int:
        """Like `get_oldest_version`, but from the current version alone, so without a gap."""
        data = self._host.get_data(self._host.current_version)
        keys = self._store.list_rebuildable_versions([] if data is None else [data.update_id])
        return keys[0].version if keys else 0

    async def wait_for_version(self, version: int) -> StoredVersion | None:
        """Return None unless the version can be rebuilt, once the expected steps have arrived."""
        deadline_seconds = time.monotonic() + STEP_TIMEOUT_SECONDS
        while True:
            stored = self._store.versions.get(VersionKey(DEFAULT_MODEL, version))
            if stored and self.find_route(stored.entry.update_id):
                return stored
            if not self._is_route_expected(version) or time.monotonic() >= deadline_seconds:
                return None
            await asyncio.sleep(POLL_SECONDS)

    def find_route(self, update_id: str) -> tuple[VersionData, Route] | None:
        """Return the nearest resident version, and the route from it to the upload."""
        found = self._store.find_route(sources := self._get_sources(), update_id)
        return found and (sources[found[0]], found[1])

    async def rebuild_version(self, stored: StoredVersion, data: VersionData) -> bool:
        """Fill `data`, and return whether all of it matches the digests in `stored.entry`."""
        entry, start_seconds = stored.entry, time.monotonic()
        data.table = ChunkTable(data.manifest, bytes(stored.table.rows))
        digests = await asyncio.to_thread(data.table.compute_digests, data.partition)
        if digests != entry.get_digests(data.partition):
            logger.error("discarding a damaged chunk table: version=%d", entry.version)
            self._store.versions.pop(VersionKey(DEFAULT_MODEL, entry.version), None)
            self._backfill.request_versions()
        elif await self.rebuild_upload(
            data, lambda: start_seconds + MAX_UPDATE_SECONDS, awaited_version=entry.version
        ):
            self.rebuild_count += 1
            elapsed_seconds = time.monotonic() - start_seconds
            logger.info("rebuilt version=%d seconds=%.3f", entry.version, elapsed_seconds)
            return True
        return False

    async def rebuild_upload(
        self,
        data: VersionData,
        get_deadline: Callable[[], float],
        awaited_version: int | None = None,
    ) -> bool:
        """Fill `data`, and return whether all of it matches `data.table`, which is trusted.

        If the version that it starts from is evicted, it continues from another. The steps from
        that one may be pending; it awaits them if given `awaited_version`, the version of `data`.
        """
        missing_indexes = set(data.layout.list_chunks(data.partition))
        if not self._host.find_upload(data.update_id) and self._host.may_have_content(data):
            with contextlib.suppress(ChecksumMismatchError):
                await self._relay.fill_locally(data, None, get_deadline, Route(), missing_indexes)
        while missing_indexes:
            if awaited_version is not None:
                await self.wait_for_version(awaited_version)
            if (found := self.find_route(data.update_id)) is None:
                break
            source, route = found
            try:
                await self._relay.fill_locally(data, source, get_deadline, route, missing_indexes)
            except ChecksumMismatchError as error:
                if not route.steps:
                    self._host.revoke_corrupt_version(source, str(error))
                    return False
                logger.error("discarding damaged history: error=%r", str(error))
                self._store.remove_route(route)
                awaited_version = None  # A parent's copy of the steps may be damaged too.
                self._host.recheck_versions()  # `source` may be at fault.
                self._backfill.request_versions()
        return not missing_indexes

    def _find_connecting_steps(self, base_update_id: str, update_id: str) -> list[Step] | None:
        """An engine asks as soon as a version is active, and does not wait for its recording."""
        get_payload = self._relay.cache.get_payload
        arrived_steps = [
            ArrivedStep(data, base[1].manifest, partial(get_payload, data.update_id))
            for _, data, base in self._pending
            if base is not None
        ]
        return self._store.find_connecting_steps(base_update_id, update_id, arrived_steps)

    def _is_route_expected(self, version: int) -> bool:
        """Return whether steps are still being added, and only sparse updates follow `version`."""
        manifests = {key.version: item.manifest for key, item in self._store.versions.items()}
        manifests |= {item.entry.version: item.data.manifest for item in self._pending}
        is_sparse = all(item.is_sparse for v, item in manifests.items() if v > version)
        is_growing = bool(self._pending) or self._backfill.is_active
        return is_growing and is_sparse and version in manifests

    def _get_sources(self) -> dict[str, VersionData]:
        residents = map(self._host.get_data, self._host.get_versions())
        return {data.update_id: data for data in residents if data is not None}

    def _compute_limit(self) -> int:
        return int(min(self._store.get_limit(self._version_size), self._memory_limit_bytes))

    async def _record_forever(self) -> None:
        while True:
            self._has_pending.clear()
            while self._pending:
                await self._record_activation(*(activation := self._pending[0]))
                if self._pending[0] is activation:  # Otherwise an overflow has removed it.
                    self._pending.popleft()
            self._store.trim(self._compute_limit(), time.monotonic())
            await wait_for_event(self._has_pending, TRIM_INTERVAL_SECONDS)

    async def _record_activation(
        self, entry: LogEntry, data: VersionData, base: tuple[LogEntry, VersionData] | None
    ) -> None:
        is_first, self._version_size = not self._version_size, max(data.size, 1)
        step, has_gap = None, base is None or base[1].update_id != data.manifest.base_update_id
        try:
            reserved_bytes = self._host.count_reserved_bytes(data.size)
            step = await asyncio.to_thread(
                self._create_step, data, base and base[1], reserved_bytes
            )
        # A slot was reused or closed, or no thread is free.
        except (ChecksumMismatchError, ValueError, OSError, RuntimeError, MemoryError) as error:
            logger.debug("no undo step: version=%d cause=%r", entry.version, error)
            has_gap = True
        for item_entry, item in filter(None, [base, (entry, data)]):
            key = VersionKey(DEFAULT_MODEL, item_entry.version)
            self._store.versions.setdefault(
                key, StoredVersion(item_entry, item.manifest, item.table)
            )
        expiry_seconds = time.monotonic() + self._host.compute_history_seconds()
        for key, stored in self._store.versions.items():
            if key.version < entry.version:
                stored.expiry_seconds = min(stored.expiry_seconds, expiry_seconds)
        if step is not None:
            self._store.add_step(step)
        self._store.trim(self._compute_limit(), time.monotonic())
        if is_first or (data.manifest.is_sparse and has_gap):
            self._backfill.request_versions()

    def _create_step(
        self, data: VersionData, base: VersionData | None, reserved_bytes: int
    ) -> UndoStep | None:
        """Runs on a thread. The log stops growing before it would take a slot's memory."""
        self._memory_limit_bytes = math.inf
        growth_bytes = self._compute_limit() - self._store.size_bytes
        while growth_bytes > 0 and not _has_memory(reserved_bytes + growth_bytes, data.size):
            growth_bytes //= 2
            self._memory_limit_bytes = self._store.size_bytes + growth_bytes
        if base is None or base.update_id == data.update_id:
            return None
        find_payload = partial(self._relay.cache.get_payload, data.update_id)
        wait_for_budget = self._relay.node.pacer.wait_for_unused_budget
        return create_undo_step(data, base, find_payload, self._compute_limit(), wait_for_budget)


def _has_memory(required_bytes: int, version_size: int) -> bool:
    try:
        check_slot_memory(required_bytes, version_size)
    except OSError:
        return False
    return True
