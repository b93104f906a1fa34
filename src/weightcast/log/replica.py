"""One origin's replica of the log: the Paxos acceptor and learner. No I/O.

The caller stores `acceptor` and `entries` durably before it sends the reply to a request in
DURABLE_REQUEST_TYPES, and before it sets `is_active`. It may then evict old entries.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from weightcast.errors import ConfigurationError, NotReadyError, ProtocolError
from weightcast.log import messages
from weightcast.log.entry import ClusterSettings, LogEntry, compute_entry_digest, get_version
from weightcast.log.evicted_entries import EvictedEntries, EvictedEntriesError
from weightcast.log.host_table import HostTable
from weightcast.log.lease_holder import USABLE_LEASE_FRACTION
from weightcast.log.lease_table import UNKNOWN_HOLDER_ID, LeaseTable
from weightcast.log.messages import AcceptorState, Ballot, EntryPage, Outcome, ReplicaState, Vote

DURABLE_REQUEST_TYPES = (
    messages.InitializeReplica,
    messages.AcquireEpoch,
    messages.Prepare,
    messages.Accept,
    messages.DiscardProposals,
    messages.Commit,
    messages.RevokeVersion,
)
UNINITIALIZED_REASON = "the cluster is not initialized: run `weightcast init`"


class Replica:
    def __init__(
        self,
        origin_count: int,
        incarnation: str,
        acceptor: AcceptorState,
        entries: Iterable[LogEntry],
        clock: Callable[[], float],
        can_accept: Callable[[LogEntry], bool],
        evicted: EvictedEntries | None = None,
        saved_leases: Sequence[messages.LeaseRecord] | None = None,
    ) -> None:
        """`saved_leases` is the table of the previous process, if that stopped cleanly."""
        self.origin_count = origin_count
        self.incarnation = incarnation
        self.acceptor = acceptor
        self.entries = list(entries)  # Chosen; they follow the evicted ones.
        self.leases = LeaseTable(0.0, clock)  # Recovery replaces it.
        self.leases.merge(saved_leases or ())
        self.hosts = HostTable(clock)
        self.hosts.merge_records(saved_leases or ())
        self.has_saved_leases = saved_leases is not None
        # A current disk cannot be told from an old one, so every start begins with recovery.
        self.is_active = False
        self.inactive_reason = "the origin is recovering its log from its peers"
        # Its log is one that the cluster gave up in a restore. Peers then see an empty disk.
        self.is_abandoned = False
        self._highest_chosen_version = 0
        self._has_granted_epoch = False
        self._clock = clock
        self._can_accept = can_accept
        self._evicted = evicted
        self._loaded_entries: Mapping[int, LogEntry] = {}  # By version, during one request.

    @property
    def head(self) -> LogEntry | None:
        return self.entries[-1] if self.entries else None

    @property
    def head_version(self) -> int:
        return get_version(self.head)

    @property
    def accepted_version(self) -> int:
        return self.head_version + (self.acceptor.accepted is not None)

    @property
    def is_behind(self) -> bool:
        return self.head_version < self._highest_chosen_version

    @property
    def evicted_count(self) -> int:
        return self.head_version - len(self.entries)

    def handle_request(self, request: msgspec.Struct) -> msgspec.Struct | None:
        """Raises EvictedEntriesError before any vote; `repeat_request` then gives the reply."""
        match request:
            case messages.ReadReplicaState(first_version):
                return self.get_state(first_version)
            case messages.InitializeReplica(settings):
                if self.acceptor.settings is None:
                    self.acceptor = replace(self.acceptor, settings=settings)
                return self.acceptor.settings
            case messages.ReadSettings():
                return self._require_active()
        assert isinstance(request, messages.ClusterRequest), f"unexpected {request=}"
        cluster_id = self._require_active().cluster_id
        if request.cluster_id != cluster_id:
            raise ConfigurationError(
                f"the origin belongs to cluster_id={cluster_id}, not {request.cluster_id:.64}; "
                "restart this process if the cluster was recreated"
            )
        return self._handle_cluster_request(request)

    def repeat_request(
        self, request: msgspec.Struct, loaded_entries: Mapping[int, LogEntry]
    ) -> msgspec.Struct | None:
        """Call `handle_request` with evicted entries, by version. It may raise for more of them."""
        self._loaded_entries = loaded_entries
        try:
            return self.handle_request(request)
        finally:
            self._loaded_entries = {}

    def evict_entries(self, last_version: int) -> None:
        """Evict the entries up to `last_version`, which must be stored. The head always stays."""
        self._evicted = evicted = self._evicted or EvictedEntries()
        count = max(min(last_version, self.head_version - 1) - len(evicted), 0)
        for entry in self.entries[:count]:
            evicted.add_entry(entry)
        del self.entries[:count]

    def get_entries(self, versions: range) -> list[LogEntry]:
        """Return the chosen entries of `versions`, or raise EvictedEntriesError."""
        first_version = self.evicted_count + 1
        missing = [v for v in versions if v < first_version and v not in self._loaded_entries]
        if missing:
            raise EvictedEntriesError(range(missing[0], missing[-1] + 1))
        return [self._loaded_entries.get(v) or self.entries[v - first_version] for v in versions]

    def get_update_id(self, version: int) -> str:
        if self._evicted and version <= len(self._evicted):
            return self._evicted.get_update_id(version)
        return self._get_entry(version).update_id

    def get_original_version(self, version: int) -> int:
        """Return the lowest version that names the upload of `version`."""
        while True:
            if self._evicted and version <= len(self._evicted):
                rollback_version = self._evicted.rollback_versions.get(version)
            else:
                rollback_version = self._get_entry(version).rollback_version
            if not rollback_version:
                return version
            version = rollback_version

    def find_update_version(self, update_id: str) -> int | None:
        """Return the highest chosen version whose entry names `update_id`."""
        for entry in reversed(self.entries):
            if entry.update_id == update_id:
                return entry.version
        return self._evicted.find_update_version(update_id) if self._evicted else None

    def learn_entry(self, entry: LogEntry) -> None:
        """Record a chosen entry. One that would leave a gap is ignored; catch-up fetches it."""
        self._highest_chosen_version = max(self._highest_chosen_version, entry.version)
        if entry.version == self.head_version + 1:
            self._check_parent(entry)
            self.entries.append(entry)
            self.acceptor = replace(
                self.acceptor, promised=Ballot(), accepted=None, discarded=Ballot()
            )
            if self.acceptor.recovery_incarnations[:1] != (self.incarnation,):
                self.acceptor = replace(self.acceptor, recovery_incarnations=())
        elif 0 < entry.version <= self.head_version and not self._matches_entry(entry):
            raise ProtocolError(f"two different entries are chosen as version {entry.version}")

    def learn_revocations(self, versions: Iterable[int]) -> None:
        revoked_versions = tuple(sorted({*self.acceptor.revoked_versions, *versions}))
        self.acceptor = replace(self.acceptor, revoked_versions=revoked_versions)

    def get_state(self, first_version: int | None) -> ReplicaState:
        if self.is_abandoned:
            empty_page = EntryPage(0, ())
            return ReplicaState(
                self.incarnation, False, self.origin_count, AcceptorState(), empty_page, ()
            )
        page = self._get_page(first_version or self.head_version + 1, self.head_version)
        return ReplicaState(
            self.incarnation,
            self.is_active,
            self.origin_count,
            self.acceptor,
            page,
            self.leases.get_records() + self.hosts.get_records(),
            self.has_saved_leases,
            self.head,
        )

    def conflicts_with(self, state: ReplicaState) -> bool:
        """Return whether neither log is a prefix of the other. The page must follow this head."""
        if state.page.entries:
            return state.page.entries[0].parent_entry_digest != compute_entry_digest(self.head)
        return state.head is not None and not self._matches_entry(state.head)

    def stop_voting(self) -> tuple[messages.LeaseRecord, ...] | None:
        """Return `saved_leases` for the next process."""
        has_whole_table = self.is_active or self.has_saved_leases
        self.is_active, self.inactive_reason = False, "the origin is stopping"
        return self.leases.get_records() + self.hosts.get_records() if has_whole_table else None

    def discard_saved_leases(self) -> None:
        """`merge_states` must follow at once, with the states of a quorum of active peers."""
        self.leases = LeaseTable(0.0, self._clock)
        self.hosts = HostTable(self._clock)

    def merge_states(
        self, settings: ClusterSettings, states: Sequence[ReplicaState], has_every_lease: bool
    ) -> None:
        """Adopt the promises, proposals and leases of peers whose entries are already learned."""
        acceptors = [self.acceptor]
        acceptors += [s.acceptor for s in states if s.page.head_version == self.head_version]
        proposals = [acceptor.accepted for acceptor in acceptors if acceptor.accepted]
        grants = set(self.acceptor.epoch_grants).union(*(s.acceptor.epoch_grants for s in states))
        self.acceptor = AcceptorState(
            settings,
            epoch=max([self.acceptor.epoch, *(state.acceptor.epoch for state in states)]),
            promised=max(acceptor.promised for acceptor in acceptors),
            accepted=max(proposals, key=lambda proposal: proposal.ballot, default=None),
            revoked_versions=self.acceptor.revoked_versions,
            discarded=max(acceptor.discarded for acceptor in acceptors),
            checkpoint=self.acceptor.checkpoint,
            epoch_grants=tuple(sorted(g for g in grants if g.epoch == max(grants).epoch)),
        )
        own_leases = self.leases.get_records()
        self.leases = LeaseTable(settings.lease_seconds, self._clock)
        self.leases.merge(own_leases)
        for state in states:
            self.leases.merge(state.leases)
            self.hosts.merge_records(state.leases)
            self.learn_revocations(state.acceptor.revoked_versions)
        if not has_every_lease and self.accepted_version > 0:  # An empty log had no holders.
            self.assume_unknown_hosts()

    def assume_unknown_hosts(self) -> None:
        self.leases.assume_unknown_leases()
        self._record_host(UNKNOWN_HOLDER_ID)

    def _record_host(
        self, holder_id: str, applied_versions: tuple[int, ...] = (), sequence: int = 0
    ) -> None:
        settings = self.acceptor.settings
        assert settings is not None, "only an initialized replica has hosts"
        seconds = (settings.lease_seconds + settings.max_pin_seconds) / USABLE_LEASE_FRACTION
        self.hosts.record_host(holder_id, seconds, applied_versions, sequence)

    def _revoke_version(self, version: int, awaits_hosts: bool) -> Vote:
        messages.check_revocation_count(self.acceptor.revoked_versions, version)
        self.learn_revocations([version])
        reason = self.hosts.describe_wait(version) if awaits_hosts else ""
        return self._create_vote(Outcome.DEFERRED if reason else Outcome.GRANTED, reason=reason)

    def _handle_cluster_request(self, request: messages.ClusterRequest) -> msgspec.Struct | None:
        match request:
            case messages.ConfirmIncarnation():
                return self._create_vote(Outcome.GRANTED)
            case messages.AcquireLease(_, holder_id, sequence, version, duration_seconds):
                record = messages.LeaseRecord(holder_id, sequence, version, duration_seconds)
                is_granted = self.leases.grant(record, self.accepted_version)
                if is_granted:
                    self._record_host(holder_id, sequence=sequence)
                vote = self._create_vote(Outcome.GRANTED if is_granted else Outcome.DEFERRED)
                return replace(vote, lease_count=len(self.leases))
            case messages.ReleaseLease(_, holder_id, sequence):
                self.leases.release(holder_id, sequence)
                return None
            case messages.RemoveHost(_, holder_id, sequence):
                self.hosts.remove_host(holder_id, sequence)
                return None
            case messages.RevokeVersion(_, version, awaits_hosts):
                return self._check_caught_up(version + 1) or self._revoke_version(
                    version, awaits_hosts
                )
            case messages.ConfirmRevocations(_, holder_id, versions):
                if holder_id != UNKNOWN_HOLDER_ID:
                    known_versions = set(self.acceptor.revoked_versions).intersection(versions)
                    self._record_host(holder_id, tuple(known_versions))
                return None
            case messages.AcquireEpoch(_, epoch, publisher_id):
                return self._grant_epoch(epoch, publisher_id)
            case messages.Prepare(_, ballot, parent):
                return self._check_ballot(ballot, parent) or self._promise_ballot(ballot)
            case messages.Accept(_, proposal, parent, is_completion):
                return (
                    self._check_ballot(proposal.ballot, parent)
                    or (None if is_completion else self._check_revocation(proposal.entry))
                    or self._check_entry(proposal.entry)
                    or self._accept_proposal(proposal)
                )
            case messages.DiscardProposals(_, ballot, parent, versions):
                return self._check_ballot(ballot, parent) or self._discard_proposals(
                    ballot, versions
                )
            case messages.Commit(_, entry):
                self._learn_from_proposer(entry)
                return self._check_caught_up(entry.version) or self._create_vote(Outcome.GRANTED)
            case messages.ReadTail():
                return messages.LogTail(
                    self.acceptor.epoch,
                    self.head,
                    self.accepted_version,
                    self.acceptor.revoked_versions,
                    self._has_granted_epoch,
                    self.acceptor.epoch_grants,
                )
            case messages.ReadEntries(_, first_version, last_version):
                return self._get_page(first_version, last_version)
            case messages.ReadEpochs():
                evicted_epochs = self._evicted.epochs if self._evicted else ()
                resident_epochs = (entry.publisher_epoch for entry in self.entries)
                return messages.EpochList((*evicted_epochs, *resident_epochs))
            case messages.FindRequest(_, request_id):
                found = self._find_request(request_id)
                return EntryPage(self.head_version, (found,) if found else ())
        raise AssertionError(f"unexpected {request=}")

    def _learn_from_proposer(self, entry: LogEntry) -> None:
        """Record a chosen entry only if it is the accepted one; catch-up fetches any other.

        A proposer can outlive a restore of every origin, which loses `entry` and its weights.
        """
        accepted = self.acceptor.accepted
        if entry.version <= self.head_version or (accepted and accepted.entry == entry):
            self.learn_entry(entry)
        self._highest_chosen_version = max(self._highest_chosen_version, entry.version)

    def _grant_epoch(self, epoch: int, publisher_id: str) -> Vote:
        if epoch <= self.acceptor.epoch:
            return self._create_vote(Outcome.PREEMPTED)
        grants = (messages.EpochGrant(epoch, publisher_id),)
        self.acceptor = replace(self.acceptor, epoch=epoch, epoch_grants=grants)
        self._has_granted_epoch = True
        return self._create_vote(Outcome.GRANTED)

    def _check_ballot(self, ballot: Ballot, parent: LogEntry | None) -> Vote | None:
        """Return the refusal of `ballot` for the version after `parent`, if there is one."""
        if parent is not None:
            self._learn_from_proposer(parent)
        parent_version = get_version(parent)
        if parent_version < self.head_version:
            return self._create_vote(Outcome.CHOSEN, chosen=self._get_entry(parent_version + 1))
        if ballot.epoch < self.acceptor.epoch or ballot < self.acceptor.promised:
            return self._create_vote(
                Outcome.PREEMPTED,
                promised=self.acceptor.promised,
                reason="another proposer has a higher ballot",
            )
        return self._check_caught_up(parent_version)

    def _check_caught_up(self, version: int) -> Vote | None:
        if self.head_version < version:
            return self._create_vote(Outcome.DEFERRED, reason="an origin is catching up")
        return None

    def _check_revocation(self, entry: LogEntry) -> Vote | None:
        if entry.rollback_version not in self.acceptor.revoked_versions:
            return None
        reason = f"version {entry.rollback_version} has been revoked"
        return self._create_vote(Outcome.REVOKED, reason=reason)

    def _check_entry(self, entry: LogEntry) -> Vote | None:
        """Return the refusal of `entry`, if there is one. It applies to every ballot."""
        self._check_parent(entry)
        if original := self._find_request(entry.request_id):
            return self._create_vote(Outcome.CHOSEN, chosen=original)
        has_content = self._can_accept(entry)  # First, so that a refill overlaps a lease wait.
        if reason := self.leases.request_version(entry.version):
            return self._create_vote(Outcome.DEFERRED, reason=reason)
        if not has_content:
            reason = f"an origin has not stored the weights of version {entry.version}"
            return self._create_vote(Outcome.DEFERRED, reason=reason)
        return None

    def _check_parent(self, entry: LogEntry) -> None:
        expected = (self.head_version + 1, compute_entry_digest(self.head))
        if (entry.version, entry.parent_entry_digest) != expected:
            raise ProtocolError(
                f"the entry for version {entry.version} does not follow the origin's "
                f"head_version={self.head_version}"
            )

    def _promise_ballot(self, ballot: Ballot) -> Vote:
        self.acceptor = replace(self.acceptor, epoch=ballot.epoch, promised=ballot)
        return replace(
            self._create_vote(Outcome.GRANTED, accepted=self.acceptor.accepted),
            discarded=self.acceptor.discarded,
            revoked_versions=self.acceptor.revoked_versions,
        )

    def _discard_proposals(self, ballot: Ballot, revoked_versions: Iterable[int]) -> Vote:
        self.learn_revocations(revoked_versions)
        self.acceptor = replace(
            self.acceptor, epoch=ballot.epoch, promised=ballot, accepted=None, discarded=ballot
        )
        return self._create_vote(Outcome.GRANTED)

    def _accept_proposal(self, proposal: messages.Proposal) -> Vote:
        ballot = proposal.ballot
        self.acceptor = replace(
            self.acceptor, epoch=ballot.epoch, promised=ballot, accepted=proposal
        )
        return self._create_vote(Outcome.GRANTED)

    def _get_page(self, first_version: int, last_version: int) -> EntryPage:
        start = max(first_version - 1, 0)
        stop = min(last_version, self.head_version, start + messages.MAX_PAGE_ENTRY_COUNT)
        return EntryPage(self.head_version, tuple(self.get_entries(range(start + 1, stop + 1))))

    def _get_entry(self, version: int) -> LogEntry:
        return self.get_entries(range(version, version + 1))[0]

    def _find_request(self, request_id: str) -> LogEntry | None:
        for entry in self.entries:
            if entry.request_id == request_id:
                return entry
        version = self._evicted.find_request_version(request_id) if self._evicted else None
        return None if version is None else self._get_entry(version)

    def _matches_entry(self, entry: LogEntry) -> bool:
        if self._evicted and entry.version <= len(self._evicted):
            return self._evicted.matches_entry(entry)
        return entry == self._get_entry(entry.version)

    def _require_active(self) -> ClusterSettings:
        if not self.is_active or self.acceptor.settings is None:
            raise NotReadyError(self.inactive_reason)
        return self.acceptor.settings

    def _create_vote(
        self,
        outcome: Outcome,
        *,
        promised: Ballot | None = None,
        accepted: messages.Proposal | None = None,
        chosen: LogEntry | None = None,
        reason: str = "",
    ) -> Vote:
        identity = (self.incarnation, self.acceptor.epoch, self.accepted_version)
        return Vote(outcome, *identity, promised, accepted, chosen, reason)
