"""Connects an origin's log replica to the network, the disk and the clock.

With an archive URL, the storage decides what a later cluster or a restored one continues from. So
hosts and readers see a chosen entry as undecided until the storage has it.
"""

import asyncio
import contextlib
import logging
import math
import secrets
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    NotReadyError,
    PublisherFencedError,
    WeightcastError,
)
from weightcast.log import messages
from weightcast.log.driver import run_operation
from weightcast.log.entry import ClusterSettings, LogEntry, get_version
from weightcast.log.evicted_entries import RESIDENT_ENTRY_COUNT, EvictedEntriesError
from weightcast.log.lease_file import consume_leases, create_table_id, save_leases
from weightcast.log.lease_holder import USABLE_LEASE_FRACTION
from weightcast.log.lease_table import UNKNOWN_HOLDER_ID
from weightcast.log.reads import read_page
from weightcast.log.recovery import Recovery, catch_up, record_checkpoint, resolve_next_version
from weightcast.log.replica import DURABLE_REQUEST_TYPES, Replica
from weightcast.log.rounds import Backoff, Operation, Quorum, ResultT, run_round
from weightcast.log.storage import LogStorage
from weightcast.system.randomness import private_random
from weightcast.system.runtime import get_boot_seconds, wait_for_event
from weightcast.system.tasks import detect_write_stall, run_all
from weightcast.system.threads import ThreadPool
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Reply, Role, Router

logger = logging.getLogger(__name__)

RECOVERY_ATTEMPT_SECONDS = 300.0
REPAIR_INTERVAL_SECONDS = 1.0
REPAIR_ATTEMPT_SECONDS = 30.0
CORRUPTION_ATTEMPT_SECONDS = 5.0  # It delays the next repair.
# How long an entry stays undecided before an origin competes with its publisher to decide it.
RESOLUTION_DELAY_SECONDS = 0.2
PEER_RECOVERY_TIMEOUT_SECONDS = 5.0
LEASE_HEARTBEAT_TIMEOUT_SECONDS = 1.5
ARCHIVE_IMPORT_REASON = "the origin is reading the log and the revocations from the archive"

_FLEET_REQUEST_TYPES = (
    messages.ReadSettings,
    messages.ReadTail,
    messages.ReadEntries,
    messages.FindRequest,
    messages.ReadEpochs,
    messages.ConfirmIncarnation,
    messages.ReleaseLease,
    messages.RemoveHost,
    messages.ConfirmRevocations,
)


def _wait_for_peer_recovery(origin_count: int) -> Operation[None]:
    request, indexes = messages.ReadReplicaState(None), range(origin_count)
    while True:
        states = yield from run_round(request, messages.ReplicaState, indexes, lambda _: False)
        if sum(s.is_active or s.has_saved_leases for s in states.values()) == origin_count:
            return
        yield Backoff("a peer is recovering")


