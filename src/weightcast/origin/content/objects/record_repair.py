"""Rewrites the missing and corrupt records of the archived log."""

import logging
from bisect import bisect_right

from weightcast.archive.objects.claims import list_claimants
from weightcast.archive.objects.log import EMPTY_LOG_TAIL, ArchivedLog, LogRecord
from weightcast.errors import ChecksumMismatchError
from weightcast.log.restore_entry import get_restore_request_id
from weightcast.origin.content.objects.control_storage import ControlStorage
from weightcast.origin.log.service import LogService

logger = logging.getLogger(__name__)


class RecordRepair:
    def __init__(self, log: LogService, storage: ControlStorage, cluster_id: str) -> None:
        self._log = log
        self._storage = storage
        self._archived = ArchivedLog(storage.bucket)
        self._cluster_id = cluster_id

    async def restore_record(self, record: LogRecord, error: ChecksumMismatchError) -> LogRecord:
        """Return `record`, or a later claim that has taken the number of the missing one."""
        try:
            record = await self._storage.call(self._archived.append_record, record)
        except ChecksumMismatchError:
            await self._storage.call(self._archived.restore_record, record)
        logger.warning("restored a log record: cause=%r", str(error))
        return record

    async def rebuild_record(self, number: int) -> LogRecord:
        """Derive it from its neighbors and the origin's log, or raise ChecksumMismatchError.

        A claim's members cannot be derived, so it returns without them and without a generation.
        """
        call, archived = self._storage.call, self._archived
        previous = await call(archived.read_record, number - 1) if number > 1 else EMPTY_LOG_TAIL
        chosen_version = self._log.chosen_version
        later_versions = self._log.list_versions(
            range(previous.head_version + 1, chosen_version + 1)
        )
        if claimants := await call(list_claimants, self._storage.bucket, number):
            entry = await self._log.read_entry(later_versions[0]) if later_versions else None
            for cluster_id in claimants:  # A restore's entry precedes its cluster's first claim.
                if entry is not None and entry.request_id == get_restore_request_id(cluster_id):
                    return LogRecord(number, cluster_id, entry.version, entry)
            is_last = number == max(await call(archived.list_numbers), default=0)
            if is_last and claimants == {self._cluster_id}:
                return LogRecord(number, self._cluster_id, previous.head_version, None)
            following = await call(archived.read_next_intact_record, number)
            # Each record between the two is a claim unless it has added a version.
            last_version = (
                following.entry.parent_version if following.entry else following.head_version
            )
            unknown_count = max(0, last_version - max(chosen_version, previous.head_version))
            version_count = bisect_right(later_versions, last_version) + unknown_count
            if following.number - number > version_count:
                cluster_id = following.cluster_id if len(claimants) > 1 else min(claimants)
                return LogRecord(number, cluster_id, previous.head_version, None)
        version = later_versions[0] if later_versions else previous.head_version + 1
        if not later_versions or number == 1:
            raise ChecksumMismatchError(
                f"log record {number=} is corrupt in the archive {self._storage.bucket.url}, and "
                f"the origin lacks {version=}"
            )
        entry = await self._log.read_entry(version)
        return LogRecord(number, previous.cluster_id, version, entry, previous.generation)
