"""Exchanges entries, revocations and epochs with the storage, while the origin owns it."""

import asyncio
import contextlib
import logging

from weightcast.archive.objects import snapshots
from weightcast.archive.objects.claims import check_archive_identity
from weightcast.archive.objects.epochs import read_highest_epoch, write_epoch
from weightcast.archive.objects.log import EMPTY_LOG_TAIL, ArchivedLog, LogRecord, PredecessorState
from weightcast.archive.objects.registry import read_stored_registry, store_registry
from weightcast.archive.objects.revocations import list_revoked_versions, write_revocation
from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    InsufficientSpaceError,
    NotReadyError,
)
from weightcast.log.entry import LogEntry
from weightcast.log.messages import Ballot, RegistryState
from weightcast.origin.content.objects.claim_check import CHECK_VALIDITY_SECONDS, ClaimCheck
from weightcast.origin.content.objects.control_storage import ControlStorage
from weightcast.origin.content.objects.ownership import Adopt, Inherit, Ownership, OwnerState
from weightcast.origin.content.objects.record_repair import RecordRepair
from weightcast.origin.log.service import LogService

logger = logging.getLogger(__name__)

VERIFIED_RECORD_COUNT = 8  # Per call, besides the claim and the last record.


class LogArchiver:
    """Every origin runs one. They write equal records, so whichever is first succeeds."""

    def __init__(
        self, log: LogService, storage: ControlStorage, ownership: Ownership, cluster_id: str
    ) -> None:
        self.claim_check = ClaimCheck(storage.bucket)
        self._log = log
        self._storage = storage
        self._ownership = ownership
        self._bucket = storage.bucket
        self._archived = ArchivedLog(storage.bucket)
        self._repair = RecordRepair(log, storage, cluster_id)
        self._cluster_id = cluster_id
        self._last: LogRecord | None = None
        self._verified_number = 0
        self._snapshot_version = 0  # The storage has snapshots up to at least this version.
        self._lock = asyncio.Lock()
        self._pass_count = 0  # Of the passes over the log's tail that have begun.
        self._completed_pass_number = 0
        self._registry_lock = asyncio.Lock()
        self._archived_ballot = Ballot()  # Every later generation finds it, or a higher one.

    @property
    def archived_version(self) -> int:
        """-1 until the origin has joined a generation."""
        return self._last.head_version if self._last else -1

    @property
    def is_superseded(self) -> bool:
        return self._ownership.state is OwnerState.SUPERSEDED

    def raise_if_superseded(self) -> None:
        self._ownership.raise_if_superseded()

    async def check_claim(self) -> None:
        """Renew `claim_check`, or raise if the origin is superseded."""
        self.raise_if_superseded()
        while self._last and await self.claim_check.find_later_claim(self._last):
            await self.import_log()

    async def read_tail(self, known_record: LogRecord | None) -> LogRecord:
        """Return the last record, of any generation. Without `known_record` it lists the log."""
        tail = known_record or await self._storage.call(self._archived.find_last_intact_record)
        if known_record is None and tail is not None:
            await self._storage.call(self._archived.sync_record, tail.number)
        tail = tail or EMPTY_LOG_TAIL
        while record := await self._find_next_record(tail, may_append=False):
            tail = record
        return tail

    async def find_claim_record(self, record: LogRecord) -> LogRecord | None:
        """Return the claim of the generation of `record`, unless it is lost."""
        if record.generation is not None:
            with contextlib.suppress(ChecksumMismatchError):
                found = await self._storage.call(
                    self._archived.read_record, record.generation.number
                )
                if found.generation == record.generation:
                    return found
        return None

    async def check_history(self, tail: LogRecord) -> None:
        """Raise unless the origin's log is a prefix of the archived one, or the reverse."""
        if version := min(tail.head_version, self._log.chosen_version):
            with contextlib.suppress(ChecksumMismatchError):  # `verify_records` rewrites it.
                versions = range(version, version + 1)
                (entry,) = await self._storage.call(self._archived.read_entries, versions)
                await self._check_entry(entry)

    async def join_generation(self, action: Adopt | Inherit, tail: LogRecord) -> None:
        """Learn all that earlier generations have archived, and then become an owner."""
        async with self._lock:
            await self._import_entries(tail.head_version)
            await self.import_revocations()
            epoch = await self._storage.call(read_highest_epoch, self._bucket, self._cluster_id)
            self._log.archive.adopt_epoch(epoch)
            known = self._log.registry.latest
            proposal = await self._storage.call(read_stored_registry, self._bucket, known)
            # A ballot of this generation chooses it, unless another value is chosen by then.
            self._log.learn_registry(
                RegistryState(Ballot(action.claim_record.number), accepted=proposal)
            )
            self._last = tail
            self._log.archive.set_archived_version(tail.head_version)
            self._apply_join(action)

    async def synchronize_log(self, last_version: int = 0) -> None:
        """Return once both logs are equal, and no other claim existed after this call began.

        Archived entries that the origins lack return to their log. With `last_version`, it returns
        as soon as that one is archived.
        """
        await self._follow_records(last_version, may_append=True)

    async def import_log(self) -> None:
        """Like `synchronize_log`, but it appends no entry, so it succeeds on a full storage."""
        await self._follow_records(0, may_append=False)

    async def import_revocations(self) -> set[int]:
        """Return the archived ones. Call it after the claim, which an earlier owner checks."""
        versions = await self._storage.call(list_revoked_versions, self._bucket)
        if not versions.issubset(self._log.revoked_versions):
            await self._check_archive_identity(self._last)
        self._log.learn_revocations(versions)
        return versions

    async def archive_revocation(self, version: int) -> None:
        """Return once every later generation will find the revocation when it starts."""
        await self.import_log()
        await self._storage.call(write_revocation, self._bucket, version)
        await self.import_log()

    async def synchronize_revocations(self) -> None:
        self.raise_if_superseded()
        archived_versions = await self.import_revocations()
        for version in sorted(set(self._log.revoked_versions) - archived_versions):
            await self.archive_revocation(version)

    async def archive_epoch(self, epoch: int) -> None:
        """Return once every later generation of this cluster will find `epoch` when it starts."""
        await self.import_log()
        await self._storage.call(write_epoch, self._bucket, self._cluster_id, epoch)
        await self.import_log()

    async def confirm_registry(self) -> None:
        """Like `archive_registry`, but a repeated request shares the work of the earlier one."""
        ballot = self._log.registry.chosen.ballot
        async with self._registry_lock:
            if self._archived_ballot < ballot:
                await self.archive_registry()

    async def archive_registry(self) -> None:
        """Return once every later generation will find the chosen registry when it starts."""
        if (proposal := self._log.registry.chosen).ballot != Ballot():
            await self.import_log()
            await self._storage.call(store_registry, self._bucket, proposal)
            await self.import_log()
            self._archived_ballot = max(self._archived_ballot, proposal.ballot)

    async def verify_records(self) -> None:
        """Rewrite missing and corrupt records: the claim, the last one and a few others."""
        last, claim_record = self._last, self._ownership.claim_record
        if last is None or claim_record is None or self.is_superseded:
            return
        start = self._verified_number % last.number + 1
        numbers = range(start, min(start + VERIFIED_RECORD_COUNT, last.number))
        known_records = {record.number: record for record in (claim_record, last)}
        for number in dict.fromkeys([*known_records, *numbers]):
            try:
                stored = await self._storage.call(self._archived.read_record, number)
            except ChecksumMismatchError as error:
                await self.import_log()
                try:
                    record = known_records.get(number) or await self._repair.rebuild_record(number)
                except ChecksumMismatchError:
                    logger.error("cannot restore a log record: cause=%r", str(error))
                    continue
                stored = await self._repair.restore_record(record, error)
            if stored.number == last.number and stored != last:  # A claim has replaced a lost one.
                async with self._lock:
                    if self._last == last:
                        self._last = await self._check_record(stored)
        self._verified_number = numbers[-1] if len(numbers) == VERIFIED_RECORD_COUNT else 0

    async def write_snapshots(self) -> None:
        """Store those that are due, unless the storage is full or a record is damaged."""
        call = self._storage.call
        while self._list_snapshot_versions():
            names = await call(snapshots.list_snapshots, self._bucket)
            self._snapshot_version = max((name.last_version for name in names), default=0)
            if not (versions := self._list_snapshot_versions()):
                return
            try:
                record = await call(self._archived.read_entry_record, versions[-1])
                name = snapshots.SnapshotName(record.number, versions[0], versions[-1])
                entries = await self._log.read_entries(versions, snapshots.MAX_SNAPSHOT_BYTES)
                await call(snapshots.write_snapshot, self._bucket, name, entries)
            except (ChecksumMismatchError, InsufficientSpaceError):
                return
            self._snapshot_version = versions[-1]

    def _list_snapshot_versions(self) -> range:
        """Return those of the next snapshot, or none unless all of them are archived."""
        count = snapshots.SNAPSHOT_ENTRY_COUNT
        versions = range(self._snapshot_version + 1, self.archived_version + 1)
        chosen = self._log.list_versions(versions, count)
        return range(chosen[0], chosen[-1] + 1) if len(chosen) == count else range(0)

    async def _follow_records(self, last_version: int, *, may_append: bool) -> None:
        earlier_pass_count = self._pass_count
        async with self._lock:
            self.raise_if_superseded()
            if self._last is None:
                self._log.archive.raise_if_recovery_is_superseded()
                raise NotReadyError(self._log.inactive_reason)
            if not may_append and self._completed_pass_number > earlier_pass_count:
                return  # A whole pass has run since this call began.
            self._pass_count += 1
            while True:
                await self._import_entries(self._last.head_version)
                self._log.archive.set_archived_version(self._last.head_version)
                if 0 < last_version <= self._last.head_version:
                    return
                if (record := await self._find_next_record(self._last, may_append)) is None:
                    await self._check_archive_identity(self._last)
                    self._completed_pass_number = self._pass_count
                    return
                self._last = await self._check_record(record)

    async def _find_next_record(self, last: LogRecord, may_append: bool) -> LogRecord | None:
        call, number = self._storage.call, last.number + 1
        later_versions = range(last.head_version + 1, self._log.chosen_version + 1)
        try:
            if may_append and later_versions:
                entry = await self._log.read_entry(self._log.list_versions(later_versions, 1)[0])
                record = LogRecord(number, self._cluster_id, entry.version, entry, last.generation)
                await self._check_archive_identity(last)
                return await call(self._archived.append_record, record)
            found = await call(self._archived.find_record, number)
        except ChecksumMismatchError as error:
            await self._check_archive_identity(last)
            rebuilt = await self._repair.rebuild_record(number)
            found = await self._repair.restore_record(rebuilt, error)
        if found is not None:
            await call(self._archived.sync_record, number)
        return found

    async def _check_archive_identity(self, last: LogRecord | None) -> None:
        """Another archive at the same URL has no later claim either, so it would fence nothing."""
        await self._storage.call(check_archive_identity, self._bucket, self._cluster_id, last)

    async def _check_record(self, record: LogRecord) -> LogRecord:
        if action := self._ownership.observe_record(record):
            self._apply_join(action)
        self.raise_if_superseded()
        if record.entry is not None and record.head_version <= self._log.chosen_version:
            await self._check_entry(record.entry)
        return record

    async def _check_entry(self, entry: LogEntry) -> None:
        if entry != await self._log.read_entry(entry.version):
            raise ConfigurationError(
                f"the archive {self._bucket.url} has another version {entry.version} than the "
                "origins; start a new cluster to continue from the archive"
            )

    def _apply_join(self, action: Adopt | Inherit) -> None:
        """Join, and account for the hosts that earlier generations may have left."""
        record, leases = action.claim_record, self._log.leases
        assert record.claim is not None, f"{record=} has no claim"
        claim = record.claim
        if isinstance(action, Inherit):
            leases.merge_assumed_records(action.assumed_records)
        elif record.head_version and claim.predecessor_state in (
            PredecessorState.STOPPED,
            PredecessorState.UNKNOWN,
        ):
            # Origins that may still run grant leases until their last check is outdated.
            delay_seconds = CHECK_VALIDITY_SECONDS if claim.unfenced_version else 0.0
            lease_seconds = delay_seconds + claim.lease_seconds
            pin_seconds = max(
                claim.max_pin_seconds, self._log.registry.latest.registry.peak_pin_seconds
            )
            leases.assume_previous_hosts(record.head_version, lease_seconds, pin_seconds)
            if not claim.is_new_cluster:  # Those hosts can also follow this generation.
                leases.assume_unknown_hosts()
        leases.generation_id = record.generation_id
        self._ownership.join_generation(record)

    async def _import_entries(self, last_version: int) -> None:
        while versions := range(self._log.chosen_version + 1, last_version + 1):
            await self._log.learn_entries(
                await self._storage.call(self._archived.read_page, versions)
            )
