"""Exchanges entries and revocations with the storage, and confirms that the cluster owns it."""

import asyncio

from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.archive.objects.log import ArchivedLog, LogRecord
from weightcast.archive.objects.ownership import claim_archive
from weightcast.archive.objects.revocations import list_revoked_versions, write_revocation
from weightcast.errors import ConfigurationError, PublisherFencedError
from weightcast.origin.log_service import LogService

IMPORT_PAGE_ENTRY_COUNT = 256


class LogArchiver:
    """Every origin runs one. They write equal records, so whichever is first succeeds."""

    def __init__(self, log: LogService, catalog: ObjectCatalog, cluster_id: str) -> None:
        self._successor_id = ""
        self._log = log
        self._catalog = catalog
        self._bucket = catalog.bucket
        self._archived = ArchivedLog(catalog.bucket)
        self._cluster_id = cluster_id
        self._last: LogRecord | None = None
        self._lock = asyncio.Lock()

    @property
    def archived_version(self) -> int:
        """-1 until the cluster's claim is confirmed."""
        return self._last.head_version if self._last else -1

    @property
    def is_superseded(self) -> bool:
        return bool(self._successor_id)

    def raise_if_superseded(self) -> None:
        if self.is_superseded:
            raise PublisherFencedError(
                f"cluster_id={self._successor_id} has taken over the archive {self._bucket.url}, "
                f"so this cluster (cluster_id={self._cluster_id}) can change nothing more"
            )

    async def synchronize_log(self, last_version: int = 0) -> None:
        """Return once both logs are equal, and no other cluster had a claim after this call began.

        Archived entries that the origins have lost, for instance in a restore, return to their log.
        With `last_version`, it returns as soon as that one is archived.
        """
        await self._follow_records(last_version, may_append=True)

    async def import_log(self) -> None:
        """Like `synchronize_log`, but it appends no entry, so it succeeds on a full storage."""
        await self._follow_records(0, may_append=False)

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

    async def _follow_records(self, last_version: int, *, may_append: bool) -> None:
        call = self._catalog.call_storage
        async with self._lock:
            last = self._last = self._last or await self._check_record(
                await call(claim_archive, self._bucket, self._cluster_id)
            )
            while True:
                await self._import_entries(last.head_version)
                self._log.set_archived_version(last.head_version)
                if 0 < last_version <= last.head_version:
                    return
                number, version = last.number + 1, last.head_version + 1
                if may_append and version <= self._log.chosen_version:
                    entry = await self._log.read_entry(version)
                    record: LogRecord | None = await call(
                        self._archived.append_record,
                        LogRecord(number, self._cluster_id, version, entry),
                    )
                else:
                    record = await call(self._archived.find_record, number)
                if record is None:
                    return
                last = self._last = await self._check_record(record)

    async def _check_record(self, record: LogRecord) -> LogRecord:
        if record.cluster_id != self._cluster_id:
            self._successor_id = record.cluster_id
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
