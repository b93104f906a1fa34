"""Connects an origin's log replica to the network, the disk and the clock."""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path

import msgspec

from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    WeightcastError,
)
from weightcast.log import messages
from weightcast.log.driver import run_operation
from weightcast.log.entry import ClusterSettings, LogEntry, get_version
from weightcast.log.evicted_entries import RESIDENT_ENTRY_COUNT, EvictedEntriesError
from weightcast.log.lease_file import consume_leases
from weightcast.log.reads import read_page
from weightcast.log.recovery import Recovery, catch_up, resolve_next_version
from weightcast.log.replica import DURABLE_REQUEST_TYPES, Replica
from weightcast.log.rounds import Operation, Quorum, ResultT
from weightcast.log.storage import LogStorage
from weightcast.origin.log.archive_gate import ArchiveGate
from weightcast.origin.log.lease_service import LeaseService
from weightcast.origin.log.notifier import LogNotifier
from weightcast.origin.log.registry_service import RegistryService
from weightcast.system.idle import create_executor, wait_for_poll
from weightcast.system.randomness import private_random
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import detect_write_stall, run_all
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

_FLEET_REQUEST_TYPES = (
    messages.ReadSettings,
    messages.ReadTail,
    messages.ReadEntries,
    messages.FindRequest,
    messages.ReadRegistry,
    messages.ConfirmIncarnation,
)


