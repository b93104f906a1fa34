"""Copies the packs that this origin lacks, or holds corrupt, from the other origins."""

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import Container, Iterator
from typing import NamedTuple

import msgspec

from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import ArchiveState, PackSummary, ReadArchiveState
from weightcast.archive.reader import ArchiveReader
from weightcast.archive.repair import copy_pack
from weightcast.archive.store import ArchiveStore
from weightcast.errors import (
    ChecksumMismatchError,
    InsufficientSpaceError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.chunk_table import UploadDigests
from weightcast.log.entry import get_version
from weightcast.origin.archive_retention import ArchiveRetention
from weightcast.origin.log_service import LogService
from weightcast.system.runtime import get_boot_seconds, wait_for_event
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

SCAN_INTERVAL_SECONDS = 1.0
PEER_TIMEOUT_SECONDS = 5.0
PEER_STATE_TIMEOUT_SECONDS = 1.0
MIN_RETRY_DELAY_SECONDS = 0.5
MAX_RETRY_DELAY_SECONDS = 10.0
REPLICATION_SECONDS = (
    2.0  # An origin that has caught up may store a version this long after its commit.
)
MAX_SKIPPED_FULL_COPY_COUNT = 3


class _MissingEntry(NamedTuple):
    version: int
    update_id: str
    digests: UploadDigests | None  # None if committed: the log may have to read it from disk.


class ArchiveRefill:
    def __init__(
        self,
        address: str,
        peers: OriginConnections,
        log: LogService,
        store: ArchiveStore,
        retention: ArchiveRetention,
    ) -> None:
        self.wakeup = asyncio.Event()
        self._address = address
        self._peers = peers
        self._client = ArchiveClient(peers)
        self._reader = ArchiveReader(peers, timeout_seconds=PEER_TIMEOUT_SECONDS)
        # It also reads from this origin, whose corrupt pack may hold the only copy of a chunk.
        self._repair_reader = ArchiveReader(peers, timeout_seconds=PEER_TIMEOUT_SECONDS)
        self._log = log
        self._store = store
        self._retention = retention
        self._first_peer_version = 1  # Every peer has dropped the earlier versions.
        self._complete_version = 0  # No kept version up to this one is missing.
        self._unavailable_update_ids: set[str] = set()  # No peer had them at the last attempt.
        self._failed_update_ids: set[str] = set()  # Until their next attempt.
        self._retries: dict[str, tuple[float, float]] = {}  # Boot time of the next one, and delay.
        self._recent_heads: deque[tuple[float, int]] = deque()  # Boot time, and version.
        self._head_version = 0
        log.add_head_callback(self._record_head)

    def _record_head(self) -> None:
        now_seconds, previous_version = get_boot_seconds(), self._head_version
        self._head_version = get_version(self._log.head)
        if previous_version and self._head_version == previous_version + 1:
            self._recent_heads.append((now_seconds, self._head_version))
            while self._recent_heads[0][0] < now_seconds - REPLICATION_SECONDS:
                self._recent_heads.popleft()

    def handle_corruption(self) -> None:
        self._complete_version = 0
        self.wakeup.set()

    def count_missing_versions(self, arriving_update_ids: Container[str]) -> int:
        """Count the versions that this origin lacks although a peer may hold them.

        The newest may still be arriving, because a majority suffices to commit them.
        """
        start_seconds = get_boot_seconds() - REPLICATION_SECONDS
        recent_versions = {
            version for seconds, version in self._recent_heads if seconds > start_seconds
        }
        head_version = get_version(self._log.head)
        return len(
            {
                entry.version
                for entry in self._find_missing_entries()
                if (entry.version < head_version or entry.update_id not in arriving_update_ids)
                and (
                    entry.version not in recent_versions
                    or self._store.has_damaged_chain(entry.update_id)
                )
                and entry.update_id not in self._unavailable_update_ids
            }
        )

    def is_expected_intact(self, update_id: str) -> bool:
        """Return whether the upload can be rebuilt here, or probably can after a refill."""
        return self._store.is_usable_base(update_id) or not (
            update_id in self._failed_update_ids or self._store.has_damaged_chain(update_id)
        )

    def _find_missing_entries(self) -> Iterator[_MissingEntry]:
        """Yield undecided entries first, then committed ones from the head downward."""
        for entry in self._retention.get_pending_entries():
            if not self._store.is_rebuildable(entry.update_id):
                yield _MissingEntry(entry.version, entry.update_id, entry.digests)
        first_version = min(
            self._retention.horizon.first_protected_version,
            max(self._retention.first_kept_version, self._first_peer_version),
        )
        head_version = get_version(self._log.head)
        is_complete = True
        for version in range(head_version, max(first_version - 1, self._complete_version), -1):
            if not self._store.is_rebuildable(update_id := self._log.get_update_id(version)):
                is_complete = False
                yield _MissingEntry(version, update_id, None)
        if is_complete:
            self._complete_version = head_version

    async def run(self) -> None:
        while True:
            await wait_for_event(self.wakeup, SCAN_INTERVAL_SECONDS)
            self.wakeup.clear()
            with contextlib.suppress(WeightcastError):  # The next scan retries.
                await self._compare_packs_with_log()
            if self._find_due_entry() is None:
                continue
            with self._reader.keep_links_open(excluded_address=self._address):
                await self._read_peer_states()
                while (entry := self._find_due_entry()) is not None:
                    await self._refill_or_postpone(entry)

    async def _compare_packs_with_log(self) -> None:
        """An upload that ends after its publisher has left has the rows that a peer sent."""
        for update_id, pack in list(self._store.packs.items()):
            if pack.is_compared_with_log or not (version := self._retention.get_version(update_id)):
                continue
            if (digests := (await self._log.read_entry(version)).digests) != pack.summary.digests:
                self._store.mark_corrupt(pack, f"its log entry has {digests}")
            pack.is_compared_with_log = True

    def _find_due_entry(self) -> _MissingEntry | None:
        now_seconds = get_boot_seconds()
        for entry in self._find_missing_entries():
            retry_seconds, _ = self._retries.get(entry.update_id, (0.0, 0.0))
            if retry_seconds <= now_seconds and not self._store.is_writing(entry.update_id):
                return entry
        return None

    async def _read_peer_states(self) -> None:
        replies = await asyncio.gather(
            *(
                peer.connection.call(
                    ReadArchiveState(), ArchiveState, timeout_seconds=PEER_STATE_TIMEOUT_SECONDS
                )
                for peer in self._peers
                if peer.address != self._address and peer.connection is not None
            ),
            return_exceptions=True,
        )
        states = [reply for reply in replies if isinstance(reply, ArchiveState)]
        for state in states:
            self._retention.horizon.raise_to(state.first_protected_version)
        self._first_peer_version = min((state.first_kept_version for state in states), default=1)
        if len(states) == len(self._peers) - 1:
            self._retention.first_kept_version = max(
                self._retention.first_kept_version, self._first_peer_version
            )

    async def _refill_or_postpone(self, entry: _MissingEntry) -> None:
        self._unavailable_update_ids.discard(entry.update_id)
        self._failed_update_ids.discard(entry.update_id)
        try:
            await self._refill(entry)
        except (WeightcastError, OSError) as error:
            logger.warning("cannot refill: version=%d error=%r", entry.version, str(error))
            self._failed_update_ids.add(entry.update_id)
            if isinstance(error, VersionUnavailableError):
                self._unavailable_update_ids.add(entry.update_id)
            is_required = entry.version >= self._retention.horizon.first_protected_version
            if is_required and isinstance(error, InsufficientSpaceError):
                self._store.storage_error = str(error)
        if self._store.is_rebuildable(entry.update_id):
            logger.info("refilled version: version=%d", entry.version)
            self._retries.pop(entry.update_id, None)
            return
        _, delay_seconds = self._retries.get(entry.update_id, (0.0, 0.0))
        delay_seconds = min(
            max(2 * delay_seconds, MIN_RETRY_DELAY_SECONDS), MAX_RETRY_DELAY_SECONDS
        )
        self._retries[entry.update_id] = (get_boot_seconds() + delay_seconds, delay_seconds)

    async def _select_packs(self, chain: list[PackSummary]) -> list[PackSummary]:
        """Return the packs to copy. Deltas from a version that is here replace a full copy.

        Otherwise an origin that needs 32 publishes for one full copy would never catch up.
        """
        packs = chain
        for _ in range(MAX_SKIPPED_FULL_COPY_COUNT + 1):
            for index in reversed(range(len(packs))):
                if self._store.is_rebuildable(packs[index].update_id):
                    return packs[index + 1 :]
            base_update_id = packs[0].manifest.base_update_id
            if base_update_id is None or self._store.has_damaged_chain(base_update_id):
                break
            try:
                older_packs, _ = await self._client.read_chain(
                    base_update_id, PEER_TIMEOUT_SECONDS, [self._address]
                )
            except WeightcastError:
                break
            if len(older_packs) == 1:  # The updates are dense.
                break
            deltas = msgspec.structs.replace(
                packs[0], base_update_id=base_update_id, payload_bytes=older_packs[-1].payload_bytes
            )
            packs = [*older_packs, deltas, *packs[1:]]
        return chain

    async def _refill(self, entry: _MissingEntry) -> None:
        chain, address = await self._client.read_chain(
            entry.update_id, PEER_TIMEOUT_SECONDS, [self._address]
        )
        expected_digests = entry.digests or (await self._log.read_entry(entry.version)).digests
        if (digests := chain[-1].digests) != expected_digests:
            raise ChecksumMismatchError(f"{address} has {digests}, expected {expected_digests}")
        packs = await self._select_packs(chain)
        required_bytes = sum(
            pack.payload_bytes for pack in packs if pack.update_id not in self._store.packs
        )
        if entry.version >= self._retention.horizon.first_protected_version:
            await self._retention.free_space(required_bytes)
        elif self._store.available_bytes < required_bytes + self._retention.get_head_size():
            self._retention.first_kept_version = entry.version + 1  # Kept only for audits.
            raise InsufficientSpaceError(f"{required_bytes=} exceed the archive's free space")
        if (available_bytes := self._store.available_bytes) < required_bytes:
            raise InsufficientSpaceError(
                f"no space in the archive {self._store.directory}: "
                f"{required_bytes=}, {available_bytes=}"
            )
        for pack in packs:
            is_repair = self._store.is_corrupt(pack.update_id)
            if pack.base_update_id and pack.update_id in self._store.packs and not is_repair:
                continue  # At most its base is missing, which an upload is still writing.
            if not self._store.is_rebuildable(pack.update_id):
                reader = self._repair_reader if is_repair else self._reader
                await copy_pack(self._store, reader, pack)
