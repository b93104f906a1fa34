"""Fetches the undo steps of versions that a host has not activated, in the background.

A host asks its parents in the relay trees, and only the trees' roots ask the origins.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec import Struct

from weightcast.agent.host import Host
from weightcast.agent.version_store import StoredVersion
from weightcast.archive.messages import ChunkTableRows, ReadChunkTable
from weightcast.archive.reader import ArchiveReader, read_table_pages
from weightcast.archive.undo_reader import read_undo_changes
from weightcast.broadcast.node import BroadcastNode
from weightcast.broadcast.state.topology import ORIGINS
from weightcast.config import DEFAULT_MODEL, MIB
from weightcast.errors import (
    ChecksumMismatchError,
    NotReadyError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.chunk_table import ChunkTable
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import ChunkRange, Manifest
from weightcast.format.partition import Partition
from weightcast.format.version_key import VersionKey
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry
from weightcast.store.changes import Change, UndoStep
from weightcast.system.randomness import private_random
from weightcast.transport.connection import Connection, dial
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router

logger = logging.getLogger(__name__)

MAX_VERSION_COUNT = 128
START_DELAY_SECONDS = 1.0  # It also bounds the rate of a host's reads of the log.
RETRY_DELAYS_SECONDS = (0.5, 1, 2, 4, 8, 16, 32, 64)  # A parent may be fetching the same step.
CALL_TIMEOUT_SECONDS = 10.0
POLL_SECONDS = 0.1
PAGE_BYTES = MIB
PAUSE_MULTIPLE = 3  # Of the time of a transfer, so that it takes a quarter of the link.


class ReadUndoPage(Struct, frozen=True):
    update_id: str
    base_update_id: str
    partition: Partition
    first_index: int  # Of the step's changes.


class UndoPage(Struct, frozen=True):
    changes: list[tuple[ChunkRange, Encoding, memoryview, bool]]  # Empty after the last.


def add_backfill_routes(router: Router, host: Host) -> None:
    def read_table(connection: Connection, request: ReadChunkTable) -> ChunkTableRows:
        for stored in host.version_store.versions.values():
            if stored.entry.update_id == request.update_id:
                return ChunkTableRows.create_page(stored.table, request.offset)
        raise NotReadyError(f"this host has no table of update_id={request.update_id[:32]}")

    def read_page(connection: Connection, request: ReadUndoPage) -> UndoPage:
        step = host.version_store.steps.get((request.update_id, request.base_update_id))
        if step is None or request.partition != host.partition:
            raise NotReadyError(f"this host has no undo step of update_id={request.update_id[:32]}")
        page, size_bytes = UndoPage([]), 0
        for byte_range, encoding, payload, is_subtracted, _ in step.changes[request.first_index :]:
            page.changes.append((byte_range, encoding, memoryview(payload), is_subtracted))
            if (size_bytes := size_bytes + len(payload)) >= PAGE_BYTES:
                break
        return page

    router.add(ReadChunkTable, read_table)
    router.add(ReadUndoPage, read_page)


class Backfill:
    """It pauses while `is_updating()`, and ends at a dense update or at `get_limit()` bytes."""

    def __init__(
        self,
        origins: OriginConnections,
        node: BroadcastNode,
        host: Host,
        is_updating: Callable[[], bool],
        get_limit: Callable[[], int],
    ) -> None:
        self._config = origins.config
        self._log = LogClient(origins)
        self._archive = ArchiveReader(origins, pacer=node.pacer)
        self._node = node
        self._host = host
        self._store = host.version_store
        self._is_updating = is_updating
        self._get_limit = get_limit
        self._is_requested = asyncio.Event()
        self.is_active = False  # From a request until the end of its fetches.

    def request_versions(self) -> None:
        self._is_requested.set()
        self.is_active = True

    async def run(self) -> None:
        while await self._is_requested.wait():
            await self._pause(START_DELAY_SECONDS * private_random.uniform(0.5, 1.5))
            self._is_requested.clear()
            if self._host.current_version > 1 and self._get_limit():
                try:
                    await self._fetch_steps()
                except (WeightcastError, OSError, RuntimeError) as error:
                    logger.info("the history stays incomplete: cause=%r", str(error))
            self.is_active = self._is_requested.is_set()

    async def _fetch_steps(self) -> None:
        head_version, store = self._host.current_version, self._store
        entries: list[LogEntry] = []

        async def read_entries() -> None:
            first_version = head_version - MAX_VERSION_COUNT
            entries[:] = await self._log.read_entries(
                first_version, timeout_seconds=CALL_TIMEOUT_SECONDS
            )

        await self._retry(read_entries)
        entries = [entry for entry in entries if entry.version <= head_version]
        step_bytes = 0
        for index in range(len(entries) - 1, 0, -1):
            base_entry, entry = entries[index - 1 : index + 1]
            # Both times are on the publishers' clock, which can differ from this host's.
            age_seconds = entries[-1].published_unix_seconds - entry.published_unix_seconds
            remaining_seconds = self._host.compute_history_seconds() - max(age_seconds, 0.0)
            stored = store.versions.get(VersionKey(DEFAULT_MODEL, entry.version))
            if stored is None or remaining_seconds <= 0:
                return
            if (entry.update_id, base_entry.update_id) not in store.steps:
                is_sparse = stored.manifest.is_sparse or entry.rollback_version
                if not is_sparse or store.size_bytes + step_bytes > self._get_limit():
                    return
                expiry_seconds = time.monotonic() + remaining_seconds
                await self._retry(partial(self._fetch_step, stored, base_entry, expiry_seconds))
            if step := store.steps.get((entry.update_id, base_entry.update_id)):
                step_bytes = step.size_bytes

    async def _retry(self, operation: Callable[[], Awaitable[None]]) -> None:
        for delay_seconds in RETRY_DELAYS_SECONDS:
            try:
                return await operation()
            except VersionUnavailableError:
                raise
            except (WeightcastError, OSError):
                await self._pause(delay_seconds * private_random.uniform(0.5, 1.0))
        await operation()

    async def _fetch_step(
        self, stored: StoredVersion, base_entry: LogEntry, expiry_seconds: float
    ) -> None:
        """Add the version `base_entry`, and the step to it unless the origins store none."""
        key, partition = VersionKey(DEFAULT_MODEL, base_entry.version), self._host.partition
        manifest, changes = stored.manifest, None
        if not (parents := self._node.parents):
            raise NotReadyError("this host has no parent yet")
        base = await self._archive.read_manifest(base_entry.update_id)
        has_deltas = manifest.is_sparse and manifest.base_update_id == base.update_id
        if base.files != manifest.files or (has_deltas and manifest.base_extents):
            raise VersionUnavailableError(f"version={stored.entry.version} has another layout")
        start_seconds = time.monotonic()
        source = "origins" if ORIGINS in parents else private_random.choice(parents)
        if ORIGINS in parents:
            table = await self._archive.read_table(base, base_entry.digests)
            if has_deltas:
                uploads = (stored.entry, manifest), (base_entry, base)
                changes = await read_undo_changes(
                    self._archive, *uploads, partition, self._get_limit()
                )
            await self._pause(PAUSE_MULTIPLE * (time.monotonic() - start_seconds))
        else:
            connection = await dial(source, self._config, Role.FLEET)
            with contextlib.closing(connection):
                table = await self._read_table(connection, base_entry, base)
                if has_deltas:
                    changes = await self._read_changes(connection, manifest, base)
        self._store.versions.setdefault(key, StoredVersion(base_entry, base, table, expiry_seconds))
        if changes is not None:
            self._store.add_step(await asyncio.to_thread(UndoStep, manifest, base, changes))
            logger.info("fetched an undo step: version=%d source=%s", key.version, source)
        self._store.trim(self._get_limit(), time.monotonic())

    async def _read_table(self, parent: Connection, entry: LogEntry, base: Manifest) -> ChunkTable:
        call = partial(parent.call, reply_type=ChunkTableRows, timeout_seconds=CALL_TIMEOUT_SECONDS)
        table, partition = await read_table_pages(base, call), self._host.partition
        if await asyncio.to_thread(table.compute_digests, partition) != entry.get_digests(
            partition
        ):
            raise ChecksumMismatchError(f"{parent.peer} has another table of {entry.version=}")
        return table

    async def _read_changes(
        self, parent: Connection, manifest: Manifest, base: Manifest
    ) -> list[Change]:
        changes: list[Change] = []
        remaining_bytes, partition = self._get_limit(), self._host.partition
        while remaining_bytes >= 0:
            start_seconds = time.monotonic()
            request = ReadUndoPage(manifest.update_id, base.update_id, partition, len(changes))
            page = await parent.call(request, UndoPage, timeout_seconds=CALL_TIMEOUT_SECONDS)
            if not page.changes:
                return changes
            changes += (Change(*item) for item in page.changes)
            remaining_bytes -= sum(max(len(item[2]), PAGE_BYTES >> 12) for item in page.changes)
            await self._pause(PAUSE_MULTIPLE * (time.monotonic() - start_seconds))
        raise VersionUnavailableError(f"update_id={manifest.update_id} exceeds the history's limit")

    async def _pause(self, delay_seconds: float) -> None:
        await asyncio.sleep(delay_seconds)
        while self._is_updating():
            await asyncio.sleep(POLL_SECONDS)