class LogService:
    """`address` is this origin's entry in the origin list; the caller locks `data_directory`.

    `can_accept(entry)` says whether this origin has fsynced all that rebuilds the entry's version.
    """

    def __init__(
        self,
        address: str,
        data_directory: Path,
        router: Router,
        peers: OriginConnections,
        can_accept: Callable[[LogEntry], bool],
    ) -> None:
        self.write_error = ""  # Why the last write of the log failed.
        self._own_index = peers.config.origins.index(address)
        self._peers = peers
        self._data_directory = data_directory
        saved_table = consume_leases(data_directory)
        self._storage = storage = LogStorage(data_directory)
        if (settings := storage.acceptor.settings) and settings.origin_count != len(peers):
            storage.close()
            raise ConfigurationError(
                f"the origin list has {len(peers)} addresses but {data_directory} belongs to a "
                f"cluster of {settings.origin_count} origins; `weightcast restore --origin-count` "
                "changes that"
            )
        self._replica = Replica(
            origin_count=len(peers),
            incarnation=secrets.token_hex(16),
            acceptor=storage.acceptor,
            entries=storage.entries,
            clock=get_boot_seconds,
            can_accept=can_accept,
            evicted=storage.evicted,
            saved_leases=saved_table.records,
            birth_time_ns=storage.birth_time_ns,
        )
        self._recovery = Recovery(self._replica, self._own_index)
        self._notifier = LogNotifier(self._replica, router, lambda: self.head)
        self.leases = LeaseService(
            self._replica, data_directory, saved_table, router, self._notifier
        )
        self.archive = ArchiveGate(
            self._replica,
            self._recovery,
            peers,
            self._announce_changes,
            self._repeat_recovery_step,
        )
        self._storage_thread = create_executor(1, "log-storage")
        self._storage_lock = asyncio.Lock()
        self._saved_acceptor = storage.acceptor
        self._saved_version = self._replica.head_version
        self._announced_version = get_version(self.head)
        self._corrupt_versions: range | None = None
        self._announced_request = 0
        self._announced_pin_limit = self._replica.pin_limit
        self._registry_service = RegistryService(self._replica, peers)
        self._head_callbacks: list[Callable[[], object]] = []
        self._change_callbacks: list[Callable[[], object]] = []
        self._is_revocation_deferred = False  # Since the last repair.
        self._repair_requested = asyncio.Event()
        self._is_recovery_skipped = asyncio.Event()
        self._logged_wait_cause = ""
        for fleet_type in _FLEET_REQUEST_TYPES:
            router.add(fleet_type, self._handle_read_request)
        for durable_type in DURABLE_REQUEST_TYPES:
            router.add(durable_type, self._handle_durable_request, Role.PUBLISH)
        router.add(messages.ReadReplicaState, self._handle_read_request, Role.PUBLISH)

    @property
    def is_active(self) -> bool:
        """Whether recovery has finished. Until then the other properties may be outdated."""
        return self._replica.is_active

    @property
    def is_disk_copied(self) -> bool:
        return self._replica.is_disk_copied

    @property
    def inactive_reason(self) -> str:
        return self._replica.inactive_reason

    @property
    def settings(self) -> ClusterSettings | None:
        """As `init` stored them."""
        return self._replica.acceptor.settings

    @property
    def live_settings(self) -> ClusterSettings | None:
        return self._replica.live_settings

    @property
    def peak_pin_seconds(self) -> float:
        return self._replica.peak_pin_seconds

    @property
    def registry(self) -> messages.RegistryState:
        return self._replica.acceptor.registry

    @property
    def saved_registry_ballot(self) -> messages.Ballot:
        return self._saved_acceptor.registry.latest.ballot

    @property
    def head(self) -> LogEntry | None:
        """The newest entry that clients may see."""
        return self.archive.visible_head

    @property
    def chosen_version(self) -> int:
        """The head's version, or the next one while that waits to be archived."""
        return self._replica.head_version

    @property
    def highest_epoch(self) -> int:
        return self._replica.acceptor.epoch

    @property
    def revoked_versions(self) -> tuple[int, ...]:
        return self._replica.acceptor.revoked_versions

    @property
    def saved_version(self) -> int:
        return self._saved_version

    @property
    def saved_revoked_versions(self) -> tuple[int, ...]:
        return self._saved_acceptor.revoked_versions

    @property
    def models(self) -> tuple[str, ...]:
        """The named models that the replica has stored."""
        return self._saved_acceptor.models

    async def store_models(self, names: Iterable[str]) -> None:
        self._replica.learn_models(names)
        await self.save_replica()

    def announce_named_models(self) -> list[str]:
        return self._notifier.announce_named_models()

    def skip_recovery(self) -> None:
        """The caller knows that no earlier replica on this origin has voted or granted a lease."""
        self._is_recovery_skipped.set()

    def list_versions(self, versions: range, max_count: int | None = None) -> list[int]:
        """Return those of `versions` that are chosen. The cost ignores the skipped numbers."""
        return self._replica.list_versions(versions, max_count)

    def get_update_id(self, version: int) -> str:
        """`version` must be between 1 and the head's. It is empty for a skipped number."""
        return self._replica.get_update_id(version)

    def get_original_version(self, version: int) -> int:
        return self._replica.get_original_version(version)

    def find_version(self, update_id: str) -> int | None:
        """Return the highest version that names `update_id`. It may scan every version."""
        return self._replica.find_update_version(update_id)

    async def read_entry(self, version: int) -> LogEntry:
        """`version` must be chosen."""
        try:
            return self._replica.get_entries(range(version, version + 1))[0]
        except EvictedEntriesError as error:
            return (await self._load_entries(error.versions))[0]

    async def read_entries(self, versions: range, max_bytes: int) -> list[LogEntry]:
        """`versions` starts and ends with chosen ones. Return none if they exceed `max_bytes`."""
        count = len(self.list_versions(versions))
        if sum(self._replica.list_entry_sizes(versions[0], count)) > max_bytes:
            return []
        await self.save_replica()
        return await self._load_entries(versions)

    async def learn_entries(self, entries: Iterable[LogEntry]) -> None:
        """Store entries that are known to be chosen, in ascending order."""
        for entry in entries:
            self._replica.learn_entry(entry)
        self.archive.adopt_head_epoch()
        self._announce_changes()
        await self.save_replica()

    def learn_revocations(self, versions: Iterable[int]) -> None:
        self._replica.learn_revocations(versions)
        self._announce_changes()

    def learn_registry(self, state: messages.RegistryState) -> None:
        self._replica.learn_registry(state)
        self._repair_requested.set()

    def get_undecided_entries(self) -> list[LogEntry]:
        """Return the accepted entries that may yet be chosen. Their weights must be kept."""
        accepted = self._replica.acceptor.accepted
        return [accepted.entry] if accepted else []

    def add_head_callback(self, callback: Callable[[], object]) -> None:
        """Call `callback`, while active, whenever the head has advanced."""
        self._head_callbacks.append(callback)

    def add_change_callback(self, callback: Callable[[], object]) -> None:
        """Call `callback`, while active, at activation and after each new head or revocation."""
        self._change_callbacks.append(callback)

    async def run(self) -> None:
        settings = await self._recover()
        await run_all(
            [self._repair_forever(Quorum(settings)), self._registry_service.run(settings)]
        )

    def close(self) -> None:
        self._storage_thread.shutdown()
        acceptor, new_entries = self._get_unsaved_state()
        if self.is_active and (new_entries or acceptor != self._saved_acceptor):
            with contextlib.suppress(WeightcastError):
                self._storage.save_state(acceptor, new_entries)
        self._storage.close()
        self.leases.close()

    def _handle_read_request(
        self, connection: Connection, request: msgspec.Struct
    ) -> Reply | Awaitable[Reply]:
        self.archive.check_request(connection, request)
        try:
            return self.archive.hide_unarchived_entry(self._replica.handle_request(request))
        except EvictedEntriesError:
            return self._handle_with_storage(request)

    async def _handle_with_storage(self, request: msgspec.Struct) -> Reply:
        """Return the replica's reply. It suspends only if that needs evicted entries."""
        loaded_entries: dict[int, LogEntry] = {}
        while True:
            try:
                reply = self._replica.repeat_request(request, loaded_entries)
                return self.archive.hide_unarchived_entry(reply)
            except EvictedEntriesError as error:
                versions = error.versions
            loaded_entries |= {e.version: e for e in await self._load_entries(versions)}

    async def _load_entries(self, versions: range) -> list[LogEntry]:
        try:
            return await self._call_storage(self._storage.read_entries, versions)
        except ChecksumMismatchError:
            self._corrupt_versions = versions
            raise

    async def _handle_durable_request(
        self, connection: Connection, request: msgspec.Struct
    ) -> Reply:
        self.archive.check_request(connection, request)
        reply = await self._handle_with_storage(request)
        self._announce_changes()  # A chosen entry is final, so its notice need not wait for fsync.
        if isinstance(request, messages.RevokeVersion) and isinstance(reply, messages.Vote):
            self._is_revocation_deferred |= reply.outcome is messages.Outcome.DEFERRED
            if request.version not in self.revoked_versions:  # The next entry is missing.
                self._repair_requested.set()
        if self._replica.is_behind:
            self._repair_requested.set()
        await self.save_replica()
        await self.archive.confirm_request(request)
        return reply

    async def save_replica(self) -> None:
        """Return once the replica's present votes, or later ones, are durable."""
        async with self._storage_lock:
            acceptor, new_entries = self._get_unsaved_state()
            if new_entries or acceptor != self._saved_acceptor:
                try:
                    with detect_write_stall(self._record_stall):
                        await self._call_storage(self._storage.save_state, acceptor, new_entries)
                except WeightcastError as error:
                    self.write_error = str(error)
                    raise
                self.write_error = ""
                self._saved_acceptor = acceptor
                if new_entries:
                    self._saved_version = new_entries[-1].version
                self._replica.evict_entries(self._saved_version - RESIDENT_ENTRY_COUNT)

    def _record_stall(self) -> None:
        self.write_error = f"a write of the log in {self._data_directory} has stalled"

    def _get_unsaved_state(self) -> tuple[messages.AcceptorState, list[LogEntry]]:
        versions = range(self._saved_version + 1, self._replica.head_version + 1)
        return self._replica.acceptor, self._replica.get_entries(versions)

    async def _save_full_page(self) -> None:
        """Bound the memory of a replica that learns many entries in one operation."""
        if self._replica.head_version - self._saved_version > RESIDENT_ENTRY_COUNT:
            await self.save_replica()

    def _call_storage(
        self, method: Callable[..., ResultT], *arguments: object
    ) -> Awaitable[ResultT]:
        return asyncio.get_running_loop().run_in_executor(self._storage_thread, method, *arguments)

    async def _recover(self) -> ClusterSettings:
        replica = self._replica
        await self._repeat_recovery_step(self._recover_from_peers)
        await self.archive.complete_recovery()
        replica.is_active = True
        settings = replica.acceptor.settings
        assert settings is not None, "recovery finished without settings"
        logger.info(
            "log recovered: cluster_id=%s head_version=%d epoch=%d",
            settings.cluster_id,
            replica.head_version,
            replica.acceptor.epoch,
        )
        self._announce_changes(is_first=True)
        return settings

    async def _repeat_recovery_step(self, step: Callable[[], Awaitable[None]]) -> None:
        """Return once `step` has succeeded and its result is durable."""
        while True:
            try:
                await step()
                return await self.save_replica()
            except WeightcastError as error:
                self._replica.inactive_reason = str(error)
                self.archive.record_recovery_error(error)
                self._log_wait(str(error))
                await asyncio.sleep(REPAIR_INTERVAL_SECONDS)

    async def _recover_from_peers(self) -> None:
        operation = run_operation(
            self._peers,
            self._recovery.recover_state(),
            "recover",
            RECOVERY_ATTEMPT_SECONDS,
            self._log_wait,
            self._save_full_page,
        )
        try:
            async with asyncio.TaskGroup() as tasks:
                recovery = tasks.create_task(operation)
                skip = tasks.create_task(self._is_recovery_skipped.wait())
                recovery.add_done_callback(lambda _: skip.cancel())
                skip.add_done_callback(lambda _: recovery.cancel())
        except* WeightcastError as errors:
            raise errors.exceptions[0] from None
        if recovery.cancelled():
            assert self.settings is not None, "a new model has no settings"
            self._replica.merge_states(self.settings, [], has_every_lease=True)
            self._recovery.has_found_active_quorum = True  # It joins a model that others start.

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
                await self.save_replica()
                await self._replace_corrupt_entries(quorum)
            except WeightcastError as error:
                undecided_version = None
                self._log_wait(str(error))
            self.leases.remove_expired()
            if self._is_revocation_deferred:
                self._is_revocation_deferred = False
                self._notifier.notify_unconfirmed_watchers()
            seconds = RESOLUTION_DELAY_SECONDS if undecided_version else REPAIR_INTERVAL_SECONDS
            await wait_for_poll(seconds * private_random.uniform(0.5, 1.5), self._repair_requested)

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

    def _announce_changes(self, is_first: bool = False) -> None:
        replica = self._replica
        if not replica.is_active:
            return
        head_version = get_version(self.head)
        has_new_head = head_version > self._announced_version
        requested_version = replica.leases.requested_version
        has_change = is_first or has_new_head or self._notifier.has_unsent_revocations
        if head_version < replica.head_version:
            self.archive.archiving_requested.set()
        previous_limit, self._announced_pin_limit = self._announced_pin_limit, replica.pin_limit
        if previous_limit != self._announced_pin_limit:  # It has the chosen registry's ballot.
            self._registry_service.changed.set()
        has_new_limit = previous_limit.seconds != self._announced_pin_limit.seconds
        if has_change or has_new_limit or requested_version > self._announced_request:
            self._notifier.notify_watchers()
        self._announced_version = head_version
        self._announced_request = requested_version
        if has_change or previous_limit != self._announced_pin_limit:
            for callback in self._change_callbacks + self._head_callbacks * has_new_head:
                callback()

    def _log_wait(self, cause: str) -> None:
        if cause != self._logged_wait_cause:
            self._logged_wait_cause = cause
            logger.info("log is waiting: cause=%r", cause)
