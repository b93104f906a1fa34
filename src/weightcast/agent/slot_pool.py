"""A host's bounded set of slots. Each is spare, being filled, or holds a committed version."""

import asyncio
import logging
import shutil
import stat
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from weightcast.agent.slot import Slot
from weightcast.errors import ChecksumMismatchError, InsufficientSpaceError, WeightcastError
from weightcast.format.manifest import Manifest
from weightcast.format.version_data import VersionData, hash_all_chunks
from weightcast.log.entry import LogEntry
from weightcast.versions.layout import SLOTS_DIRECTORY, VERSIONS_DIRECTORY

logger = logging.getLogger(__name__)

STEADY_SLOT_COUNT = 3  # The current version, its predecessor, and the next download.


class SlotPool:
    """Spare slots keep their mappings, because refilling one is ten times faster than a new one."""

    def __init__(
        self, directory: Path, max_slot_count: int, wait_for_budget: Callable[[], None]
    ) -> None:
        self._wait_for_budget = wait_for_budget
        self._directory = directory
        self._max_slot_count = max_slot_count
        self._slots: set[Slot] = set()
        self._spare_slots: list[Slot] = []
        self._stop_prefault = threading.Event()
        self._allocation_lock = asyncio.Lock()
        self._allocator = ThreadPoolExecutor(1, "allocator")
        self.is_out_of_space = False  # The last allocation failed.

    @property
    def has_spare_slot(self) -> bool:
        return bool(self._spare_slots)

    @property
    def can_add_slot(self) -> bool:
        return len(self._slots) < self._max_slot_count

    @property
    def allocated_bytes(self) -> int:
        return sum(slot.size for slot in self._slots)

    def recover_versions(self) -> list[tuple[Slot, LogEntry, VersionData]]:
        """Verify what an earlier agent committed, newest first, and delete the rest. Blocks."""
        shutil.rmtree(self._directory / SLOTS_DIRECTORY, ignore_errors=True)
        # The set-group-ID bit is how an operator, or Kubernetes' fsGroup, shares a directory.
        is_shared = self._directory.stat().st_mode & stat.S_ISGID
        for name in (SLOTS_DIRECTORY, VERSIONS_DIRECTORY):
            (self._directory / name).mkdir(exist_ok=True)
            (self._directory / name).chmod(0o2750 if is_shared else 0o700)
        paths = (self._directory / VERSIONS_DIRECTORY).iterdir()
        version_paths = [path for path in paths if path.name.isdecimal() and path.is_dir()]
        versions = []
        for path in sorted(version_paths, key=lambda path: int(path.name), reverse=True):
            slot = Slot(self._directory, self._wait_for_budget)
            try:
                entry, data = slot.load(path)
                if not self.can_add_slot:
                    raise InsufficientSpaceError(f"max_resident_versions={self._max_slot_count}")
                hash_all_chunks(data)
                if (digest := data.compute_digest()) != entry.digest:
                    raise ChecksumMismatchError(f"{digest=}, expected {entry.digest}")
            except (WeightcastError, OSError, msgspec.DecodeError, UnicodeError) as error:
                logger.warning("deleting stored version path=%s cause=%s", path, error)
                slot.remove_version()
                slot.delete()
            else:
                self._slots.add(slot)
                versions.append((slot, entry, data))
        return versions

    async def acquire_slot(self, manifest: Manifest) -> tuple[Slot, VersionData] | None:
        self._stop_prefault.set()
        async with self._allocation_lock:
            while (slot := self._select_slot(manifest)) is not None:
                self._spare_slots.remove(slot)
                try:
                    data = await self._allocate_slot(slot, manifest)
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

    async def prepare_spare_slots(self, manifest: Manifest) -> None:
        """Allocate and prefault a spare slot, and more until there are STEADY_SLOT_COUNT slots.

        The bound and the file system may permit fewer. `acquire_slot` ends it.
        """
        if self._allocation_lock.locked():
            return
        async with self._allocation_lock:
            self._stop_prefault.clear()
            try:
                slot = self._select_slot(manifest)
                while slot is not None and not slot.has_files(manifest):
                    await self._allocate_slot(slot, manifest)
                    await asyncio.wrap_future(
                        self._allocator.submit(slot.prefault, self._stop_prefault)
                    )
                    if self._stop_prefault.is_set() or len(self._slots) >= STEADY_SLOT_COUNT:
                        return
                    slot = self._add_slot()
            except InsufficientSpaceError as error:
                self._spare_slots = [item for item in self._spare_slots if item in self._slots]
                logger.debug("no spare slot cause=%s", error)
            finally:
                self._stop_prefault.set()

    def release_slot(self, slot: Slot) -> None:
        self._spare_slots.append(slot)

    def close(self) -> None:
        """Delete the spare slots and unmap the others. Blocks."""
        self._stop_prefault.set()
        self._allocator.shutdown()
        for slot in self._slots:
            slot.close()
        shutil.rmtree(self._directory / SLOTS_DIRECTORY, ignore_errors=True)

    def _select_slot(self, manifest: Manifest) -> Slot | None:
        """Return the spare slot that fits `manifest` best, adding one if there is none."""
        if not self._spare_slots:
            return self._add_slot()
        candidates = reversed(self._spare_slots)  # Among equals, the last released is prefaulted.
        return max(candidates, key=lambda slot: slot.has_files(manifest))

    def _add_slot(self) -> Slot | None:
        if not self.can_add_slot:
            return None
        slot = Slot(self._directory, self._wait_for_budget)
        self._slots.add(slot)
        self._spare_slots.append(slot)
        return slot

    async def _allocate_slot(self, slot: Slot, manifest: Manifest) -> VersionData:
        try:
            return await asyncio.wrap_future(self._allocator.submit(slot.allocate, manifest))
        except InsufficientSpaceError:
            self._slots.discard(slot)
            raise
