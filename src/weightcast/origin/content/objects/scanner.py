"""Lists the storage after each commit, removes what retention allows, and checks the records."""

import asyncio
import time

from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.archive.retention import PinHorizon
from weightcast.origin.content.objects.log_archiver import LogArchiver
from weightcast.origin.content.objects.marks import ArchivedMarks
from weightcast.origin.content.objects.retention import ObjectRetention
from weightcast.origin.content.objects.status import StorageStatus
from weightcast.system.idle import wait_for_poll

SCAN_INTERVAL_SECONDS = 10.0  # And after each commit.
PIN_POLL_SECONDS = 0.5
SCAN_PAUSE_MULTIPLE = 4  # Of a scan's duration, so that a long archive is not listed continuously.


class StorageScanner:
    def __init__(
        self,
        catalog: ObjectCatalog,
        archiver: LogArchiver,
        retention: ObjectRetention,
        marks: ArchivedMarks,
        status: StorageStatus,
        horizon: PinHorizon,
        max_pin_seconds: float,
    ) -> None:
        self.interval_seconds = min(SCAN_INTERVAL_SECONDS, max_pin_seconds)
        self._catalog = catalog
        self._archiver = archiver
        self._retention = retention
        self._marks = marks
        self._status = status
        self._horizon = horizon
        self._scan_requested = asyncio.Event()

    def request_scan(self) -> None:
        self._scan_requested.set()

    async def scan_storage(self) -> None:
        """A removal is decided before the ownership is confirmed, so it harms no later cluster."""
        self._scan_requested.clear()
        if self._archiver.is_superseded:  # Its hosts' running requests must end too.
            await self._archiver.import_revocations()
        start_seconds = time.monotonic()
        removals = await self._retention.plan_removals()
        await self._archiver.import_log()
        self._catalog.is_loading = False
        pause_seconds = SCAN_PAUSE_MULTIPLE * (time.monotonic() - start_seconds)
        await self._retention.apply_removals(removals)
        await self._archiver.synchronize_log()
        await self._archiver.synchronize_revocations()
        await self._archiver.archive_registry()
        await self._archiver.verify_records()
        await self._marks.store_marks()
        self._status.record_scan()
        await self._archiver.write_snapshots()
        await asyncio.sleep(min(pause_seconds, self.interval_seconds))
        await wait_for_poll(self.interval_seconds, self._scan_requested)

    async def watch_pins(self) -> None:
        """Start a scan once removals may begin, and whenever the marks need other pins."""
        await self._horizon.has_all_pins.wait()
        while True:
            versions = self._horizon.pinned_versions
            self._scan_requested.set()
            while self._horizon.pinned_versions == versions:
                await wait_for_poll(PIN_POLL_SECONDS)
