"""Exchanges entries and revocations with the storage, and confirms that the cluster owns it."""

import asyncio
import logging

from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.archive.objects.log import ArchivedLog, LogRecord
from weightcast.archive.objects.ownership import append_copy_claim, claim_archive, list_claimants
from weightcast.archive.objects.revocations import list_revoked_versions, write_revocation
from weightcast.errors import ChecksumMismatchError, ConfigurationError, PublisherFencedError
from weightcast.origin.copy_fence import CopyFence
from weightcast.origin.log_service import LogService

logger = logging.getLogger(__name__)

IMPORT_PAGE_ENTRY_COUNT = 256
VERIFIED_RECORD_COUNT = 8  # Per call, besides the last record.
MAX_OWNER_AGE_SECONDS = 1.0  # A commit normally reuses the read of its upload or hold.


class LogArchiver:
    """Every origin runs one. They write equal records, so whichever is first succeeds."""

    def __init__(
        self, log: LogService, catalog: ObjectCatalog, cluster_id: str, fence: CopyFence
    ) -> None:
        self._fence = fence
        self._successor_id = ""
        self._log = log
        self._catalog = catalog
        self._bucket = catalog.bucket
        self._archived = ArchivedLog(catalog.bucket)
        self._cluster_id = cluster_id
        self._last: LogRecord | None = None
        self._verified_number = 0
        self._lock = asyncio.Lock()

    @property
    def archived_version(self) -> int:
        """-1 until the cluster's claim is confirmed."""
        return self._last.head_version if self._last else -1

    @property
    def is_superseded(self) -> bool:
        return bool(self._successor_id) or self._fence.is_fenced

    def raise_if_superseded(self) -> None:
        if self._successor_id:
            raise PublisherFencedError(
                f"cluster_id={self._successor_id} has taken over the archive {self._bucket.url}, "
                f"so this cluster (cluster_id={self._cluster_id}) can change nothing more"
            )
        self._fence.raise_if_fenced()

    async def synchronize_log(self, last_version: int = 0) -> None:
        """Return once both logs are equal, and no other cluster had a claim after this call began.

        Archived entries that the origins have lost, for instance in a restore, return to their log.
        With `last_version`, it returns as soon as that one is archived.
        """
        await self._fence.confirm_ownership(MAX_OWNER_AGE_SECONDS)
        await self._follow_records(last_version, may_append=True)

    async def import_log(self) -> None:
        """Like `synchronize_log`, but it appends no entry, so it succeeds on a full storage."""
        await self._fence.confirm_ownership()
        await self._follow_records(0, may_append=False)

    async def append_claim(self) -> None:
        """Take the number of any record that replaced origins are still writing."""
        while True:
            await self.import_log()
            assert self._last is not None, "import_log has read no record"
            record = await self._catalog.call_storage(append_copy_claim, self._bucket, self._last)
            if (await self._check_record(record)).entry is None:
                return

    async def preempt_pending_claim(self) -> None:
        """Like `import_log`, but a new cluster that has registered cannot claim the archive later.

        That cluster has read the heartbeats, and would not wait for the leases granted since.
        """
        await self.import_log()
        assert self._last is not None, "import_log has read no record"
        number = self._last.number + 1
        claimants = await self._catalog.call_storage(list_claimants, self._bucket, number)
        if set(claimants) - {self._cluster_id}:
            await self.append_claim()

    async def import_revocations(self) -> set[int]:
        """Return the archived ones. Call it after the claim, which an earlier cluster checks."""
        versions = await self._catalog.call_storage(list_revoked_versions, self._bucket)
        self._log.learn_revocations(versions)
        return versions

    async def archive_revocation(self, version: int) -> None:
        """Return once every later cluster will find the revocation when it starts."""
        await self.import_log()
        await self._catalog.call_storage(write_revocation, self._bucket, version)
        await self.import_log()

    async def synchronize_revocations(self) -> None:
        self.raise_if_superseded()
        archived_versions = await self.import_revocations()
        for version in sorted(set(self._log.revoked_versions) - archived_versions):
            await self.archive_revocation(version)

    async def verify_records(self) -> None:
        """Rewrite missing and corrupt records. Each call reads the last one and a few others."""
        if (last := self._last) is None or self.is_superseded:
            return
        start = self._verified_number % last.number + 1
        numbers = range(start, min(start + VERIFIED_RECORD_COUNT, last.number))
        for number in [*numbers, last.number]:
            try:
                await self._catalog.call_storage(self._archived.read_record, number)
            except ChecksumMismatchError as error:
                await self.import_log()
                try:
                    record = last if number == last.number else await self._rebuild_record(number)
                except ChecksumMismatchError:
                    logger.error("cannot restore a log record: cause=%r", str(error))
                else:
                    await self._restore_record(record, error)
        self._verified_number = numbers[-1] if len(numbers) == VERIFIED_RECORD_COUNT else 0

    async def _restore_record(self, record: LogRecord, error: ChecksumMismatchError) -> None:
        call = self._catalog.call_storage
        try:  # A new cluster's claim may have taken the number of a missing record.
            stored = await call(self._archived.append_record, record)
        except ChecksumMismatchError:
            await call(self._archived.restore_record, record)
        else:
            if stored != record:
                await self._check_record(stored)
        logger.warning("restored a log record: cause=%r", str(error))

    async def _rebuild_record(self, number: int) -> LogRecord:
        """Derive it from its neighbors and the origin's log, or raise ChecksumMismatchError."""
        call, read_record = self._catalog.call_storage, self._archived.read_record
        previous = await call(read_record, number - 1) if number > 1 else LogRecord(0, "", 0, None)
        if claimants := await call(list_claimants, self._bucket, number):
            is_own_claim = set(claimants) == {previous.cluster_id}
            if is_own_claim and number == max(await call(self._archived.list_numbers)):
                # Had an entry taken this number, the copy's next claim would follow it.
                return LogRecord(number, previous.cluster_id, previous.head_version, None)
            following = await call(self._archived.read_next_intact_record, number)
            # Each record between the two is a claim unless it has added a version.
            version_count = following.head_version - previous.head_version - bool(following.entry)
            if (claim_count := following.number - number - version_count) > 0:
                is_last_claim = claim_count == 1 and following.entry is not None
                cluster_id = following.cluster_id if is_last_claim else min(claimants)
                return LogRecord(number, cluster_id, previous.head_version, None)
        if (version := previous.head_version + 1) > self._log.chosen_version or number == 1:
            raise ChecksumMismatchError(
                f"log record {number=} is corrupt in the archive {self._bucket.url}, and the "
                f"origin lacks {version=}"
            )
        return LogRecord(number, previous.cluster_id, version, await self._log.read_entry(version))

    async def _follow_records(self, last_version: int, *, may_append: bool) -> None:
        async with self._lock:
            last = self._last = self._last or await self._check_record(
                await self._catalog.call_storage(claim_archive, self._bucket, self._cluster_id)
            )
            while True:
                await self._import_entries(last.head_version)
                self._log.set_archived_version(last.head_version)
                if 0 < last_version <= last.head_version:
                    return
                if (record := await self._find_next_record(last, may_append)) is None:
                    return
                last = self._last = await self._check_record(record)

    async def _find_next_record(self, last: LogRecord, may_append: bool) -> LogRecord | None:
        call, number, version = self._catalog.call_storage, last.number + 1, last.head_version + 1
        try:
            if may_append and version <= self._log.chosen_version:
                entry = await self._log.read_entry(version)
                record = LogRecord(number, self._cluster_id, version, entry)
                return await call(self._archived.append_record, record)
            found = await call(self._archived.find_record, number)
        except ChecksumMismatchError as error:
            await self._restore_record(found := await self._rebuild_record(number), error)
        if found is not None:
            await call(self._archived.sync_record, number)
        return found

    async def _check_record(self, record: LogRecord) -> LogRecord:
        if record.cluster_id != self._cluster_id:
            self._successor_id = record.cluster_id
        elif record.entry is None:  # A copy writes the owner before its claim.
            await self._fence.confirm_ownership()
        self.raise_if_superseded()
        version = record.head_version
        is_known = record.entry is not None and version <= self._log.chosen_version
        if is_known and record.entry != await self._log.read_entry(version):
            raise ConfigurationError(
                f"the archive {self._bucket.url} has another version {version} than the origins; "
                "start a new cluster to continue from the archive"
            )
        return record

    async def _import_entries(self, last_version: int) -> None:
        while versions := range(self._log.chosen_version + 1, last_version + 1):
            page = versions[:IMPORT_PAGE_ENTRY_COUNT]
            await self._log.learn_entries(
                await self._catalog.call_storage(self._archived.read_entries, page)
            )
