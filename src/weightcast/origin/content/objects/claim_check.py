"""Keeps an origin from answering on an outdated view of the archive's ownership.

A lease or a head needs a check that began at most CHECK_VALIDITY_SECONDS ago. A successor waits
that much longer than one lease, so it outwaits every lease of an origin that can read the storage,
however long that origin was paused. A check that the storage fails counts too, so that an outage
does not stop the hosts.
"""

import asyncio
import contextlib
import itertools
import math

from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.log import ArchivedLog, LogRecord
from weightcast.errors import NotReadyError, WeightcastError
from weightcast.origin.content.objects.control_storage import ControlStorage
from weightcast.system.runtime import get_boot_seconds

CHECK_INTERVAL_SECONDS = 1.0
CHECK_TIMEOUT_SECONDS = 2.0
CHECK_VALIDITY_SECONDS = 5.0  # It spans two checks that time out.


class ClaimCheck:
    def __init__(self, bucket: Bucket) -> None:
        self._storage = ControlStorage(bucket, thread_count=1)  # So no other request delays it.
        self._archived = ArchivedLog(bucket)
        self._start_seconds = -math.inf  # Of the last check that has found no later claim.

    @property
    def age_seconds(self) -> float:
        return get_boot_seconds() - self._start_seconds

    def raise_if_outdated(self) -> None:
        if self.age_seconds > CHECK_VALIDITY_SECONDS:
            raise NotReadyError("the origin is checking that its cluster still owns the archive")

    async def find_later_claim(self, last: LogRecord) -> LogRecord | None:
        """Return the first record of another generation after `last`. Otherwise renew the check."""
        for number in itertools.count(last.number + 1):
            start_seconds, record = get_boot_seconds(), None
            with contextlib.suppress(WeightcastError, TimeoutError):
                async with asyncio.timeout(CHECK_TIMEOUT_SECONDS):
                    record = await self._storage.call(self._archived.find_record, number)
            if record is None:
                self._start_seconds = start_seconds
            if record is None or record.generation != last.generation:
                break
        return record
