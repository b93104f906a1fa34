"""The messages of the manifest log and of the lag leases."""

import math
from collections.abc import Collection
from enum import Enum

import msgspec

from weightcast.config import MIB
from weightcast.errors import LimitExceededError
from weightcast.log.entry import MAX_ENTRY_BYTES, ClusterSettings, LogEntry

MAX_PAGE_BYTES = 8 * MIB  # A quarter of a frame.
MAX_PAGE_ENTRY_COUNT = MAX_PAGE_BYTES // MAX_ENTRY_BYTES
MAX_REVOKED_VERSION_COUNT = 4096  # A host's admission record has space for twice as many.
MAX_LOG_AGE_SECONDS = 3.0  # An origin that may lack an older entry or revocation is unhealthy.


def check_revocation_count(revoked_versions: Collection[int], version: int) -> None:
    if version not in revoked_versions and len(revoked_versions) >= MAX_REVOKED_VERSION_COUNT:
        raise LimitExceededError(f"{MAX_REVOKED_VERSION_COUNT} versions are already revoked")


class Ballot(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Round 0 of an epoch belongs to its publisher, which may use it without a prepare phase."""

    epoch: int = 0
    round: int = 0
    proposer_id: str = ""  # Random, so that no restart or disk rollback repeats a ballot.


class Proposal(msgspec.Struct, frozen=True):
    ballot: Ballot
    entry: LogEntry


class Checkpoint(msgspec.Struct, frozen=True, array_like=True):
    """The process of each origin that answered after `version` was chosen."""

    version: int = 0
    incarnations: tuple[str, ...] = ()


class EpochGrant(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Origins that have lost an epoch in a restore can grant its number to another publisher."""

    epoch: int
    publisher_id: str


class AcceptorState(msgspec.Struct, frozen=True):
    """What a replica stores besides its chosen entries. Only `head + 1` can be undecided."""

    settings: ClusterSettings | None = None
    epoch: int = 0  # A promise for every version: ballots of lower epochs are refused.
    promised: Ballot = Ballot()
    accepted: Proposal | None = None
    revoked_versions: tuple[int, ...] = ()  # Ascending.
    discarded: Ballot = Ballot()  # No proposal with a lower ballot is ever chosen.
    checkpoint: Checkpoint = Checkpoint()  # Its version is stored on the same disk.
    epoch_grants: tuple[EpochGrant, ...] = ()  # The last one, or several that recovery has merged.
    # Of the process that learned the head, and then of every peer that its recovery read.
    # Empty unless all peers answered.
    recovery_incarnations: tuple[str, ...] = ()


class LeaseRecord(msgspec.Struct, frozen=True, array_like=True):
    holder_id: str
    sequence: int
    version: int
    remaining_seconds: float


class Outcome(Enum):
    GRANTED = "granted"
    CHOSEN = "chosen"  # `Vote.chosen` already has the version number or the request_id.
    PREEMPTED = "preempted"  # By `Vote.epoch` or `Vote.promised`.
    REVOKED = "revoked"  # The entry is a rollback to a revoked version.
    DEFERRED = "deferred"  # For `Vote.reason`; the same request may succeed later.


class Vote(msgspec.Struct, frozen=True, omit_defaults=True):
    outcome: Outcome
    incarnation: str  # Random for each start of the replica's process.
    epoch: int
    accepted_version: int  # The highest version that the replica has accepted or knows as chosen.
    promised: Ballot | None = None
    accepted: Proposal | None = None
    chosen: LogEntry | None = None
    reason: str = ""
    lease_count: int = 0  # Of all holders; only in the reply to AcquireLease.
    max_lease_seconds: float = math.inf  # The holder may use no more of the requested duration.
    # Those of AcceptorState; only in the reply to Prepare.
    discarded: Ballot = Ballot()
    revoked_versions: tuple[int, ...] = ()


class ClusterRequest(msgspec.Struct, frozen=True):
    """Only an active replica of the cluster `cluster_id` answers."""

    cluster_id: str


class AcquireEpoch(ClusterRequest, frozen=True):
    epoch: int
    publisher_id: str = ""


class Prepare(ClusterRequest, frozen=True):
    ballot: Ballot
    parent: LogEntry | None  # Chosen. The ballot is for the version after it.


class Accept(ClusterRequest, frozen=True):
    proposal: Proposal
    parent: LogEntry | None
    is_completion: bool = False  # An origin has accepted the entry before, so it may be chosen.


class DiscardProposals(ClusterRequest, frozen=True):
    """The accept phase of a prepared ballot that has no entry. The version stays undecided."""

    ballot: Ballot
    parent: LogEntry | None
    revoked_versions: tuple[int, ...]  # Every later ballot learns of them in its prepare phase.


class Commit(ClusterRequest, frozen=True):
    entry: LogEntry  # Chosen.


class ConfirmIncarnation(ClusterRequest, frozen=True):
    pass


class AcquireLease(ClusterRequest, frozen=True):
    holder_id: str
    sequence: int  # Orders the messages of one holder, and of the holders of one host.
    version: int  # From now on the holder serves this version or a later one.
    duration_seconds: float  # Replaces the holder's earlier lease, even if that ends later.


class ReleaseLease(ClusterRequest, frozen=True):
    holder_id: str
    sequence: int


class RemoveHost(ClusterRequest, frozen=True):
    """No worker of the host generates until it has a lease with a higher `sequence`."""

    holder_id: str
    sequence: int


class RevokeVersion(ClusterRequest, frozen=True):
    version: int  # Below the head.
    awaits_hosts: bool  # Defer the vote while a host that may generate has not confirmed it.


class ConfirmRevocations(ClusterRequest, frozen=True):
    """A host has written `versions` to its admission record."""

    holder_id: str
    versions: tuple[int, ...]


class ReadTail(ClusterRequest, frozen=True):
    pass


class LogTail(msgspec.Struct, frozen=True):
    epoch: int
    head: LogEntry | None
    accepted_version: int
    revoked_versions: tuple[int, ...] = ()
    has_granted_epoch: bool = False  # Since the start of the replica's process.
    epoch_grants: tuple[EpochGrant, ...] = ()


class ReadEntries(ClusterRequest, frozen=True):
    first_version: int
    last_version: int


class FindRequest(ClusterRequest, frozen=True):
    request_id: str


class EntryPage(msgspec.Struct, frozen=True):
    head_version: int
    entries: tuple[LogEntry, ...]


class ReadEpochs(ClusterRequest, frozen=True):
    pass


class EpochList(msgspec.Struct, frozen=True):
    epochs: tuple[int, ...]  # Every publisher_epoch of the replica's chosen entries.


class ReadSettings(msgspec.Struct, frozen=True):
    """An active replica answers with its ClusterSettings."""


class ReadReplicaState(msgspec.Struct, frozen=True):
    """A replica answers in any status. Only recovery and `init` use the reply."""

    first_version: int | None  # Of the page of entries to include.


class ReplicaState(msgspec.Struct, frozen=True):
    incarnation: str
    is_active: bool
    origin_count: int
    acceptor: AcceptorState
    page: EntryPage
    leases: tuple[LeaseRecord, ...]
    has_saved_leases: bool = False  # `leases` includes the whole table of its previous process.
    head: LogEntry | None = None


class InitializeReplica(msgspec.Struct, frozen=True):
    """Stores `settings` unless the replica has some. The reply is the stored ClusterSettings."""

    settings: ClusterSettings


class WatchLog(msgspec.Struct, frozen=True):
    """Subscribes the connection to LogNotice, starting with the current one."""


class LogNotice(msgspec.Struct, frozen=True):
    cluster_id: str
    head: LogEntry | None
    requested_version: int  # A version that waits for leases to end, or 0.
    revoked_versions: tuple[int, ...] = ()
