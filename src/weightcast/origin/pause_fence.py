"""Limits an origin's leases between a pause and its next read of the archive's owner."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable

from weightcast.archive.objects.ownership import HEARTBEAT_TIMEOUT_SECONDS
from weightcast.errors import WeightcastError
from weightcast.log.lease_holder import USABLE_LEASE_FRACTION
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import create_logged_task

TICK_INTERVAL_SECONDS = 0.5
MAX_PAUSE_SECONDS = 3.5  # A takeover needs a heartbeat that is 4 s late.
CHECK_TIMEOUT_SECONDS = 2.5  # Hosts must keep serving if the storage stalls.
MAX_UNCHECKED_LEASE_SECONDS = 5.0  # It outlasts the check and the host's next renewal.
MAX_READ_AGE_SECONDS = 5.0  # Each heartbeat reads the owner, so an older read shows an outage.


class PauseFence:
    def __init__(
        self, check_ownership: Callable[[], Awaitable[None]], lease_seconds: float
    ) -> None:
        # A successor watches the heartbeats, and then assumes leases of `lease_seconds`.
        self._takeover_seconds = (HEARTBEAT_TIMEOUT_SECONDS + lease_seconds) * USABLE_LEASE_FRACTION
        # A successor assumes a lease on this version or a lower one, whichever heartbeat it reads.
        self._heartbeat_version = math.inf
        self._heartbeat_seconds = -math.inf  # When the last heartbeat began to read the owner.
        self._check_ownership = check_ownership
        self._tick_seconds = self._read_seconds = get_boot_seconds()

    @property
    def is_check_due(self) -> bool:
        """False if the storage was already failing: the check would only delay renewals."""
        had_storage = self._tick_seconds - self._read_seconds <= MAX_READ_AGE_SECONDS
        return had_storage and get_boot_seconds() - self._tick_seconds > MAX_PAUSE_SECONDS

    def get_max_lease_seconds(self, version: int) -> float:
        """Until the check ends, the lease that a successor would assume must cover a new one."""
        if not self.is_check_due:
            return math.inf
        if version < self._heartbeat_version:
            return 0.0
        deadline_seconds = self._heartbeat_seconds + self._takeover_seconds
        return min(deadline_seconds - get_boot_seconds(), MAX_UNCHECKED_LEASE_SECONDS)

    def record_read(self) -> None:
        self._read_seconds = get_boot_seconds()

    def begin_heartbeat(self, version: float) -> None:
        """`version` is the lowest leased one, or infinite. Even a failed write may store it."""
        self._heartbeat_version = max(self._heartbeat_version, version)

    def finish_heartbeat(self, version: float, start_seconds: float) -> None:
        """A successor may have missed a heartbeat that was in progress during the pause."""
        if not self.is_check_due or get_boot_seconds() - start_seconds <= MAX_PAUSE_SECONDS:
            self._heartbeat_version, self._heartbeat_seconds = version, start_seconds

    async def run(self) -> None:
        while True:
            start_seconds = get_boot_seconds()
            if self.is_check_due:  # A timeout must not cancel the check, which may write the log.
                check = create_logged_task(self._try_checking_ownership())
                await asyncio.wait([check], timeout=CHECK_TIMEOUT_SECONDS)
            self._tick_seconds = start_seconds
            await asyncio.sleep(TICK_INTERVAL_SECONDS)

    async def _try_checking_ownership(self) -> None:
        with contextlib.suppress(WeightcastError):
            await self._check_ownership()
