"""Which objects leave the archive's storage. Every origin decides alone, from its own log.

One whose log is behind only keeps more: no rule depends on an upload's age, or on knowing every
entry. It learns of a rollback from its hold in the storage, and of the pins from a majority.
"""

import contextlib
import logging
import math
import secrets
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from weightcast.archive.messages import ArchiveState
from weightcast.archive.objects import holds, packs
from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.archive.objects.packs import PackName
from weightcast.archive.retention import PinHorizon, find_required_packs, select_packs_to_drop
from weightcast.config import GIB, MAX_VERSION_LAG
from weightcast.errors import InsufficientSpaceError, StorageUnavailableError, WeightcastError
from weightcast.log.entry import get_version
from weightcast.origin.log.service import LogService

logger = logging.getLogger(__name__)

MIN_DEFAULT_LIMIT_BYTES = 256 * GIB
DEFAULT_LIMIT_COPY_COUNT = 16
NONCE_BYTES = 8
FULL_COPY_VERSION_COUNT = 2  # A publisher ends its full copy of v before it commits v + 2.


class Removals(NamedTuple):
    packs: list[PackName]  # With their indexes or tombstones.
    unfinished_packs: list[PackName]  # Only if their writers do not complete them first.


class ObjectRetention:
    def __init__(
        self,
        log: LogService,
        catalog: ObjectCatalog,
        horizon: PinHorizon,
        limit_bytes: int | None,
        removal_token: str,
        read_pinned_versions: Callable[[], Awaitable[set[int]]],
        read_majority_limit: Callable[[int], Awaitable[float]],
    ) -> None:
        """`removal_token` is that of the origin's earlier processes, and of no other origin."""
        self.latest_order = (0, 0)  # Of the uploads that have begun.
        self._log = log
        self._catalog = catalog
        self._has_default_limit = limit_bytes is None
        self._limit_bytes = limit_bytes or 0  # The default is unknown until the first plan.
        self._peak_bytes: int | None = None  # Of a directory, with the space for the next upload.
        self._read_majority_limit = read_majority_limit
        self._horizon = horizon  # The caller advances it.
        self._versions: dict[str, int] = {}  # Of the committed uploads that have objects.
        self._original_versions: dict[str, int] = {}  # Of the readable ones, before any rollback.
        self._unread_version_bound = 1  # Earlier versions may go although their index is unread.
        self._held_versions: dict[str, int] = {}  # By update ID, as of the last removal.
        self._removal_token = removal_token
        self._read_pinned_versions = read_pinned_versions
        self._has_removal_markers = True  # Maybe of a process that was killed.
        self._marker_nonce = secrets.token_hex(NONCE_BYTES)
        self._has_unknown_removal = False  # An earlier process may have sent one without a marker.
        # The packs for which a deletion may be in transit, and may take effect at any time. Their
        # markers stay until they are gone. None until the earlier processes' markers are listed.
        self._unconfirmed_names: set[PackName] | None = None
        self._indexed_names: set[PackName] = set()  # As of the last plan. An index goes last.

    def get_state(self) -> ArchiveState:
        return ArchiveState(
            used_bytes=self._count_used_bytes(),
            limit_bytes=self._limit_bytes,
            pack_count=len(self._catalog.packs),
            first_kept_version=min(self._original_versions.values(), default=1),
            first_protected_version=self._horizon.first_protected_version,
            missing_version_count=0,
        )

    async def plan_removals(self) -> Removals:
        """Bring the catalog up to date with the storage, and return what may leave both."""
        catalog, bucket = self._catalog, self._catalog.bucket
        listed_version = get_version(self._log.head)

        def is_committed(update_id: str) -> bool:
            return 0 < (self._log.find_version(update_id) or 0) <= listed_version

        indexed_names, tombstones = await catalog.list_indexes()
        self._indexed_names = set(indexed_names)
        await catalog.load_packs(reversed(indexed_names))
        unfinished_names = await catalog.call_storage(
            packs.list_unindexed_packs, bucket, indexed_names
        )
        if await catalog.restore_indexes([*indexed_names, *unfinished_names], is_committed):
            return Removals([], [])  # The listings are outdated.
        limit_bytes = await self._read_limit()
        # No suspension follows, so that every decision uses one state of the log.
        self._index_versions(
            {*catalog.stored_packs, *indexed_names, *tombstones, *unfinished_names}
        )
        head_order = self._get_head_order()
        dropped_ids = set(self._select_old_versions(head_order, limit_bytes))
        self._update_unread_version_bound(dropped_ids)
        obsolete_names = [
            name
            for name in reversed(indexed_names)  # Dependents first.
            if name.order < head_order and (name.update_id in dropped_ids or self._is_unused(name))
        ]
        obsolete_names += (
            name
            for name in tombstones
            if name.order < head_order and self._is_abandoned(name, head_order)
        )
        return Removals(
            obsolete_names,
            [name for name in unfinished_names if self._is_abandoned(name, head_order)],
        )

    async def apply_removals(self, removals: Removals) -> None:
        catalog = self._catalog
        if (unconfirmed_names := self._unconfirmed_names) is None:
            unconfirmed_names = self._unconfirmed_names = await self._read_inherited_removals()
        if gone_names := unconfirmed_names - self._indexed_names:
            unconfirmed_names -= gone_names
            self._has_removal_markers = True
        for name in removals.unfinished_packs:
            await catalog.call_storage(packs.remove_unfinished_pack, catalog.bucket, name)
        for name in await self._select_unpinned_packs(removals.packs):
            if not await self._remove_unless_held(name, unconfirmed_names):
                break  # The remaining packs may be its bases.
        if self._has_removal_markers:
            await self._end_removals(unconfirmed_names)

    async def _read_inherited_removals(self) -> set[PackName]:
        """Return the packs that this origin's earlier processes have marked, and not removed."""
        call, bucket, token = self._catalog.call_storage, self._catalog.bucket, self._removal_token
        self._has_unknown_removal = bool(await call(holds.list_active_removers, bucket, token))
        marked_ids = await call(holds.list_removals, bucket, token)
        return {name for name in self._indexed_names if name.update_id in marked_ids}

    async def _remove_unless_held(self, name: PackName, unconfirmed_names: set[PackName]) -> bool:
        """Return False after a new hold or pin, which the next plan takes into account.

        One upload is marked at a time, because no other cluster may withdraw what a stop leaves.
        """
        catalog, token, update_ids = self._catalog, self._removal_token, [name.update_id]
        self._has_removal_markers = True
        versions = await catalog.call_storage(
            holds.begin_removals, catalog.bucket, update_ids, token, self._marker_nonce
        )
        has_new_hold, self._held_versions = versions != self._held_versions, versions
        if has_new_hold or not await self._select_unpinned_packs([name]):
            return False
        version = self._versions.get(name.update_id)
        logger.info("dropping pack: version=%s update_id=%s", version, name.update_id)
        catalog.forget_pack(name)
        unconfirmed_names.add(name)
        await catalog.call_storage(packs.remove_pack, catalog.bucket, name)
        unconfirmed_names.remove(name)
        await self._withdraw_markers({name.update_id}, unconfirmed_names)
        return True

    async def _withdraw_markers(self, marked_ids: set[str], kept_names: set[PackName]) -> None:
        catalog, token = self._catalog, self._removal_token
        if update_ids := marked_ids - {name.update_id for name in kept_names}:
            self._marker_nonce = secrets.token_hex(NONCE_BYTES)
            await catalog.call_storage(holds.end_removals, catalog.bucket, update_ids, token)

    async def _end_removals(self, unconfirmed_names: set[PackName]) -> None:
        call, bucket, token = self._catalog.call_storage, self._catalog.bucket, self._removal_token
        marked_ids = await call(holds.list_removals, bucket, token)
        await self._withdraw_markers(marked_ids, unconfirmed_names)
        active_removers = await call(holds.list_active_removers, bucket, token)
        # The next scan repeats it.
        with contextlib.suppress(InsufficientSpaceError, StorageUnavailableError):
            if active_removers and (self._has_unknown_removal or unconfirmed_names):
                version = get_version(self._log.head) - MAX_VERSION_LAG
                await call(holds.write_rollback_bound, bucket, version)
            self._has_unknown_removal = False
            await call(holds.write_idle_remover, bucket, token)
            self._has_removal_markers = False

    async def _select_unpinned_packs(self, names: list[PackName]) -> list[PackName]:
        """The plan's pins may be outdated: this origin may be cut off, or have been paused."""
        try:
            versions = await self._read_pinned_versions() if names else set()
        except WeightcastError as error:
            logger.warning("postponing removals: error=%r", str(error))
            return []
        head_version = get_version(self._log.head)
        pinned_ids = [self._log.get_update_id(v) for v in versions if 1 <= v <= head_version]
        required_ids = find_required_packs(self._get_bases(), pinned_ids)
        return [name for name in names if name.update_id not in required_ids]

    def _get_bases(self) -> dict[str, str | None]:
        return {key: pack.summary.base_update_id for key, pack in self._catalog.packs.items()}

    def _count_used_bytes(self) -> int:
        return sum(pack.size for pack in self._catalog.stored_packs.values())

    def _get_head_order(self) -> tuple[int, int]:
        """An upload of a lower order is in this origin's log, or is never committed."""
        if (head := self._log.head) is None:
            return 0, 0
        orders = (  # If the head is a rollback, its own upload is not the latest.
            name.order
            for update_id, name in self._catalog.names.items()
            if update_id == head.update_id or 0 < self._versions.get(update_id, 0) <= head.version
        )
        return max([(head.publisher_epoch, 0), *orders])

    def _index_versions(self, names: set[PackName]) -> None:
        versions = {
            name.update_id: self._versions.get(name.update_id)
            or self._log.find_version(name.update_id)
            for name in names
        }
        self._versions = {
            key: max(version, self._held_versions.get(key, 0))
            for key, version in versions.items()
            if version
        }
        self._original_versions = {
            key: self._original_versions.get(key) or self._find_original_version(key)
            for key in self._versions.keys() & self._catalog.packs
        }

    def _find_original_version(self, update_id: str) -> int:
        version = self._log.find_version(update_id)
        assert version is not None, f"{update_id=} is not committed"
        return self._log.get_original_version(version)

    def _update_unread_version_bound(self, dropped_ids: set[str]) -> None:
        """An index may become readable again, and may name any other unread one as its base.

        So these go only together with a later version, and if nothing that stays needs any of them.
        """
        bases = {key: base for key, base in self._get_bases().items() if key not in dropped_ids}
        unread_ids = self._versions.keys() - self._catalog.packs
        is_any_needed = not unread_ids.isdisjoint(bases.values()) or any(
            self._horizon.is_protected(self._versions[key]) for key in unread_ids
        )
        dropped_versions = [] if is_any_needed else [self._versions.get(k, 1) for k in dropped_ids]
        self._unread_version_bound = max([1, *dropped_versions])

    def _is_unused(self, name: PackName) -> bool:
        if version := self._versions.get(name.update_id):
            return (
                name.update_id not in self._catalog.packs and version < self._unread_version_bound
            )
        return all(
            pack.summary.base_update_id != name.update_id for pack in self._catalog.packs.values()
        )

    def _is_abandoned(self, name: PackName, head_order: tuple[int, int]) -> bool:
        version = self._versions.get(name.update_id)
        # Without another chain, it may be a complete copy whose index the storage has lost.
        if name.is_full_copy and version and self._catalog.get_chain(name.update_id) is not None:
            # Its segments may be what keeps the later uploads from fitting.
            last_order = name.publisher_epoch, name.upload_index + FULL_COPY_VERSION_COUNT
            is_old = version + FULL_COPY_VERSION_COUNT <= get_version(self._log.head)
            return is_old or last_order <= self.latest_order
        return name.order < max(head_order, self.latest_order) and self._is_unused(name)

    def _update_default_limit(
        self, version_size: int, used_bytes: int, disk_usage: tuple[int, int, int] | None
    ) -> None:
        """What other programs write to a directory's file system only stops the growth."""
        limit_bytes = max(MIN_DEFAULT_LIMIT_BYTES, DEFAULT_LIMIT_COPY_COUNT * version_size)
        if disk_usage is not None:
            total_bytes, _, free_bytes = disk_usage
            peak_bytes = used_bytes + version_size  # Even if other programs have taken the space.
            if self._peak_bytes is None:  # Protected versions must not raise the limit.
                peak_bytes = min(peak_bytes, total_bytes // 2)
            else:
                peak_bytes = max(self._peak_bytes, min(peak_bytes, self._limit_bytes))
            self._peak_bytes = peak_bytes
            limit_bytes = min(limit_bytes, max(peak_bytes, (used_bytes + free_bytes) // 2, 1))
        self._limit_bytes = limit_bytes

    def _get_version_size(self) -> int:
        manifests = (pack.summary.manifest for pack in self._catalog.packs.values())
        return max((manifest.total_size for manifest in manifests), default=0)

    async def _read_limit(self) -> float:
        """Return the limit for this plan, which is infinite if no old version may go."""
        disk_usage = await self._catalog.call_storage(self._catalog.bucket.measure_disk)
        used_bytes, version_size = self._count_used_bytes(), self._get_version_size()
        if self._has_default_limit:
            self._update_default_limit(version_size, used_bytes, disk_usage)
        if (
            used_bytes + version_size <= self._limit_bytes
            or not self._horizon.has_all_pins.is_set()
        ):
            return math.inf
        return await self._read_majority_limit(self._limit_bytes)

    def _select_old_versions(self, head_order: tuple[int, int], limit_bytes: float) -> list[str]:
        """Return the uploads to drop so that one more full version fits within `limit_bytes`."""
        catalog = self._catalog
        excess_bytes = self._count_used_bytes() + self._get_version_size() - limit_bytes
        if excess_bytes <= 0:
            return []
        sizes = dict.fromkeys(catalog.packs, 0)
        for name, pack in catalog.stored_packs.items():
            sizes[name.update_id] += pack.size
        bases = self._get_bases()
        first_version = self._horizon.first_protected_version
        committed_ids = {key for key, version in self._versions.items() if version >= first_version}
        if find_required_packs(bases, committed_ids) - bases.keys():
            return []  # An index that cannot be read may name any pack as its base.
        head_version = get_version(self._log.head)
        pinned_versions = [v for v in self._horizon.pinned_versions if v <= head_version]
        pinned_versions += self._horizon.kept_versions
        return select_packs_to_drop(
            bases=bases,
            sizes=sizes,
            candidates=sorted(catalog.packs, key=lambda key: self._versions.get(key, 0)),
            protected_update_ids=committed_ids.union(
                (key for key, name in catalog.names.items() if name.order >= head_order),
                map(self._log.get_update_id, pinned_versions),
            ),
            excess_bytes=int(excess_bytes),
        )
