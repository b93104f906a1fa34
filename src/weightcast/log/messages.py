"""The messages of the manifest log and of the lag leases."""

from collections.abc import Collection
from enum import Enum

import msgspec

from weightcast.config import MIB
from weightcast.errors import LimitExceededError
from weightcast.log.entry import ClusterSettings, LogEntry
from weightcast.log.registry import Registry

MAX_PAGE_BYTES = 2 * MIB  # Over ten times the largest entry.
MAX_PAGE_ENTRY_COUNT = 1024  # Reading and encoding that many takes a few milliseconds.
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


class RegistryProposal(msgspec.Struct, frozen=True):
    ballot: Ballot = Ballot()  # With an archive URL, its epoch is the generation's number.
    registry: Registry = Registry()
    proposer_ids: tuple[str, ...] = ()  # Of the latest changes, so that a retry repeats none.


class RegistryState(msgspec.Struct, frozen=True):
    promised: Ballot = Ballot()
    chosen: RegistryProposal = RegistryProposal()
    accepted: RegistryProposal | None = None  # Only with a higher ballot than `chosen`.

    @property
    def latest(self) -> RegistryProposal:
        return self.accepted or self.chosen


class PinLimit(msgspec.Struct, frozen=True, order=True, array_like=True):
    """The `enforced_pin_seconds` of the chosen registry. Hosts apply the highest ballot's."""

    ballot: Ballot = Ballot()
    seconds: float = 0.0


class AcceptorState(msgspec.Struct, frozen=True):
    """What a replica stores besides its chosen entries. Only `head + 1` can be undecided."""

    settings: ClusterSettings | None = None
    epoch: int = 0  # A promise for every version: ballots of lower epochs are refused.
    promised: Ballot = Ballot()
    accepted: Proposal | None = None
    revoked_versions: tuple[int, ...] = ()  # Ascending.
    discarded: Ballot = Ballot()  # No proposal with a lower ballot is ever chosen.
    is_restore_pending: bool = False  # From `weightcast restore` until `weightcast init`.
    birth_time_ns: int = 0  # Of the log file in which recovery last finished. 0 if unknown.
    models: tuple[str, ...] = ()  # Ascending. The named ones, only in the default model's log.
    registry: RegistryState = RegistryState()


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
    # Those of AcceptorState; only in the reply to Prepare.
    discarded: Ballot = Ballot()
    revoked_versions: tuple[int, ...] = ()
    registry: RegistryProposal | None = None  # The latest; only in the reply to PrepareRegistry.


class ClusterRequest(msgspec.Struct, frozen=True):
    """Only an active replica of the cluster `cluster_id` answers."""

    cluster_id: str


class AcquireEpoch(ClusterRequest, frozen=True):
    epoch: int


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
    max_pin_seconds: float = 0.0  # How long after the lease the holder's workers may generate.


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
    # What the operator has declared. See HostTable.describe_wait.
    stopped_hosts: tuple[str, ...] = ()
    is_previous_cluster_stopped: bool = False


class ConfirmRevocations(ClusterRequest, frozen=True):
    """A host has written the revocations of this connection's notices to its admission record."""

    holder_id: str
    revocation_count: int  # That of the last notice.


class PrepareRegistry(ClusterRequest, frozen=True):
    ballot: Ballot


class AcceptRegistry(ClusterRequest, frozen=True):
    proposal: RegistryProposal


class CommitRegistry(ClusterRequest, frozen=True):
    proposal: RegistryProposal  # Chosen. With an archive URL, the reply follows its write there.


class ReadRegistry(ClusterRequest, frozen=True):
    """The reply is a RegistryState. With `tag_name`, it omits the settings and the other tags."""

    tag_name: str = ""


class ReadTail(ClusterRequest, frozen=True):
    pass


class LogTail(msgspec.Struct, frozen=True):
    epoch: int
    head: LogEntry | None
    accepted_version: int
    revoked_versions: tuple[int, ...] = ()
    registry_ballot: Ballot = Ballot()  # Of the latest accepted or chosen registry.
    pin_limit: PinLimit = PinLimit()


class ReadEntries(ClusterRequest, frozen=True):
    """If a restore has skipped `last_version`, the entries end with the next one that exists."""

    first_version: int
    last_version: int


class FindRequest(ClusterRequest, frozen=True):
    request_id: str


class EntryPage(msgspec.Struct, frozen=True):
    head_version: int
    entries: tuple[LogEntry, ...]

    @property
    def reaches_head(self) -> bool:
        return not self.entries or self.entries[-1].version == self.head_version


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
    leases: tuple[LeaseRecord, ...]  # Only in a reply whose requested page ends at the head.
    has_saved_leases: bool = False  # `leases` includes the whole table of its previous process.
    head: LogEntry | None = None
    is_disk_copied: bool = False
    inactive_reason: str = ""


class InitializeReplica(msgspec.Struct, frozen=True):
    """Stores `settings` unless the replica has some, and completes their pending restore.

    The reply is the stored ClusterSettings.
    """

    settings: ClusterSettings


class WatchLog(msgspec.Struct, frozen=True):
    """Subscribes the connection to LogNotice, starting with the current one."""

    is_primary: bool = True  # A host sets it at one origin, which notifies it before the others.


class RequestWholeHead(msgspec.Struct, frozen=True):
    """Asks for one more LogNotice on a watching connection, with an unabridged head."""


class LogNotice(msgspec.Struct, frozen=True, omit_defaults=True):
    cluster_id: str
    head: LogEntry | None
    requested_version: int  # A version that waits for leases to end, or 0.
    revoked_versions: tuple[int, ...] = ()  # At least those that the connection has not received.
    revocation_count: int = 0  # Of all the origin's revoked versions.
    head_digest: str = ""  # Only if `head` is abridged: no metadata and no partition digests.
    pin_limit: PinLimit = PinLimit()
    has_named_models: bool = False  # Or a restore may have lost one.
    awaits_model_confirmation: bool = False


class ConfirmNamedModels(msgspec.Struct, frozen=True):
    """The holder's workers no longer let another name stand for the default model."""

    holder_id: str
