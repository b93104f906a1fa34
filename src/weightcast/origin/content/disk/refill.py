"""Copies the packs that this origin lacks, or holds corrupt, from its peers or from hosts."""

import asyncio
import contextlib
import functools
import logging
import math
from collections import deque
from collections.abc import Awaitable, Callable, Container, Iterator
from typing import NamedTuple

import msgspec

from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import PackSummary
from weightcast.archive.reader import ArchiveReader
from weightcast.archive.repair import copy_pack
from weightcast.archive.store import ArchiveStore
from weightcast.errors import (
    ChecksumMismatchError,
    InsufficientSpaceError,
    NotReadyError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.chunk_table import UploadDigests
from weightcast.log.entry import get_version
from weightcast.origin.content.disk.peer_progress import PeerProgress
from weightcast.origin.content.disk.retention import ArchiveRetention
from weightcast.origin.log.service import LogService
from weightcast.system.idle import wait_for_poll
from weightcast.system.runtime import get_boot_seconds
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

SCAN_INTERVAL_SECONDS = 1.0
PEER_TIMEOUT_SECONDS = 5.0
MIN_RETRY_DELAY_SECONDS = 0.5
MAX_RETRY_DELAY_SECONDS = 10.0
FULL_DISK_RETRY_SECONDS = 2.0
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
        progress: PeerProgress,
        find_holder_addresses: Callable[[int], Awaitable[list[str]]],
    ) -> None:
        self.wakeup = asyncio.Event()
        self._address = address
        self._peers = peers
        self._progress = progress
        self._find_holder_addresses = find_holder_addresses
        self._client = ArchiveClient(peers)
        self._reader = ArchiveReader(peers, timeout_seconds=PEER_TIMEOUT_SECONDS)
        # It also reads from this origin, whose corrupt pack may hold the only copy of a chunk.
        self._repair_reader = ArchiveReader(peers, timeout_seconds=PEER_TIMEOUT_SECONDS)
        self._log = log
        self._store = store
        self._retention = retention
        self._complete_versions = range(0)  # None of them is missing.
        self._history_retry_seconds = 0.0  # Until this boot time, the disk is too full for history.
        # By update ID, the boot time since which no peer that answered has had the upload.
        # It is infinite from a peer's return until the next attempt.
        self._unavailable_seconds: dict[str, float] = {}
        self._attempted_update_id = ""  # While it is being refilled.
        self._failed_update_ids: set[str] = set()  # Until their next attempt.
        self._retries: dict[str, tuple[float, float]] = {}  # Boot time of the next one, and delay.
        self._recent_heads: deque[tuple[float, int]] = deque()  # Boot time, and version.
        self._head_version = 0
        log.add_head_callback(self._record_head)
        progress.on_peer_return = self._handle_peer_return

    def _record_head(self) -> None:
        now_seconds, previous_version = get_boot_seconds(), self._head_version
        self._head_version = get_version(self._log.head)
        is_next = previous_version and self._head_version == previous_version + 1
        if is_next and self._progress.is_log_current():
            self._recent_heads.append((now_seconds, self._head_version))
            while self._recent_heads[0][0] < now_seconds - REPLICATION_SECONDS:
                self._recent_heads.popleft()

    def handle_corruption(self) -> None:
        self._complete_versions = range(0)
        self.wakeup.set()

    def _handle_peer_return(self) -> None:
        """The peer may hold what no other had."""
        self._unavailable_seconds = dict.fromkeys(self._unavailable_seconds, math.inf)
        self._retries.clear()
        self._complete_versions = range(0)
        self.wakeup.set()

    def count_missing_versions(
        self, arriving_update_ids: Container[str], *, awaits_silent_peers: bool
    ) -> int:
        """Count the versions that this origin lacks although a peer may hold them.

        The newest may still be arriving, because a majority suffices to commit them.
        """
        start_seconds = get_boot_seconds() - REPLICATION_SECONDS
        recent_versions = {
            version for seconds, version in self._recent_heads if seconds > start_seconds
        }
        head_version = get_version(self._log.head)
        contact_seconds = self._progress.get_contact_seconds() if awaits_silent_peers else math.inf
        # A reader waits for a repeated attempt too, but that must not change the origin's health.
        awaited_update_id = "" if awaits_silent_peers else self._attempted_update_id

        def is_known_absent(entry: _MissingEntry) -> bool:
            """A host can pin a version that every origin has dropped."""
            return (
                self._unavailable_seconds.get(entry.update_id, math.inf) < math.inf
                and entry.version < self._retention.horizon.first_protected_version
                and entry.update_id not in self._store.packs
                and self._progress.has_every_peer_replied()
                and entry.update_id not in list_peer_update_ids()
            )

        list_peer_update_ids = functools.cache(self._list_peer_update_ids)
        return len(
            {
                entry.version
                for entry in self._find_missing_entries()
                if (entry.version < head_version or entry.update_id not in arriving_update_ids)
                and (
                    entry.version not in recent_versions
                    or self._store.has_damaged_chain(entry.update_id)
                )
                and (
                    self._unavailable_seconds.get(entry.update_id, math.inf) >= contact_seconds
                    or entry.update_id == awaited_update_id
                )
                and not (awaits_silent_peers and is_known_absent(entry))
            }
        )

    def list_missing_versions(self, last_version: int) -> list[int]:
        """Return those up to `last_version` that are not here, but for older ones that are lost.

        Raise NotReadyError until enough peers have answered: a majority stores a tagged version.
        """
        if not self._progress.is_log_current():
            raise NotReadyError("the origin has not caught up with a majority of the origins")
        self._retention.update_horizon()  # A tag may be newer than the last periodic update.
        contact_seconds = self._progress.get_contact_seconds()
        return [
            version
            for version, update_id, _ in self._find_missing_entries()
            if version == last_version
            or (
                version < last_version
                and self._unavailable_seconds.get(update_id, math.inf) >= contact_seconds
            )
        ]

    def may_copy_upload(self, update_id: str) -> bool:
        """Return whether the log may be behind, or a peer may hold this missing upload."""
        if not (self._log.is_active and self._progress.is_log_current()):
            return True
        unavailable_seconds = self._unavailable_seconds.get(update_id, math.inf)
        return unavailable_seconds >= self._progress.get_contact_seconds() and any(
            entry.update_id == update_id for entry in self._find_missing_entries()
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
        retention, head_version = self._retention, get_version(self._log.head)
        first_stored_version = min(
            [retention.find_first_stored_version(), *self._progress.list_first_stored_versions()]
        )
        first_version = min(
            retention.horizon.first_protected_version,
            max(retention.first_fitting_version, first_stored_version),
        )
        complete, stop_version = self._complete_versions, head_version + 1
        older = range(first_version, min(complete.start, stop_version))
        newer = range(max(complete.stop, first_version), stop_version)
        versions = self._log.list_versions(older) + self._log.list_versions(newer)
        required_versions = retention.list_pinned_versions()
        candidates = [*reversed(versions), *required_versions]
        list_peer_update_ids = functools.cache(self._list_peer_update_ids)
        missing_version = first_version - 1  # The highest.
        for version in dict.fromkeys([*candidates, *retention.horizon.kept_versions]):
            update_id = self._log.get_update_id(version)  # A host may pin a skipped number.
            if not update_id or self._store.is_rebuildable(update_id):
                continue
            # Retention leaves gaps after an old version that it must keep.
            if (
                version >= retention.horizon.first_protected_version
                or version in required_versions
                or update_id in self._store.packs
                or update_id in list_peer_update_ids()
            ):
                if version > missing_version and (version in older or not complete):
                    self._complete_versions = range(version + 1, stop_version)
                missing_version = max(missing_version, version)
                yield _MissingEntry(version, update_id, None)
        if missing_version < first_version:
            self._complete_versions = range(first_version, stop_version)

    def _list_peer_update_ids(self) -> set[str]:
        head_version = get_version(self._log.head)
        return {
            self._log.get_update_id(version)
            for first, last in self._progress.list_stored_ranges()
            for version in range(first, min(last, head_version) + 1)
        }

    async def run(self) -> None:
        while True:
            await wait_for_poll(SCAN_INTERVAL_SECONDS, self.wakeup)
            self.wakeup.clear()
            with contextlib.suppress(WeightcastError):  # The next scan retries.
                await self._compare_packs_with_log()
            if self._find_due_entry() is None:
                continue
            with self._reader.keep_links_open(excluded_address=self._address):
                while (entry := self._find_due_entry()) is not None:
                    self._attempted_update_id = entry.update_id
                    await self._refill_or_postpone(entry)
                    self._attempted_update_id = ""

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
        is_disk_full = now_seconds < self._history_retry_seconds
        for entry in self._find_missing_entries():
            if is_disk_full and not self._retention.horizon.is_protected(entry.version):
                continue
            retry_seconds, _ = self._retries.get(entry.update_id, (0.0, 0.0))
            if retry_seconds <= now_seconds and not self._store.is_writing(entry.update_id):
                return entry
        return None

    async def _refill_or_postpone(self, entry: _MissingEntry) -> None:
        was_unavailable = entry.update_id in self._unavailable_seconds
        self._failed_update_ids.discard(entry.update_id)
        try:
            await self._refill(entry)
        except VersionUnavailableError as error:
            if not was_unavailable:
                logger.warning("cannot refill: version=%d error=%r", entry.version, str(error))
            self._failed_update_ids.add(entry.update_id)
            self._unavailable_seconds[entry.update_id] = min(
                self._unavailable_seconds.get(entry.update_id, math.inf), get_boot_seconds()
            )
        except Exception as error:
            logger.warning("cannot refill: version=%d error=%r", entry.version, repr(error))
            self._failed_update_ids.add(entry.update_id)
            self._unavailable_seconds.pop(entry.update_id, None)
            is_required = self._retention.horizon.is_protected(entry.version)
            if is_required and isinstance(error, InsufficientSpaceError):
                self._store.storage_error, self._store.is_space_error = str(error), True
        if self._store.is_rebuildable(entry.update_id):
            logger.info("refilled version: version=%d", entry.version)
            self._retries.pop(entry.update_id, None)
            self._unavailable_seconds.pop(entry.update_id, None)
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
                if self._store.is_rebuildable(update_id := packs[index].update_id):
                    manifests = [pack.manifest for pack in packs[index + 1 :]]
                    is_too_long = not self._store.can_extend_chain(update_id, manifests)
                    return chain if is_too_long and packs is not chain else packs[index + 1 :]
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

    async def _free_space(self, version: int, packs: list[PackSummary]) -> None:
        """A repair needs none, because it may exceed the limit."""
        store, retention = self._store, self._retention
        required_bytes = sum(p.payload_bytes for p in packs if p.update_id not in store.packs)
        if not required_bytes:
            return
        if retention.horizon.is_protected(version):
            await retention.free_space(required_bytes)
            has_space = store.available_bytes >= required_bytes
        else:
            kept_ids = [packs[0].base_update_id or "", *(pack.update_id for pack in packs)]
            if not (
                has_space := await retention.free_history_space(version, required_bytes, kept_ids)
            ):
                self._history_retry_seconds = get_boot_seconds() + FULL_DISK_RETRY_SECONDS
        if not has_space:
            raise InsufficientSpaceError(
                f"no space in the archive {store.directory}: "
                f"{required_bytes=}, available_bytes={store.available_bytes}"
            )

    async def _refill(self, entry: _MissingEntry) -> None:
        try:
            await self._copy_from_peers(entry)
        except VersionUnavailableError:
            if not await self._copy_from_hosts(entry.update_id):
                raise

    async def _copy_from_hosts(self, update_id: str) -> bool:
        """Copy in full the oldest version since the damage that a host holds; deltas do the rest.

        Return whether there was one.
        """
        store, packs = self._store, []
        while (stored := store.packs.get(update_id)) is not None:
            packs.append(stored.summary)
            update_id = "" if stored.is_corrupt else stored.summary.base_update_id or ""
        for pack in reversed(packs):
            addresses = await self._find_holder_addresses(
                self._retention.get_version(pack.update_id) or 0
            )
            # Without a table digest, nothing verifies a host's compressed payload.
            if not addresses or not pack.table_digest or store.is_rebuildable(pack.update_id):
                continue
            await self._retention.free_space(pack.manifest.total_size)
            if store.nominal_available_bytes < 0:  # One copy may exceed the limit, but no more.
                return False
            reader = ArchiveReader(
                self._peers, timeout_seconds=PEER_TIMEOUT_SECONDS, host_addresses=addresses
            )
            try:
                await copy_pack(store, reader, msgspec.structs.replace(pack, base_update_id=None))
                return True
            except WeightcastError as error:
                logger.warning(
                    "cannot copy from hosts: addresses=%s error=%r", addresses, str(error)
                )
        return False

    async def _copy_from_peers(self, entry: _MissingEntry) -> None:
        chain, address = await self._client.read_chain(
            entry.update_id, PEER_TIMEOUT_SECONDS, [self._address]
        )
        expected_digests = entry.digests or (await self._log.read_entry(entry.version)).digests
        if (digests := chain[-1].digests) != expected_digests:
            raise ChecksumMismatchError(f"{address} has {digests}, expected {expected_digests}")
        packs = await self._select_packs(chain)
        await self._free_space(entry.version, packs)
        for pack in packs:
            is_repair = self._store.is_corrupt(pack.update_id)
            if pack.base_update_id and pack.update_id in self._store.packs and not is_repair:
                continue  # At most its base is missing, which an upload is still writing.
            if not self._store.is_rebuildable(pack.update_id):
                reader = self._repair_reader if is_repair else self._reader
                await copy_pack(self._store, reader, pack)
