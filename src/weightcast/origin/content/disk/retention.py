"""Relates the archive's packs to the log's entries, and keeps the archive within its limit."""

import logging
from collections.abc import Callable, Collection, Iterable

from weightcast.archive.retention import find_required_packs, select_packs_to_drop
from weightcast.archive.retention_marks import Inventory, RetentionMarks
from weightcast.archive.store import ArchiveStore
from weightcast.log.entry import LogEntry, get_version
from weightcast.origin.content.pins.horizon_tracker import HorizonTracker
from weightcast.origin.log.service import LogService
from weightcast.system.runtime import get_boot_seconds, wait_for_event

logger = logging.getLogger(__name__)

PROPOSAL_LIFETIME_SECONDS = 5.0  # A proposer repeats a refused entry several times a second.
PIN_WAIT_TIMEOUT_SECONDS = 35.0  # An origin copies the sessions within a second.


class ArchiveRetention:
    def __init__(
        self,
        log: LogService,
        store: ArchiveStore,
        tracker: HorizonTracker,
        get_upload_ids: Callable[[], Collection[str]],
    ) -> None:
        self.horizon, self.update_horizon = tracker.horizon, tracker.update_horizon
        self.first_fitting_version = 1  # Earlier versions do not fit within the limit.
        self.publisher_head_version = 0  # When the latest upload began.
        self._fitting_limit_bytes = 0  # The limit at which `first_fitting_version` was set.
        self._log = log
        self._store = store
        self._tracker = tracker
        self._get_upload_ids = get_upload_ids
        self._versions: dict[str, int] = {}  # By update ID. It caches those of stored packs.
        self._indexed_version = 0
        self._has_restored_peak = False
        # Entries above the head that a proposer has offered, and the boot time of the last offer.
        # The log's own list of accepted entries lacks those that were refused.
        self._proposed: dict[str, tuple[LogEntry, float]] = {}
        self._initial_update_ids = set(store.packs)
        store.free_space, store.drop_history = self.free_space, self._drop_history
        store.count_history_bytes = lambda: self._count_droppable_bytes(includes_unnamed=False)

    def get_version(self, update_id: str) -> int | None:
        """Return the committed version whose entry names `update_id`."""
        self._index_entries()
        if update_id in self._versions or not self._indexed_version:
            return self._versions.get(update_id)
        version = self._log.find_version(update_id)
        if version is not None and update_id in self._store.packs:
            self._versions[update_id] = version
        return version

    def get_pending_entries(self) -> list[LogEntry]:
        """Return the entries above the head that may yet be chosen."""
        self._index_entries()
        return [*self._log.get_undecided_entries(), *(item[0] for item in self._proposed.values())]

    def is_named(self, update_id: str) -> bool:
        return self.get_version(update_id) is not None or any(
            entry.update_id == update_id for entry in self.get_pending_entries()
        )

    def find_first_stored_version(self) -> int:
        """Return the oldest version with a pack here, or the one after the head if none has."""
        return min(self._find_stored_versions(), default=get_version(self._log.head) + 1)

    def find_first_readable_version(self) -> int:
        """Unlike in `find_first_stored_version`, a rollback's pack counts for its original too."""
        versions = map(self._log.get_original_version, self._find_stored_versions())
        return min(versions, default=get_version(self._log.head) + 1)

    def _find_stored_versions(self) -> Iterable[int]:
        for update_id in self._store.packs.keys() - self._versions.keys():
            self.get_version(update_id)
        return self._versions.values()

    def list_stored_ranges(self) -> list[tuple[int, int]]:
        versions = set(self._find_stored_versions())
        first_versions = sorted(version for version in versions if version - 1 not in versions)
        last_versions = sorted(version for version in versions if version + 1 not in versions)
        return list(zip(first_versions, last_versions, strict=True))

    def add_proposal(self, entry: LogEntry) -> None:
        """Keep the bytes of `entry` while it is being proposed. Once accepted, the log names it."""
        if entry.version > self._indexed_version:
            self._proposed[entry.update_id] = entry, get_boot_seconds()

    async def free_space(self, required_bytes: int) -> bool:
        """Drop unnamed packs, then the oldest versions, until `required_bytes` fit or none may.

        No version is dropped for space that other programs have taken from the archive.
        Return False if `required_bytes` exceed the head's size, and would not fit without any
        unprotected version. Then versions are dropped only for the head's size, as always.
        """
        store = self._store
        # After this write, periodic work frees space for a full copy and for the next upload.
        # Other programs may have taken it by then.
        pack_bytes = required_bytes + required_bytes // 16  # With its tables and headers.
        store.space.record_reservation(pack_bytes + 2 * max(required_bytes, self.get_head_size()))
        await self._wait_for_pins(required_bytes)
        may_drop_history = await self._may_drop_history(required_bytes)
        target_bytes = required_bytes if may_drop_history else self.get_head_size()
        await store.space.free_other_stores(store, target_bytes, store.used_bytes)
        if get_version(self._log.head) < self.publisher_head_version:
            await self.drop_old_versions(target_bytes)  # An unknown entry may name any pack.
        elif self._store.available_bytes < required_bytes:
            await self._store.measure_capacity()
            unnamed_ids = [key for key in store.packs if not self.get_version(key)]
            excess_bytes = required_bytes - store.available_bytes
            await self._drop_packs(self._select_packs(unnamed_ids, excess_bytes))
            await self._drop_oldest_packs(self._store.packs, target_bytes)
        await store.space.free_other_stores(store, target_bytes)
        return may_drop_history

    async def _may_drop_history(self, required_bytes: int) -> bool:
        store = self._store
        if required_bytes <= max(self.get_head_size(), store.nominal_available_bytes):
            return True
        await store.measure_capacity()
        is_log_current = get_version(self._log.head) >= self.publisher_head_version
        return required_bytes <= (
            store.nominal_available_bytes
            + self._count_droppable_bytes(includes_unnamed=is_log_current)
            + store.space.count_history_bytes(store)
        )

    def _count_droppable_bytes(self, *, includes_unnamed: bool) -> int:
        packs = self._store.packs
        candidates = [key for key in packs if includes_unnamed or self.get_version(key)]
        update_ids = self._select_packs(candidates, self._store.used_bytes)
        return sum(packs[update_id].size for update_id in update_ids)

    async def drop_old_versions(self, required_bytes: int) -> None:
        """Like `free_space`, but keep the unnamed packs, whose publishers may yet commit them.

        It drops nothing of a model that uses less space.
        """
        store = self._store
        await store.space.free_other_stores(store, required_bytes, store.used_bytes)
        await self._drop_history(required_bytes)

    async def _drop_history(self, required_bytes: int) -> None:
        if self._store.nominal_available_bytes < required_bytes:
            await self._store.measure_capacity()
            await self._drop_oldest_packs(
                filter(self.get_version, self._store.packs), required_bytes
            )

    async def free_history_space(
        self, version: int, required_bytes: int, kept_update_ids: Collection[str]
    ) -> bool:
        """Return whether an unprotected `version` fits, if need be in the place of older ones."""
        store = self._store
        required_bytes += self.get_head_size()
        await self._wait_for_pins(required_bytes)
        await store.measure_capacity()
        if store.available_bytes >= required_bytes:
            return True
        older_ids = [
            update_id
            for update_id in store.packs
            if 0 < (self.get_version(update_id) or 0) < version and update_id not in kept_update_ids
        ]
        droppable_ids = self._select_packs(older_ids, store.used_bytes)
        remaining_bytes = required_bytes - sum(store.packs[item].size for item in droppable_ids)
        if store.available_bytes >= remaining_bytes:
            await self._drop_oldest_packs(droppable_ids, required_bytes)
            return store.available_bytes >= required_bytes
        if store.nominal_available_bytes < remaining_bytes:
            self._exclude_versions(version)
        return False

    async def remove_unnamed_pack(self, update_id: str) -> None:
        if update_id in self._store.packs and not self.is_named(update_id):
            await self._drop_packs(self._select_packs([update_id], self._store.used_bytes))

    async def run_periodic_work(self) -> None:
        """Expire unnamed packs, leave space for one more full version, and save the marks."""
        settings, store = self._log.live_settings, self._store
        if settings is None or not self._log.is_active:
            return
        if not self._has_restored_peak:
            self._restore_peak(await self._tracker.load_marks(settings.cluster_id))
        self._tracker.update_horizon()
        expiry_seconds = get_boot_seconds() - settings.max_pin_seconds
        expired = [
            update_id
            for update_id, pack in store.packs.items()
            if pack.stored_boot_seconds < expiry_seconds and self.get_version(update_id) is None
        ]
        if expired:
            await self._drop_packs(self._select_packs(expired, store.used_bytes))
        await store.measure_capacity()
        if store.nominal_limit_bytes > self._fitting_limit_bytes + self.get_head_size():
            self.first_fitting_version = 1
        await self.reserve_upload_space()
        inventory = Inventory(self._log.saved_version, self.list_stored_ranges())
        await self._tracker.save_marks(settings.cluster_id, store.peak_bytes, inventory)

    def _restore_peak(self, marks: RetentionMarks | None) -> None:
        """Without a saved reservation, the archive keeps its space for one upload."""
        store, self._has_restored_peak = self._store, True
        if marks:
            store.restore_peak(marks.peak_bytes)
        if not (marks and marks.reserved_peak_bytes) and store.space.first_store is store:
            store.restore_peak(store.space.used_bytes + self.get_head_size())

    async def reserve_upload_space(self) -> None:
        """An unnamed pack becomes the next version, or yields to the next upload."""
        packs = self._store.packs
        unnamed_ids = [key for key in packs.keys() - self._versions if not self.get_version(key)]
        required_bytes = self.get_head_size() - sum(packs[i].size for i in unnamed_ids)
        self._store.space.record_reservation(required_bytes)
        await self.drop_old_versions(required_bytes)

    def get_head_size(self) -> int:
        pack = self._store.packs.get(self._log.head.update_id) if self._log.head else None
        return pack.summary.manifest.total_size if pack else 0

    async def _wait_for_pins(self, required_bytes: int) -> None:
        """Delay a write that would otherwise be refused because the origin has just started."""
        if self._list_initial_packs() and self._store.available_bytes < required_bytes:
            await wait_for_event(self.horizon.has_all_pins, PIN_WAIT_TIMEOUT_SECONDS)

    def _list_initial_packs(self) -> Collection[str]:
        """Return the packs that stay because a pin may still be unknown."""
        return () if self.horizon.has_all_pins.is_set() else self._initial_update_ids

    def _index_entries(self) -> None:
        head_version, now_seconds = get_version(self._log.head), get_boot_seconds()
        if head_version > self._indexed_version:
            versions = range(self._indexed_version + 1, head_version + 1)
            for version in self._log.list_versions(versions):
                if (update_id := self._log.get_update_id(version)) in self._store.packs:
                    self._versions[update_id] = version
            self._indexed_version = head_version
            self.horizon.observe_head(head_version, now_seconds)
        if self._proposed:
            self._proposed = {
                update_id: (entry, seconds)
                for update_id, (entry, seconds) in self._proposed.items()
                if entry.version > head_version
                and now_seconds - seconds < PROPOSAL_LIFETIME_SECONDS
            }

    def _exclude_versions(self, last_version: int) -> None:
        self.first_fitting_version = max(self.first_fitting_version, last_version + 1)
        self._fitting_limit_bytes = self._store.nominal_limit_bytes

    async def _drop_oldest_packs(self, candidates: Iterable[str], required_bytes: int) -> None:
        if self._store.space.is_disk_exhausted(required_bytes):
            return
        excess_bytes = required_bytes - self._store.nominal_available_bytes
        dropped = self._select_packs(list(candidates), excess_bytes)
        if last_version := max((self.get_version(item) or 0 for item in dropped), default=0):
            self._exclude_versions(last_version)
        await self._drop_packs(dropped)

    def _select_packs(self, candidates: Iterable[str], excess_bytes: int) -> list[str]:
        """Return the oldest `candidates` that may be dropped, to free `excess_bytes`."""
        if not self._log.is_active:
            return []  # Until recovery ends, any pack may belong to an entry that is unknown here.
        self._tracker.update_horizon()
        packs = self._store.packs
        return select_packs_to_drop(
            bases={update_id: pack.summary.base_update_id for update_id, pack in packs.items()},
            sizes={update_id: pack.size for update_id, pack in packs.items()},
            candidates=sorted(candidates, key=lambda item: self.get_version(item) or 0),
            protected_update_ids=self._find_protected_packs(),
            excess_bytes=excess_bytes,
        )

    def find_packs_required_after_compaction(self, update_id: str) -> set[str]:
        """Return the packs that must stay even if a full copy replaces that of `update_id`."""
        bases = {key: pack.summary.base_update_id for key, pack in self._store.packs.items()}
        return find_required_packs(bases | {update_id: None}, self._find_protected_packs())

    def _find_protected_packs(self) -> set[str]:
        return {
            *self._list_initial_packs(),
            *(entry.update_id for entry in self.get_pending_entries()),
            *self._store.get_writing_update_ids(),
            *self._get_upload_ids(),
            *(self._log.get_update_id(version) for version in self.list_pinned_versions()),
            *map(self._log.get_update_id, self.horizon.kept_versions),
            *(
                update_id
                for update_id in self._store.packs
                if (self.get_version(update_id) or 0) >= self.horizon.first_protected_version
            ),
        }

    def list_pinned_versions(self) -> list[int]:
        head_version = get_version(self._log.head)
        return [version for version in self.horizon.pinned_versions if version <= head_version]

    async def _drop_packs(self, update_ids: list[str]) -> None:
        for update_id in update_ids:
            version = self._versions.pop(update_id, None)
            logger.info("dropping pack: version=%s update_id=%s", version, update_id)
        await self._store.remove_packs(update_ids)
