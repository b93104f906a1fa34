"""A host's bounded set of slots. Each is spare, being filled, or holds a committed version."""

import asyncio
import contextlib
import logging
import shutil
import stat
from collections.abc import Callable
from concurrent import futures
from functools import partial
from pathlib import Path

import msgspec

from weightcast.agent.shared_resources import SharedResources
from weightcast.agent.slot import Slot
from weightcast.errors import ChecksumMismatchError, InsufficientSpaceError, WeightcastError
from weightcast.format.manifest import Manifest
from weightcast.format.partition import Partition
from weightcast.format.version_data import VersionData, hash_all_chunks
from weightcast.log.entry import LogEntry
from weightcast.system.mapped_file import ALLOCATION_STEP_BYTES
from weightcast.system.parallel import get_thread_count
from weightcast.system.threads import ThreadPool
from weightcast.versions.layout import SLOTS_DIRECTORY, VERSIONS_DIRECTORY, read_whole_manifest

logger = logging.getLogger(__name__)

MIN_SLOT_COUNT = 2  # One serves while the next is downloaded.
STEADY_SLOT_COUNT = 3  # The current version, its predecessor, and the next download.
SPACE_MARGIN_BYTES = 1 << 20  # For a slot's records.


class SlotPool:
    """Spare slots keep their mappings, because refilling one is ten times faster than a new one.

    A download allocates the pages that it reaches first. Background threads allocate the others.
    `count_cache_bytes(version_size)` is the memory that the model needs beside its slots.
    """

    def __init__(
        self,
        directory: Path,
        max_slot_count: int,
        shared: SharedResources,
        partition: Partition,
        model: str,
        count_cache_bytes: Callable[[int], int],
    ) -> None:
        self._partition = partition
        self._shared = shared
        self._pacer = shared.pacer
        self._model = model
        self._count_cache_bytes = count_cache_bytes
        self._directory = directory
        self._max_slot_count = max_slot_count
        self._slots: set[Slot] = set()
        self._spare_slots: list[Slot] = []
        self._selection_lock = asyncio.Lock()
        self._file_creator = ThreadPool(1, "slot-files")
        self._allocations: list[futures.Future[None]] = []
        self._creating_bytes = 0  # Of the slot whose files are being created.
        self._is_closed = False
        self.is_out_of_space = False  # The last allocation failed.
        self.exceeds_memory_limit = False  # The last reservation failed.
        shared.pending_byte_counters[model] = lambda: (
            self._creating_bytes + self._count_unallocated_bytes()
        )

    @property
    def has_spare_slot(self) -> bool:
        return bool(self._spare_slots)

    @property
    def needs_allocation(self) -> bool:
        """There are spare slots, but all are still being allocated."""
        return self.has_spare_slot and all(slot.pending_step_count for slot in self._spare_slots)

    @property
    def can_add_slot(self) -> bool:
        return len(self._slots) < self._max_slot_count

    def count_reserved_bytes(self, version_size: int) -> int:
        """Return the memory that the usual slots have yet to allocate."""
        missing_count = max(0, min(self._max_slot_count, STEADY_SLOT_COUNT) - len(self._slots))
        return missing_count * version_size + self._count_unallocated_bytes()

    @property
    def reserved_bytes(self) -> int:
        return self._shared.reserved_bytes.get(self._model, 0)

    def reserve_stored_versions(self) -> None:
        for path in self._directory.glob(f"{VERSIONS_DIRECTORY}/*"):
            with contextlib.suppress(WeightcastError, OSError, msgspec.DecodeError, UnicodeError):
                self._reserve_memory(self._count_bytes(read_whole_manifest(path)), may_shrink=False)

    @property
    def allocated_bytes(self) -> int:
        return sum(slot.size for slot in self._slots)

    def create_directories(self) -> None:
        # The set-group-ID bit is how an operator, or Kubernetes' fsGroup, shares a directory.
        is_shared = self._directory.stat().st_mode & stat.S_ISGID
        for name in (SLOTS_DIRECTORY, VERSIONS_DIRECTORY):
            (self._directory / name).mkdir(exist_ok=True)
            (self._directory / name).chmod(0o2750 if is_shared else 0o700)

    def recover_versions(self) -> list[tuple[Slot, LogEntry, VersionData]]:
        """Verify what an earlier agent committed, newest first, and delete the rest. Blocks."""
        shutil.rmtree(self._directory / SLOTS_DIRECTORY, ignore_errors=True)
        self.create_directories()
        paths = (self._directory / VERSIONS_DIRECTORY).iterdir()
        version_paths = [path for path in paths if path.name.isdecimal() and path.is_dir()]
        versions = []
        for path in sorted(version_paths, key=lambda path: int(path.name), reverse=True):
            slot = self._create_slot()
            try:
                entry, data = slot.load(path)
                if not self.can_add_slot:
                    raise InsufficientSpaceError(f"max_resident_versions={self._max_slot_count}")
                self._reserve_memory(slot.size, may_shrink=False)
                hash_all_chunks(data)
                expected_digest = entry.get_digests(self._partition).digest
                if (digest := data.compute_digest()) != expected_digest:
                    raise ChecksumMismatchError(f"{digest=}, {expected_digest=}")
            except (WeightcastError, OSError, msgspec.DecodeError, UnicodeError) as error:
                logger.warning("deleting stored version path=%s cause=%s", path, error)
                slot.remove_version()
                slot.delete()
            else:
                self._slots.add(slot)
                versions.append((slot, entry, data))
        return versions

    def check_total_space(self, manifest: Manifest, kept_bytes: int) -> None:
        """Raise InsufficientSpaceError if evicting all but `kept_bytes` would not be enough."""
        self._reserve_memory(required_bytes := self._count_bytes(manifest))
        usage = shutil.disk_usage(self._directory)
        available_bytes = (
            usage.free + self.allocated_bytes + self._shared.adapter_bytes - kept_bytes
        )
        if usage.total and required_bytes > available_bytes:
            raise InsufficientSpaceError(
                f"no space in {self._directory} for a version: {required_bytes=}, "
                f"{available_bytes=} even without the old versions"
            )

    async def acquire_slot(self, manifest: Manifest) -> tuple[Slot, VersionData] | None:
        async with self._selection_lock:
            self._reserve_memory(version_size := self._count_bytes(manifest))
            if self._shared.adapter_bytes:
                await self._evict_adapters(version_size)
            while (slot := self._select_slot(manifest)) is not None:
                self._spare_slots.remove(slot)
                try:
                    data = await self._create_files(slot, manifest)
                except InsufficientSpaceError:
                    # The failed slot is deleted, so another spare slot now has more space.
                    if not self._spare_slots:
                        self.is_out_of_space = True
                        raise
                except BaseException:
                    self._spare_slots.append(slot)
                    raise
                else:
                    self.is_out_of_space = False
                    return slot, data
        return None

    async def prepare_spare_slots(self, manifest: Manifest, *, are_weights_copied: bool) -> None:
        """Start to allocate a spare slot, and more until there are STEADY_SLOT_COUNT slots.

        The bound and the file system may permit fewer. If `are_weights_copied`, the previous
        version's slot is free before the next download, so the spare slots beyond two are deleted.
        """
        async with self._selection_lock:
            if are_weights_copied:
                while self._spare_slots and len(self._slots) > MIN_SLOT_COUNT:
                    self._slots.remove(surplus := self._spare_slots.pop(0))
                    await asyncio.wrap_future(self._file_creator.submit(surplus.delete))
                if not self._spare_slots and len(self._slots) >= MIN_SLOT_COUNT:
                    return
            slot_count = MIN_SLOT_COUNT if are_weights_copied else STEADY_SLOT_COUNT
            try:
                slot = self._select_slot(manifest)
                while slot is not None and not slot.has_files(manifest):
                    await self._create_files(slot, manifest)
                    slot = self._add_slot() if len(self._slots) < slot_count else None
            except InsufficientSpaceError as error:
                self._spare_slots = [item for item in self._spare_slots if item in self._slots]
                logger.debug("no spare slot cause=%s", error)

    def release_slot(self, slot: Slot) -> None:
        self._spare_slots.append(slot)

    def close(self) -> None:
        """Delete the spare slots and unmap the others. Blocks."""
        self._is_closed = True
        self._file_creator.shutdown()
        futures.wait([item for item in self._allocations if not item.cancel()])
        for slot in self._slots:
            slot.close()
        shutil.rmtree(self._directory / SLOTS_DIRECTORY, ignore_errors=True)

    async def _evict_adapters(self, version_size: int) -> None:
        """For the file system, only if the version then fits: a refused version is retried."""
        await self._shared.evict_adapters(self._shared.count_missing_bytes())
        spare_bytes = max((slot.size for slot in self._spare_slots), default=0)
        if version_size > spare_bytes and (self._spare_slots or self.can_add_slot):
            free_bytes = shutil.disk_usage(self._directory).free - self._count_unallocated_bytes()
            missing_bytes = version_size - spare_bytes - free_bytes
            if -SPACE_MARGIN_BYTES < missing_bytes <= self._shared.adapter_bytes:
                await self._shared.evict_adapters(missing_bytes + SPACE_MARGIN_BYTES)

    def _count_bytes(self, manifest: Manifest) -> int:
        return sum(spec.size for spec in manifest.select_files(self._partition))

    def _count_unallocated_bytes(self) -> int:
        return sum(slot.count_unallocated_bytes() for slot in self._slots.copy())

    def _reserve_memory(self, version_size: int, *, may_shrink: bool = True) -> None:
        size, count = max([version_size, *(s.size for s in self._slots)]), self._max_slot_count
        required_bytes = count * size + self._count_cache_bytes(size)
        self.exceeds_memory_limit = True
        self._shared.reserve_memory(
            self._model,
            max(required_bytes, 0 if may_shrink else self.reserved_bytes),
            f"{count} slots of {size} bytes, the history and the payload cache",
        )
        self.exceeds_memory_limit = False

    def _select_slot(self, manifest: Manifest) -> Slot | None:
        """Return the spare slot that fits `manifest` best, adding one if there is none."""
        if not self._spare_slots:
            return self._add_slot()
        return max(
            reversed(self._spare_slots),
            key=lambda slot: (
                slot.committed_update_id == manifest.update_id,
                slot.has_files(manifest),
                slot.size - slot.count_unallocated_bytes(),
            ),
        )

    def _create_slot(self) -> Slot:
        # In a virtual machine, a new page can cost as much as receiving its content.
        wait_for_budget = partial(self._pacer.wait_for_budget, ALLOCATION_STEP_BYTES)
        return Slot(self._directory, self._partition, wait_for_budget)

    def _add_slot(self) -> Slot | None:
        if not self.can_add_slot:
            return None
        slot = self._create_slot()
        self._slots.add(slot)
        self._spare_slots.append(slot)
        return slot

    async def _create_files(self, slot: Slot, manifest: Manifest) -> VersionData:
        # A download may take the space that a spare slot has yet to allocate.
        ignored_slots = [] if slot in self._spare_slots else self._spare_slots
        other_slots = self._slots.difference([slot], ignored_slots)
        reserved_bytes = sum(item.count_unallocated_bytes() for item in other_slots)
        pending_bytes = sum(item.count_unallocated_bytes() for item in self._slots - {slot})
        other_bytes = self._shared.count_other_pending_bytes(self._model)
        self._creating_bytes = max(0, self._count_bytes(manifest) - slot.size)
        try:
            creation = self._file_creator.submit(
                slot.create_files,
                manifest,
                reserved_bytes + other_bytes,
                pending_bytes + other_bytes,
            )
            data = await asyncio.wrap_future(creation)
        except InsufficientSpaceError:
            self._slots.discard(slot)
            raise
        finally:
            self._creating_bytes = 0
        self._allocations = [item for item in self._allocations if not item.done()]
        with contextlib.suppress(RuntimeError):  # No thread is free, so the download allocates.
            for _ in range(min(get_thread_count(), slot.pending_step_count)):
                self._allocations.append(self._shared.allocators.submit(self._allocate_pages))
        return data

    def _allocate_pages(self) -> None:
        """Complete one slot after another, those that are being filled first."""
        while slots := [slot for slot in self._slots.copy() if slot.pending_step_count]:
            self._pacer.wait_for_unused_budget()
            if self._is_closed:
                return
            slot = min(slots, key=lambda item: (item in self._spare_slots, item.pending_step_count))
            slot.allocate_next_step()