class LogService:
    """`address` is this origin's entry in the origin list; the caller locks `data_directory`."""

    def __init__(
        self, address: str, data_directory: Path, router: Router, peers: OriginConnections
    ) -> None:
        # Whether this origin has fsynced everything that is needed to rebuild the version.
        self.can_accept: Callable[[LogEntry], bool] = lambda _: False
        # The same for a chosen entry and the archive on this origin's disk. It starts no refill.
        self.has_content: Callable[[LogEntry], bool] = lambda _: True
        # With an archive URL: learns the archived entries and revocations, and calls
        # `set_archived_version`. The replica is inactive until that has succeeded.
        self.import_archive: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        # For a lease on the given version. Finite while a new cluster or a copy may have taken
        # over the archive, and 0 once one has.
        self.get_max_lease_seconds: Callable[[int], float] = lambda _: math.inf
        # With an archive URL: waits until a restore would find `highest_epoch` there.
        self.archive_epoch: Callable[[], Awaitable[None]] | None = None
        self.heartbeat_requested = asyncio.Event()
        self.heartbeat_version = 0.0  # A lease on a lower version waits for `next_heartbeat`.
        self.next_heartbeat = asyncio.Event()  # Each heartbeat replaces it, writes, and sets it.
        self.archiving_requested = asyncio.Event()  # By a new chosen entry.
        self.write_error = ""  # Why the last write of the log failed.
        self._archived_version = 0
        self._is_superseded = False  # Recovery has found another cluster's claim on the archive.
        self._own_index = peers.config.origins.index(address)
        self._peers = peers
        self._data_directory = data_directory
        saved_leases, table_id = consume_leases(data_directory)
        self.lease_table_id = table_id or create_table_id(data_directory)
        self._has_loaded_leases = saved_leases is not None
        self._storage = storage = LogStorage(data_directory)
        if (settings := storage.acceptor.settings) and settings.origin_count != len(peers):
            storage.close()
            raise ConfigurationError(
                f"the origin list has {len(peers)} addresses but {data_directory} belongs to a "
                f"cluster of {settings.origin_count} origins"
            )
        self._replica = Replica(
            origin_count=len(peers),
            incarnation=secrets.token_hex(16),
            acceptor=storage.acceptor,
            entries=storage.entries,
            clock=get_boot_seconds,
            can_accept=lambda entry: self.can_accept(entry),
            evicted=storage.evicted,
            saved_leases=saved_leases,
        )
        self._recovery = Recovery(self._replica, self._own_index)
        self._storage_thread = ThreadPool(1, thread_name_prefix="log-storage")
        self._storage_lock = asyncio.Lock()
        self._saved_acceptor = storage.acceptor
        self._saved_version = self._replica.head_version
        self._announced_version = get_version(self.head)
        self._corrupt_versions: range | None = None
        self._announced_request = 0
        self._announced_revocations = self.revoked_versions
        self._is_revocation_deferred = False  # Since the last repair.
        self._head_callbacks: list[Callable[[], object]] = []
        self._watchers: set[Connection] = set()
        self._repair_requested = asyncio.Event()
        self._checkpoint_requested = asyncio.Event()
        self._logged_wait_cause = ""
        for fleet_type in _FLEET_REQUEST_TYPES:
            router.add(fleet_type, self._handle_read_request)
        for durable_type in DURABLE_REQUEST_TYPES:
            router.add(durable_type, self._handle_durable_request, Role.PUBLISH)
        router.add(messages.ReadReplicaState, self._handle_read_request, Role.PUBLISH)
        router.add(messages.AcquireLease, self._handle_lease_request)
        router.add(messages.WatchLog, self._add_watcher)

    @property
    def is_active(self) -> bool:
        """Whether recovery has finished. Until then the other properties may be outdated."""
        return self._replica.is_active

    @property
    def has_found_active_quorum(self) -> bool:
        """Whether this origin joins a running cluster, rather than starts with its peers."""
        return self._recovery.has_found_active_quorum

    @property
    def inactive_reason(self) -> str:
        return self._replica.inactive_reason

    @property
    def settings(self) -> ClusterSettings | None:
        return self._replica.acceptor.settings

    @property
    def head(self) -> LogEntry | None:
        """The newest entry that clients may see."""
        version = self._replica.head_version
        if self._has_archive_url and version > self._archived_version:
            version -= 1  # Origins accept an entry only after its parent is archived.
        return self._replica.get_entries(range(version, version + 1))[0] if version else None

    @property
    def chosen_version(self) -> int:
        """The head's version, or the next one while that waits to be archived."""
        return self._replica.head_version

    @property
    def _has_archive_url(self) -> bool:
        return bool(self.settings and self.settings.archive_url)

    @property
    def highest_epoch(self) -> int:
        return self._replica.acceptor.epoch

    @property
    def revoked_versions(self) -> tuple[int, ...]:
        return self._replica.acceptor.revoked_versions

    @property
    def saved_revoked_versions(self) -> tuple[int, ...]:
        return self._saved_acceptor.revoked_versions

    @property
    def lease_count(self) -> int:
        return len(self._replica.leases)

    def describe_lease_wait(self) -> str:
        """Name the leases that a publish waits for; return an empty string if none does."""
        leases = self._replica.leases
        is_pending = leases.requested_version > self._replica.head_version
        return leases.describe_wait(leases.requested_version) if is_pending else ""

    def describe_unsaved_revocation(self) -> str:
        """Name a revocation that a backup would lack; return an empty string if there is none."""
        version = max(self.revoked_versions, default=-1)
        if version < self._saved_version or version in self._saved_acceptor.revoked_versions:
            return ""
        return f"the origin stores the revocation of version {version} once it has later weights"

    def summarize_leases(self) -> list[messages.LeaseRecord]:
        """Return at most one lease and one host record, which cover all and their renewals."""
        replica = self._replica
        lease_seconds, host_seconds = self._compute_record_seconds()
        return [
            messages.LeaseRecord(
                holder_id="",
                sequence=0,
                version=min(record.version for record in records),
                remaining_seconds=max(seconds, *(record.remaining_seconds for record in records)),
            )
            for records, seconds in (
                (replica.leases.get_records(), lease_seconds),
                (replica.hosts.get_records(), host_seconds),
            )
            if records
        ]

    def _compute_record_seconds(self) -> tuple[float, float]:
        """Return the longest durations of this cluster's own leases and host records."""
        settings = self.settings
        assert settings is not None, "only an initialized replica has leases"
        host_seconds = (settings.lease_seconds + settings.max_pin_seconds) / USABLE_LEASE_FRACTION
        return settings.lease_seconds, host_seconds

    @property
    def has_unknown_hosts(self) -> bool:
        """Whether a recent recovery, here or on a peer, has found the lease tables incomplete."""
        return any(
            item.holder_id == UNKNOWN_HOLDER_ID for item in self._replica.hosts.get_records()
        )

    def assume_unknown_hosts(self) -> None:
        self._replica.assume_unknown_hosts()

    def assume_leases(self, records: list[messages.LeaseRecord]) -> None:
        """Omit the records that the unknown leases and hosts already cover."""
        if self.has_unknown_hosts:
            lease_seconds, host_seconds = self._compute_record_seconds()
            records = [
                record
                for record in records
                if record.remaining_seconds
                > (host_seconds if record.version < 0 else lease_seconds)
            ]
        self._replica.leases.merge(records)
        self._replica.hosts.merge_records(records)

    def get_update_id(self, version: int) -> str:
        """`version` must be between 1 and the head's."""
        return self._replica.get_update_id(version)

    def get_original_version(self, version: int) -> int:
        return self._replica.get_original_version(version)

    def find_version(self, update_id: str) -> int | None:
        """Return the highest version that names `update_id`. It may scan every version."""
        return self._replica.find_update_version(update_id)

    async def read_entry(self, version: int) -> LogEntry:
        """`version` must be between 1 and `chosen_version`."""
        try:
            return self._replica.get_entries(range(version, version + 1))[0]
        except EvictedEntriesError as error:
            return (await self._load_entries(error.versions))[0]

    async def learn_entries(self, entries: Iterable[LogEntry]) -> None:
        """Store entries that are known to be chosen, in ascending order."""
        for entry in entries:
            self._replica.learn_entry(entry)
        self._adopt_head_epoch()
        self._announce_changes()
        await self._save_replica()

    def set_archived_version(self, version: int) -> None:
        self._archived_version = version
        self._announce_changes()

    async def wait_for_heartbeat(self) -> bool:
        """Return whether one with the present leases and epoch was stored before the timeout."""
        self.heartbeat_requested.set()
        return await wait_for_event(self.next_heartbeat, LEASE_HEARTBEAT_TIMEOUT_SECONDS)

    def adopt_epoch(self, epoch: int) -> None:
        if epoch > self.highest_epoch:
            self._replica.acceptor = replace(self._replica.acceptor, epoch=epoch)

    def learn_revocations(self, versions: Iterable[int]) -> None:
        self._replica.learn_revocations(versions)
        self._announce_changes()

    def get_undecided_entries(self) -> list[LogEntry]:
        """Return the accepted entries that may yet be chosen. Their weights must be kept."""
        accepted = self._replica.acceptor.accepted
        return [accepted.entry] if accepted else []

    def add_head_callback(self, callback: Callable[[], object]) -> None:
        """Call `callback`, while active, whenever the head has advanced."""
        self._head_callbacks.append(callback)

    async def run(self) -> None:
        quorum = Quorum(await self._recover())
        await run_all([self._repair_forever(quorum), self._record_checkpoints(quorum)])

    def close(self) -> None:
        self._storage_thread.shutdown()
        acceptor, new_entries = self._select_state_to_save()
        # Weights may have arrived since the last save, or a revocation from the peers.
        if self.is_active and (new_entries or acceptor != self._saved_acceptor):
            with contextlib.suppress(WeightcastError):
                self._storage.save_state(acceptor, new_entries)
        self._storage.close()
        was_active = self.is_active  # Otherwise a copy may outlive the leases that it has assumed.
        leases = self._replica.stop_voting()
        if leases is not None and (was_active or self._has_loaded_leases):
            save_leases(self._data_directory, leases, self.lease_table_id)

    def _handle_read_request(
        self, connection: Connection, request: msgspec.Struct
    ) -> Reply | Awaitable[Reply]:
        # The error means that nothing was published, and no proposal precedes these requests.
        if (
            self._is_superseded
            and connection.role is Role.PUBLISH
            and isinstance(request, messages.ReadSettings | messages.ReadTail)
        ):
            raise PublisherFencedError(self.inactive_reason)
        try:
            return self._hide_unarchived_entry(self._replica.handle_request(request))
        except EvictedEntriesError:
            return self._handle_with_storage(request)

    def _handle_lease_request(
        self, _: Connection, request: messages.AcquireLease
    ) -> Reply | Awaitable[Reply]:
        max_lease_seconds = self._require_lease_seconds(request.version)
        vote = self._replica.handle_request(request)
        assert isinstance(vote, messages.Vote), f"unexpected {vote=}"
        if vote.outcome is messages.Outcome.GRANTED and request.version < self.heartbeat_version:
            return self._reply_after_heartbeat(vote, request.version)
        return replace(vote, max_lease_seconds=max_lease_seconds)

    async def _reply_after_heartbeat(self, vote: messages.Vote, version: int) -> Reply:
        """A cluster that continues the archive waits only for the version that heartbeats name."""
        if not await self.wait_for_heartbeat():
            # An outage of the storage delays no later grant.
            self.heartbeat_version = min(self.heartbeat_version, version)
        return replace(vote, max_lease_seconds=self._require_lease_seconds(version))

    def _require_lease_seconds(self, version: int) -> float:
        if (max_lease_seconds := self.get_max_lease_seconds(version)) <= 0:
            raise NotReadyError("the cluster has lost its archive, or checks that after a pause")
        return max_lease_seconds

    async def _handle_with_storage(self, request: msgspec.Struct) -> Reply:
        """Return the replica's reply. It suspends only if that needs evicted entries."""
        loaded_entries: dict[int, LogEntry] = {}
        while True:
            try:
                reply = self._replica.repeat_request(request, loaded_entries)
                return self._hide_unarchived_entry(reply)
            except EvictedEntriesError as error:
                versions = error.versions
            loaded_entries.update(zip(versions, await self._load_entries(versions), strict=True))

    def _hide_unarchived_entry(self, reply: Reply) -> Reply:
        """Votes still name it, so a publisher waits for the archive before it reports success."""
        if isinstance(reply, messages.LogTail):
            return replace(reply, head=self.head)
        if isinstance(reply, messages.EntryPage):
            version = get_version(self.head)
            entries = tuple(entry for entry in reply.entries if entry.version <= version)
            return messages.EntryPage(version, entries)
        return reply

    def _adopt_head_epoch(self) -> None:
        """A new publisher must exceed the epoch of entries that came from the archive."""
        if (head := self._replica.head) is not None:
            self.adopt_epoch(head.publisher_epoch)

    async def _load_entries(self, versions: range) -> list[LogEntry]:
        try:
            return await self._call_storage(self._storage.read_entries, versions)
        except ChecksumMismatchError:
            self._corrupt_versions = versions
            raise

    async def _handle_durable_request(self, _: Connection, request: msgspec.Struct) -> Reply:
        if isinstance(request, messages.Prepare | messages.DiscardProposals):
            await self._require_saved_entry(get_version(request.parent))
        reply = await self._handle_with_storage(request)
        self._announce_changes()  # A chosen entry is final, so its notice need not wait for fsync.
        if isinstance(request, messages.RevokeVersion) and isinstance(reply, messages.Vote):
            self._is_revocation_deferred = reply.outcome is messages.Outcome.DEFERRED
            if request.version not in self.revoked_versions:  # The next entry is missing.
                self._repair_requested.set()
        if self._replica.is_behind:
            self._repair_requested.set()
        await self._save_replica()
        if isinstance(request, messages.AcquireEpoch) and self.archive_epoch is not None:
            await self.archive_epoch()
        if isinstance(request, messages.RevokeVersion):  # Last, so that `/health` reports it.
            await self._require_saved_entry(request.version + 1)
        return reply

    async def _require_saved_entry(self, version: int) -> None:
        """Refuse a vote that would write the chosen entry of `version` before its weights."""
        if self.is_active and self._saved_version < version <= self._replica.head_version:
            await self._save_replica()
            if self._saved_version < version:
                raise NotReadyError(f"the origin has not stored the weights of version {version}")

    async def _save_replica(self) -> None:
        """Return once the replica's present votes, or later ones, are durable."""
        async with self._storage_lock:
            acceptor, new_entries = self._select_state_to_save()
            if new_entries or acceptor != self._saved_acceptor:
                try:
                    with detect_write_stall(self._record_stall):
                        await self._call_storage(self._storage.save_state, acceptor, new_entries)
                except WeightcastError as error:
                    self.write_error = str(error)
                    raise
                self.write_error = ""
                self._saved_acceptor = acceptor
                self._saved_version += len(new_entries)
                self._checkpoint_requested.set()
                self._replica.evict_entries(self._saved_version - RESIDENT_ENTRY_COUNT)

    def _record_stall(self) -> None:
        self.write_error = f"a write of the log in {self._data_directory} has stalled"

    def _select_state_to_save(self) -> tuple[messages.AcceptorState, list[LogEntry]]:
        """Omit the last entries while their weights are missing, so that a backup has its head's.

        The majority that accepted those entries has stored them. The revocations that need them
        are omitted too: this origin has learned those from its peers, and has not voted for them.
        """
        replica, acceptor, saved = self._replica, self._replica.acceptor, self._saved_acceptor
        entries = replica.get_entries(range(self._saved_version + 1, replica.head_version + 1))
        if (
            not replica.is_active
            or self._has_archive_url
            or acceptor.promised != messages.Ballot()
            or len(entries) >= messages.MAX_PAGE_ENTRY_COUNT
        ):
            return acceptor, entries
        count, min_count = len(entries), int(saved.accepted is not None)
        while count > min_count and not self.has_content(entries[count - 1]):
            count -= 1
        if count == len(entries):
            return acceptor, entries
        last_version = self._saved_version + count
        versions = tuple(
            v for v in acceptor.revoked_versions if v < last_version or v in saved.revoked_versions
        )
        state = replace(
            acceptor if count else saved, epoch=acceptor.epoch, epoch_grants=acceptor.epoch_grants
        )
        return replace(state, revoked_versions=versions), entries[:count]

    async def _save_full_page(self) -> None:
        """Bound the memory of a replica that learns many entries in one operation."""
        if self._replica.head_version - self._saved_version >= messages.MAX_PAGE_ENTRY_COUNT:
            await self._save_replica()

    def _call_storage(
        self, method: Callable[..., ResultT], *arguments: object
    ) -> Awaitable[ResultT]:
        return asyncio.get_running_loop().run_in_executor(self._storage_thread, method, *arguments)

    async def _recover(self) -> ClusterSettings:
        replica = self._replica
        if self._has_archive_url and replica.head is None:
            # After an interrupted `init`, imported entries would make the peers' logs seem lost.
            await self._repeat_recovery_step(self._wait_for_peers)
            # Recovery takes an empty log to have no leases, which a restore would make false.
            await self._repeat_recovery_step(self._recover_from_archive)
        await self._repeat_recovery_step(self._recover_from_peers)
        if self._has_archive_url:
            replica.has_saved_leases = True  # Its table is now as complete as an active one's.
            if replica.head is None:
                # A peer of a new cluster that finds imported entries would assume unknown leases.
                waiting = _wait_for_peer_recovery(len(self._peers))
                with contextlib.suppress(WeightcastError):
                    await run_operation(self._peers, waiting, "wait", PEER_RECOVERY_TIMEOUT_SECONDS)
            await self._repeat_recovery_step(self._recover_from_archive)
        replica.is_active = True
        settings = replica.acceptor.settings
        assert settings is not None, "recovery finished without settings"
        logger.info(
            "log recovered: cluster_id=%s head_version=%d epoch=%d",
            settings.cluster_id,
            replica.head_version,
            replica.acceptor.epoch,
        )
        self._notify_watchers(self._watchers)
        self._announce_changes()
        return settings

    async def _repeat_recovery_step(self, step: Callable[[], Awaitable[None]]) -> None:
        """Return once `step` has succeeded and its result is durable."""
        while True:
            try:
                await step()
                return await self._save_replica()
            except WeightcastError as error:
                self._replica.inactive_reason = str(error)
                self._is_superseded = isinstance(error, PublisherFencedError)
                self._log_wait(str(error))
                await asyncio.sleep(REPAIR_INTERVAL_SECONDS)

    async def _wait_for_peers(self) -> None:
        waiting = self._recovery.wait_for_peers()
        await run_operation(
            self._peers, waiting, "recover", RECOVERY_ATTEMPT_SECONDS, self._log_wait
        )
        self._replica.inactive_reason = ARCHIVE_IMPORT_REASON

    async def _recover_from_peers(self) -> None:
        await run_operation(
            self._peers,
            self._recovery.recover_state(),
            "recover",
            RECOVERY_ATTEMPT_SECONDS,
            self._log_wait,
            self._save_full_page,
        )
        if self._has_archive_url:
            self._replica.inactive_reason = ARCHIVE_IMPORT_REASON

    async def _recover_from_archive(self) -> None:
        await self.import_archive()
        self._adopt_head_epoch()

    async def _repair_forever(self, quorum: Quorum) -> None:
        """Fetch the entries that this origin missed, and decide those that a publisher left."""
        replica = self._replica
        undecided_version = None
        while True:
            self._repair_requested.clear()
            try:
                if undecided_version == replica.head_version + 1:
                    resolution = resolve_next_version(replica, quorum, secrets.token_hex(16))
                    await self._run_repair(resolution, "decide")
                is_undecided = await self._run_repair(catch_up(replica, quorum), "catch up")
                undecided_version = replica.head_version + 1 if is_undecided else None
                self._announce_changes()
                await self._save_replica()
                await self._replace_corrupt_entries(quorum)
            except WeightcastError as error:
                undecided_version = None
                self._log_wait(str(error))
            replica.leases.remove_expired()
            replica.hosts.remove_expired()
            if self._is_revocation_deferred:  # A confirmation expires with its host's record.
                self._is_revocation_deferred = False
                self._notify_watchers(self._watchers)
            seconds = RESOLUTION_DELAY_SECONDS if undecided_version else REPAIR_INTERVAL_SECONDS
            await wait_for_event(self._repair_requested, seconds * private_random.uniform(0.5, 1.5))

    async def _record_checkpoints(self, quorum: Quorum) -> None:
        """The next vote, repair or stop stores each one."""
        while True:
            self._checkpoint_requested.clear()
            if self._replica.acceptor.checkpoint.version < self._saved_version:
                recording = record_checkpoint(self._replica, quorum, self._saved_version)
                with contextlib.suppress(WeightcastError):
                    await self._run_repair(recording, "record a checkpoint")
            await wait_for_event(self._checkpoint_requested, REPAIR_INTERVAL_SECONDS)

    async def _run_repair(self, operation: Operation[ResultT], description: str) -> ResultT:
        return await run_operation(
            self._peers,
            operation,
            description,
            REPAIR_ATTEMPT_SECONDS,
            before_round=self._save_full_page,
        )

    async def _replace_corrupt_entries(self, quorum: Quorum) -> None:
        """Store a peer's copy of the evicted entries that could not be read."""
        if (versions := self._corrupt_versions) is None:
            return
        logger.error(
            "replacing corrupt log entries: first_version=%d count=%d", versions[0], len(versions)
        )
        try:
            reading = read_page(quorum, versions[0], versions[-1])
            entries = await run_operation(self._peers, reading, "read", CORRUPTION_ATTEMPT_SECONDS)
        finally:
            self._corrupt_versions = None  # Also after this origin's own failure to answer.
        for entry in entries:
            self._replica.learn_entry(entry)  # Raises if it differs from the chosen one.
        async with self._storage_lock:
            await self._call_storage(self._storage.save_state, self._saved_acceptor, entries)

    def _announce_changes(self) -> None:
        replica = self._replica
        if not replica.is_active:
            return
        head_version = get_version(self.head)
        has_new_head = head_version > self._announced_version
        requested_version = replica.leases.requested_version
        has_revocation = self.revoked_versions != self._announced_revocations
        self._announced_revocations = self.revoked_versions
        if head_version < replica.head_version:
            self.archiving_requested.set()
        if has_new_head or has_revocation or requested_version > self._announced_request:
            self._notify_watchers(self._watchers)
        self._announced_version = head_version
        self._announced_request = requested_version
        if has_new_head:
            for callback in self._head_callbacks:
                callback()

    def _add_watcher(self, connection: Connection, _: messages.WatchLog) -> None:
        if connection not in self._watchers:
            self._watchers.add(connection)
            connection.add_close_callback(lambda: self._watchers.discard(connection))
        self._notify_watchers({connection})

    def _notify_watchers(self, watchers: set[Connection]) -> None:
        if self.is_active and self.settings is not None:
            requested_version = self._replica.leases.requested_version
            notice = messages.LogNotice(
                self.settings.cluster_id, self.head, requested_version, self.revoked_versions
            )
            for connection in watchers:
                connection.send(notice)

    def _log_wait(self, cause: str) -> None:
        if cause != self._logged_wait_cause:
            self._logged_wait_cause = cause
            logger.info("log is waiting: cause=%r", cause)
