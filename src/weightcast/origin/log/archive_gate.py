"""The log service's dependence on an archive on storage. Without an archive URL it does nothing.

The storage decides what a later cluster continues from. So hosts and readers see a chosen entry as
undecided until the storage has it.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import msgspec
from msgspec.structs import replace

from weightcast.errors import (
    ArchiveTakenOverError,
    PublisherFencedError,
    WeightcastError,
)
from weightcast.log import messages
from weightcast.log.driver import run_operation
from weightcast.log.entry import LogEntry, get_version
from weightcast.log.recovery import Recovery
from weightcast.log.replica import Replica
from weightcast.log.rounds import Backoff, Operation, run_round
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Reply, Role

PEER_RECOVERY_TIMEOUT_SECONDS = 5.0
ARCHIVE_IMPORT_REASON = "the origin is claiming the archive, and reading its log and revocations"


def _wait_for_peer_recovery(origin_count: int) -> Operation[None]:
    request, indexes = messages.ReadReplicaState(None), range(origin_count)
    while True:
        states = yield from run_round(request, messages.ReplicaState, indexes, lambda _: False)
        if sum(s.is_active or s.has_saved_leases for s in states.values()) == origin_count:
            return
        yield Backoff("a peer is recovering")


class ArchiveGate:
    def __init__(
        self,
        replica: Replica,
        recovery: Recovery,
        peers: OriginConnections,
        announce_changes: Callable[[], None],
        repeat_step: Callable[[Callable[[], Awaitable[None]]], Awaitable[None]],
    ) -> None:
        """`repeat_step` returns once a step has succeeded and the replica is durable."""
        # Learns the archived entries and revocations, and calls `set_archived_version`. The
        # replica is inactive until that has succeeded.
        self.import_archive: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        # Returns once the storage has the given epoch, or raises.
        self.archive_epoch: Callable[[int], Awaitable[None]] | None = None
        # Returns once the storage has the chosen registry, or raises.
        self.archive_registry: Callable[[], Awaitable[None]] | None = None
        # Reads the storage, and raises if a claim that preceded the call has superseded the origin.
        self.confirm_ownership: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        self.default_gate: ArchiveGate | None = None  # The default model's, in a named model's.
        self.raise_if_superseded: Callable[[], None] = lambda: None
        self.raise_if_check_outdated: Callable[[], None] = lambda: None
        self.archiving_requested = asyncio.Event()  # By a new chosen entry.
        self._replica = replica
        self._recovery = recovery
        self._peers = peers
        self._announce_changes = announce_changes
        self._repeat_step = repeat_step
        self._archived_version = 0
        self._is_superseded = False  # Recovery has found another cluster's claim on the archive.

    @property
    def has_url(self) -> bool:
        settings = self._replica.acceptor.settings
        return bool(settings and settings.archive_url)

    @property
    def incarnation(self) -> str:
        return self._replica.incarnation

    @property
    def has_found_active_quorum(self) -> bool:
        """Whether this origin joins a running cluster, rather than starts with its peers."""
        return self._recovery.has_found_active_quorum

    @property
    def visible_head(self) -> LogEntry | None:
        head, version = self._replica.head, self._replica.head_version
        # A restore's entry comes from the archive.
        if self.has_url and head and version > self._archived_version and not head.is_restore:
            version = head.parent_version  # Origins accept an entry once its parent is archived.
        return self._replica.get_entries(range(version, version + 1))[0] if version else None

    def set_archived_version(self, version: int) -> None:
        self._archived_version = version
        self._announce_changes()

    def adopt_epoch(self, epoch: int) -> None:
        if epoch > self._replica.acceptor.epoch:
            self._replica.acceptor = replace(self._replica.acceptor, epoch=epoch)

    def adopt_head_epoch(self) -> None:
        """A new publisher must exceed the epoch of entries that came from the archive."""
        if (head := self._replica.head) is not None:
            self.adopt_epoch(head.publisher_epoch)

    def check_request(self, connection: Connection, request: msgspec.Struct) -> None:
        """Raise if the request must be refused."""
        # Every read begins with one of these.
        is_head_read = isinstance(request, messages.ReadTail | messages.ReadRegistry)
        if is_head_read or isinstance(request, messages.Accept | messages.PrepareRegistry):
            try:
                self.raise_if_superseded()
            except PublisherFencedError as error:
                if is_head_read and connection.role is Role.PUBLISH:
                    raise
                # It is no publisher, or an earlier ballot may have published the entry.
                raise ArchiveTakenOverError(str(error)) from error
        if is_head_read and self._replica.is_active:
            self.raise_if_check_outdated()
        if self._is_superseded and connection.role is Role.PUBLISH:
            # This error means that nothing was published, and no proposal precedes these requests.
            if isinstance(request, messages.ReadSettings | messages.ReadTail):
                raise PublisherFencedError(self._replica.inactive_reason)
            if isinstance(request, messages.ClusterRequest):
                self.raise_if_recovery_is_superseded()

    def raise_if_recovery_is_superseded(self) -> None:
        """A caller would repeat a request that gets NotReadyError until its timeout."""
        if self._is_superseded:
            raise ArchiveTakenOverError(self._replica.inactive_reason)

    async def confirm_request(self, request: msgspec.Struct) -> None:
        """Return once the reply to `request`, whose vote is on the disk, may be sent."""
        if isinstance(request, messages.AcquireEpoch) and self.archive_epoch is not None:
            await self.archive_epoch(request.epoch)
        if isinstance(request, messages.CommitRegistry) and self.archive_registry is not None:
            await self.archive_registry()

    def hide_unarchived_entry(self, reply: Reply) -> Reply:
        """Votes still name it, so a publisher waits for the archive before it reports success."""
        if isinstance(reply, messages.LogTail):
            return replace(reply, head=self.visible_head)
        if isinstance(reply, messages.EntryPage):
            version = get_version(self.visible_head)
            entries = tuple(entry for entry in reply.entries if entry.version <= version)
            return messages.EntryPage(version, entries)
        return reply

    async def complete_recovery(self) -> None:
        """It follows the recovery from the peers. The replica becomes active when it returns."""
        if not self.has_url:
            return
        self._replica.inactive_reason = ARCHIVE_IMPORT_REASON
        self._replica.has_saved_leases = True  # Its table is now as complete as an active one's.
        if self._replica.head is None:
            # A peer of a new cluster that finds imported entries would assume unknown leases.
            waiting = _wait_for_peer_recovery(len(self._peers))
            with contextlib.suppress(WeightcastError):
                await run_operation(self._peers, waiting, "wait", PEER_RECOVERY_TIMEOUT_SECONDS)
        await self._repeat_step(self._recover_from_archive)

    def record_recovery_error(self, error: WeightcastError) -> None:
        self._is_superseded = isinstance(error, PublisherFencedError)

    async def _recover_from_archive(self) -> None:
        await self.import_archive()
        self.adopt_head_epoch()
