"""Advances an origin's PinHorizon from its log, its sessions and its peers, and saves it."""

import asyncio
import math
from collections.abc import Callable
from pathlib import Path

from msgspec import UNSET, UnsetType

from weightcast.archive.retention import PinHorizon
from weightcast.archive.retention_marks import Inventory, RetentionMarks, read_marks, write_marks
from weightcast.log.entry import get_version
from weightcast.origin.content.pins.kept_versions import KeptVersions
from weightcast.origin.content.pins.pinned_versions import PinnedVersions
from weightcast.origin.log.service import LogService
from weightcast.origin.messages import OriginProgress
from weightcast.system.runtime import get_boot_seconds, read_boot_id


class HorizonTracker:
    """Once the log is active, call `load_marks`, and then `save_marks` periodically."""

    def __init__(
        self,
        log: LogService,
        pins: PinnedVersions,
        directory: Path,
        find_checked_version: Callable[[], float] = lambda: math.inf,
    ) -> None:
        self.horizon = PinHorizon()
        self.kept = KeptVersions(log)
        self._find_checked_version = find_checked_version
        self._log = log
        self._pins = pins
        self._directory = directory
        self._saved_marks: RetentionMarks | None = None

    def update_horizon(self) -> None:
        now_seconds = get_boot_seconds()
        if (head := self._log.head) is not None:
            self.horizon.observe_head(head.version, now_seconds)
        self.horizon.record_pins(self._pins.find_versions(), now_seconds)
        self.horizon.kept_versions = self.kept.find_versions()
        if (settings := self._log.live_settings) is not None:
            # Peers adopt the result, and an origin that is cut off may have missed a higher limit.
            last_version = self._find_checked_version()
            self.horizon.advance(now_seconds, settings.enforced_pin_seconds, last_version)
        if self._saved_marks is not None and self._pins.has_all_pins():
            self.horizon.has_all_pins.set()

    def adopt_progress(self, progress: OriginProgress) -> None:
        self.horizon.raise_to(progress.first_protected_version)
        if progress.head_ages:
            self.horizon.merge_head_ages(progress.head_ages, get_boot_seconds())
        self.horizon.record_pins(progress.pinned_versions, get_boot_seconds())

    async def load_marks(self, cluster_id: str) -> RetentionMarks | None:
        """Return the marks that it has adopted. Only the first call reads them."""
        if self._saved_marks is not None:
            return None
        marks = self._saved_marks = await asyncio.to_thread(read_marks, self._directory)
        head = self._log.head
        if marks.cluster_id != cluster_id or not marks.matches_log(get_version(head)):
            return None
        marks.restore_horizon(self.horizon, read_boot_id(), get_boot_seconds())
        return marks

    async def save_marks(
        self, cluster_id: str, peak_bytes: int = 0, inventory: Inventory | UnsetType = UNSET
    ) -> None:
        marks = RetentionMarks(
            cluster_id=cluster_id,
            first_protected_version=self.horizon.first_protected_version,
            head_version=get_version(self._log.head),
            pinned_versions=self.horizon.pinned_versions,
            peak_bytes=peak_bytes,
            inventory=inventory,
        )
        if marks != self._saved_marks:
            dated_marks = marks.add_ages(self.horizon, read_boot_id(), get_boot_seconds())
            await asyncio.to_thread(write_marks, self._directory, dated_marks)
            self._saved_marks = marks
