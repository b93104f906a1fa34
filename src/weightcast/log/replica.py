"""One origin's replica of the log: the Paxos acceptor and learner. No I/O.

The caller stores `acceptor` and `entries` durably before it sends the reply to a request in
DURABLE_REQUEST_TYPES, and before it sets `is_active`. It may then evict old entries.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import accumulate

import msgspec
from msgspec.structs import replace

from weightcast.config import MAX_LIVE_PIN_SECONDS
from weightcast.errors import ConfigurationError, NotReadyError, ProtocolError
from weightcast.log import messages
from weightcast.log.entry import (
    ClusterSettings,
    LogEntry,
    compute_entry_digest,
    get_version,
    measure_entry_bytes,
)
from weightcast.log.evicted_entries import EvictedEntries, EvictedEntriesError
from weightcast.log.host_table import HostTable, compute_host_seconds
from weightcast.log.lease_table import UNKNOWN_HOLDER_ID, LeaseTable
from weightcast.log.messages import AcceptorState, Ballot, EntryPage, Outcome, ReplicaState, Vote
from weightcast.log.registry_consensus import merge_registry_states, select_tag, vote_on_registry

DURABLE_REQUEST_TYPES = (
    messages.InitializeReplica,
    messages.AcquireEpoch,
    messages.Prepare,
    messages.Accept,
    messages.DiscardProposals,
    messages.Commit,
    messages.RevokeVersion,
    messages.PrepareRegistry,
    messages.AcceptRegistry,
    messages.CommitRegistry,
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
        birth_time_ns: int = 0,
    ) -> None:
        """`saved_leases` is the table of the previous process, if that stopped cleanly.

        `birth_time_ns` is that of the log file, or 0 if its file system has none.
        """
        self.origin_count = origin_count
        self.incarnation = incarnation
        self.acceptor = acceptor
        self.entries = list(entries)  # Chosen; they follow the evicted ones.
        # The revoked versions, in the order in which this process has learned them.
        self.revocation_order = list(acceptor.revoked_versions)
        self.leases = LeaseTable(0.0, clock)  # Recovery replaces it.
        self.leases.merge(saved_leases or ())
        self.hosts = HostTable(clock)
        self.hosts.merge_records(saved_leases or ())
        self.has_saved_leases = saved_leases is not None
        # A current disk cannot be told from an old one, so every start begins with recovery.
        self.is_active = False
        self.inactive_reason = "the origin is recovering its log from its peers"
        self._highest_chosen_version = 0
        self._birth_time_ns = birth_time_ns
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
        accepted = self.acceptor.accepted
        return accepted.entry.version if accepted else self.head_version

    @property
    def is_behind(self) -> bool:
        return self.head_version < self._highest_chosen_version

    @property
    def is_disk_copied(self) -> bool:
        """Whether the log file is a copy that has not been through recovery. It may be a backup."""
        stored_ns, actual_ns = self.acceptor.birth_time_ns, self._birth_time_ns
        return bool(stored_ns and actual_ns) and stored_ns != actual_ns

    @property
    def live_settings(self) -> ClusterSettings | None:
        settings = self.acceptor.settings
        return settings and self.acceptor.registry.chosen.registry.apply_settings(settings)

    @property
    def pin_limit(self) -> messages.PinLimit:
        seconds = settings.enforced_pin_seconds if (settings := self.live_settings) else 0.0
        return messages.PinLimit(self.acceptor.registry.chosen.ballot, seconds)

    @property
    def peak_pin_seconds(self) -> float:
        """The highest `max_pin_seconds` that a host of this cluster may apply."""
        settings, registry = self.acceptor.settings, self.acceptor.registry.latest.registry
        assert settings is not None, "only an initialized replica has hosts"
        return max(settings.max_pin_seconds, registry.peak_pin_seconds)

    @property
    def _last_evicted_version(self) -> int:
        return self._evicted.last_version if self._evicted else 0

    def handle_request(self, request: msgspec.Struct) -> msgspec.Struct | None:
        """Raises EvictedEntriesError before any vote; `repeat_request` then gives the reply."""
        match request:
            case messages.ReadReplicaState(first_version):
                return self.get_state(first_version)
            case messages.InitializeReplica(settings):
                if self.acceptor.settings in (None, settings):
                    self.acceptor = replace(
                        self.acceptor, settings=settings, is_restore_pending=False
                    )
                return self.acceptor.settings
            case messages.ReadSettings():
                return self._require_active()
        assert isinstance(request, messages.ClusterRequest), f"unexpected {request=}"
        cluster_id = self._require_active().cluster_id
        if request.cluster_id != cluster_id:
            raise ConfigurationError(
                f"the origin belongs to cluster_id={cluster_id}, not {request.cluster_id:.64}; "
                "if the cluster was restored or recreated, restart this process or create a new "
                "Publisher"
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
        count = self._count_resident_entries(min(last_version + 1, self.head_version))
        for entry in self.entries[:count]:
            evicted.add_entry(entry)
        del self.entries[:count]

    def list_versions(self, versions: range, max_count: int | None = None) -> list[int]:
        """Return the first `max_count` of `versions` that are chosen. A restore skips numbers."""
        evicted: Sequence[int] = self._evicted.versions if self._evicted else ()
        start, stop = bisect_left(evicted, versions.start), bisect_left(evicted, versions.stop)
        first, last = map(self._count_resident_entries, (versions.start, versions.stop))
        return [
            *evicted[start : stop if max_count is None else min(stop, start + max_count)],
            *(entry.version for entry in self.entries[first:last][:max_count]),
        ][:max_count]

    def get_entries(self, versions: range) -> list[LogEntry]:
        """Return the chosen entries of `versions`, or raise EvictedEntriesError."""
        chosen, last_evicted = self.list_versions(versions), self._last_evicted_version
        if missing := [v for v in chosen if v <= last_evicted and v not in self._loaded_entries]:
            raise EvictedEntriesError(range(missing[0], missing[-1] + 1))
        return [
            self._loaded_entries.get(v) or self.entries[self._count_resident_entries(v)]
            for v in chosen
        ]

    def get_update_id(self, version: int) -> str:
        """Return an empty string if a restore has skipped `version`."""
        if self._evicted and version <= self._evicted.last_version:
            return self._evicted.get_update_id(version)
        entry = self._find_entry(version)
        return entry.update_id if entry else ""

    def get_original_version(self, version: int) -> int:
        """Return the lowest version that names the upload of `version`."""
        while True:
            if self._evicted and version <= self._evicted.last_version:
                rollback_version = self._evicted.rollback_versions.get(version)
            else:
                entry = self._find_entry(version)
                rollback_version = entry.rollback_version if entry else None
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
        if entry.parent_version == self.head_version:
            self._check_parent(entry)
            self.entries.append(entry)
            self.acceptor = replace(
                self.acceptor, promised=Ballot(), accepted=None, discarded=Ballot()
            )
        elif 0 < entry.version <= self.head_version and not self._matches_entry(entry):
            raise ProtocolError(f"two different entries are chosen as version {entry.version}")

    def learn_revocations(self, versions: Iterable[int]) -> None:
        if new_versions := set(versions).difference(self.revocation_order):
            self.revocation_order += sorted(new_versions)
            revoked_versions = tuple(sorted(self.revocation_order))
            self.acceptor = replace(self.acceptor, revoked_versions=revoked_versions)

    def learn_models(self, names: Iterable[str]) -> None:
        self.acceptor = replace(
            self.acceptor, models=tuple(sorted({*self.acceptor.models, *names}))
        )

    def learn_registry(self, state: messages.RegistryState) -> None:
        registry = merge_registry_states([self.acceptor.registry, state])
        self.acceptor = replace(self.acceptor, registry=registry)

    def get_state(self, first_version: int | None) -> ReplicaState:
        page = self._get_page(first_version or self.head_version + 1, self.head_version)
        has_tables = first_version is not None and page.reaches_head
        return ReplicaState(
            self.incarnation,
            self.is_active,
            self.origin_count,
            self.acceptor,
            page,
            self._get_table_records() if has_tables else (),
            self.has_saved_leases,
            self.head,
            self.is_disk_copied,
            "" if self.is_active else self.inactive_reason,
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
        return self._get_table_records() if has_whole_table else None

    def _get_table_records(self) -> tuple[messages.LeaseRecord, ...]:
        hosts = self.hosts
        return self.leases.get_records() + hosts.get_records() + hosts.get_removal_records()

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
        self.acceptor = AcceptorState(
            settings,
            epoch=max([self.acceptor.epoch, *(state.acceptor.epoch for state in states)]),
            promised=max(acceptor.promised for acceptor in acceptors),
            accepted=max(proposals, key=lambda proposal: proposal.ballot, default=None),
            revoked_versions=self.acceptor.revoked_versions,
            discarded=max(acceptor.discarded for acceptor in acceptors),
            birth_time_ns=self._birth_time_ns,
            models=self.acceptor.models,
            registry=self.acceptor.registry,
        )
        own_leases = self.leases.get_records()
        self.leases = LeaseTable(settings.lease_seconds, self._clock)
        self.leases.merge(own_leases)
        for state in states:
            self.leases.merge(state.leases)
            self.hosts.merge_records(state.leases)
            self.learn_revocations(state.acceptor.revoked_versions)
            self.learn_models(state.acceptor.models)
            self.learn_registry(state.acceptor.registry)
        if not has_every_lease and self.accepted_version > 0:  # An empty log had no holders.
            self.assume_unknown_hosts()

    def assume_unknown_hosts(self) -> None:
        self.leases.assume_unknown_leases()
        self._record_host(UNKNOWN_HOLDER_ID, pin_seconds=self.peak_pin_seconds)

    def _record_host(self, holder_id: str, sequence: int = 0, pin_seconds: float = 0.0) -> None:
        settings = self.acceptor.settings
        assert settings is not None, "only an initialized replica has hosts"
        pin_seconds = min(max(MAX_LIVE_PIN_SECONDS, self.peak_pin_seconds), pin_seconds)
        seconds = compute_host_seconds(
            settings.lease_seconds, pin_seconds or self.pin_limit.seconds
        )
        self.hosts.record_host(holder_id, seconds, sequence)

    def _revoke_version(self, request: messages.RevokeVersion) -> Vote:
        version, awaits_hosts = request.version, request.awaits_hosts
        declarations = request.stopped_hosts, request.is_previous_cluster_stopped
        messages.check_revocation_count(self.acceptor.revoked_versions, version)
        self.learn_revocations([version])
        index = self.revocation_order.index(version)
        reason = self.hosts.describe_wait(version, index, *declarations) if awaits_hosts else ""
        return self._create_vote(Outcome.DEFERRED if reason else Outcome.GRANTED, reason=reason)

    def _handle_cluster_request(self, request: messages.ClusterRequest) -> msgspec.Struct | None:
        match request:
            case messages.ConfirmIncarnation():
                return self._create_vote(Outcome.GRANTED)
            case messages.AcquireLease(_, holder_id, sequence, version, duration_seconds):
                record = messages.LeaseRecord(holder_id, sequence, version, duration_seconds)
                is_granted = self.leases.grant(record, self.accepted_version)
                if is_granted:
                    self._record_host(holder_id, sequence, request.max_pin_seconds)
                vote = self._create_vote(Outcome.GRANTED if is_granted else Outcome.DEFERRED)
                return replace(vote, lease_count=len(self.leases))
            case messages.ReleaseLease(_, holder_id, sequence):
                self.leases.release(holder_id, sequence)
                return None
            case messages.RemoveHost(_, holder_id, sequence):
                self.hosts.remove_host(holder_id, sequence)
                return None
            case messages.RevokeVersion(_, version):
                return self._check_caught_up(version + 1) or self._revoke_version(request)
            case messages.ConfirmRevocations(_, holder_id, count):
                if count > len(self.revocation_order):
                    raise ProtocolError(f"no notice had revocation_count={count}")
                self.hosts.record_confirmation(holder_id, count)
                return None
            case messages.AcquireEpoch(_, epoch):
                return self._grant_epoch(epoch)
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
            case messages.PrepareRegistry() | messages.AcceptRegistry() | messages.CommitRegistry():
                if (state := vote_on_registry(self.acceptor.registry, request)) is None:
                    promised = self.acceptor.registry.promised
                    return self._create_vote(Outcome.PREEMPTED, promised=promised)
                self.acceptor = replace(self.acceptor, registry=state)
                latest = state.latest if isinstance(request, messages.PrepareRegistry) else None
                return replace(self._create_vote(Outcome.GRANTED), registry=latest)
            case messages.ReadRegistry(_, tag_name):
                state = self.acceptor.registry
                return select_tag(state, tag_name) if tag_name else state
            case messages.ReadTail():
                return messages.LogTail(
                    self.acceptor.epoch,
                    self.head,
                    self.accepted_version,
                    self.acceptor.revoked_versions,
                    self.acceptor.registry.latest.ballot,
                    self.pin_limit,
                )
            case messages.ReadEntries(_, first_version, last_version):
                return self._get_page(first_version, last_version)
            case messages.FindRequest(_, request_id):
                found = self._find_request(request_id)
                return EntryPage(self.head_version, (found,) if found else ())
        raise AssertionError(f"unexpected {request=}")

    def _learn_from_proposer(self, entry: LogEntry) -> None:
        """Record a chosen entry only if it is the accepted one; catch-up fetches any other.

        So no proposer adds an entry whose weights no majority of these disks has stored.
        """
        accepted = self.acceptor.accepted
        if entry.version <= self.head_version or (accepted and accepted.entry == entry):
            self.learn_entry(entry)
        self._highest_chosen_version = max(self._highest_chosen_version, entry.version)

    def _grant_epoch(self, epoch: int) -> Vote:
        if epoch <= self.acceptor.epoch:
            return self._create_vote(Outcome.PREEMPTED)
        self.acceptor = replace(self.acceptor, epoch=epoch)
        return self._create_vote(Outcome.GRANTED)

    def _check_ballot(self, ballot: Ballot, parent: LogEntry | None) -> Vote | None:
        """Return the refusal of `ballot` for the version after `parent`, if there is one."""
        if parent is not None:
            self._learn_from_proposer(parent)
        parent_version = get_version(parent)
        if parent_version < self.head_version:
            return self._create_vote(Outcome.CHOSEN, chosen=self._get_next_entry(parent_version))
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
        next_version = self._require_active().get_next_version(self.head_version)
        if entry.version != next_version or entry.is_restore:
            raise ProtocolError(
                f"only a restore skips versions: the log expects a publish of {next_version=}, "
                f"but got {entry.version=} with {entry.rollback_version=}"
            )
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
        expected = (self.head_version, compute_entry_digest(self.head))
        if (entry.parent_version, entry.parent_entry_digest) != expected:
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
        following = range(first_version, self.head_version + 1)
        versions = self.list_versions(following, messages.MAX_PAGE_ENTRY_COUNT)
        versions = versions[: bisect_left(versions, last_version) + 1]
        page_sizes = list(accumulate(self.list_entry_sizes(first_version, len(versions))))
        del versions[bisect_right(page_sizes, messages.MAX_PAGE_BYTES) :]
        entries = self.get_entries(range(first_version, versions[-1] + 1)) if versions else ()
        return EntryPage(self.head_version, tuple(entries))

    def list_entry_sizes(self, first_version: int, count: int) -> list[int]:
        """Return the encoded sizes of `count` entries from `first_version`."""
        evicted = self._evicted or EvictedEntries()
        sizes = evicted.sizes[
            (start := bisect_left(evicted.versions, first_version)) : start + count
        ]
        start = self._count_resident_entries(first_version)
        return [*sizes, *map(measure_entry_bytes, self.entries[start : start + count - len(sizes)])]

    def _get_next_entry(self, version: int) -> LogEntry:
        return self._get_page(version + 1, version + 1).entries[0]

    def _find_entry(self, version: int) -> LogEntry | None:
        return next(iter(self.get_entries(range(version, version + 1))), None)

    def _count_resident_entries(self, stop_version: int) -> int:
        return bisect_left(self.entries, stop_version, key=get_version)

    def _find_request(self, request_id: str) -> LogEntry | None:
        for entry in self.entries:
            if entry.request_id == request_id:
                return entry
        version = self._evicted.find_request_version(request_id) if self._evicted else None
        return None if version is None else self._find_entry(version)

    def _matches_entry(self, entry: LogEntry) -> bool:
        if self._evicted and entry.version <= self._evicted.last_version:
            return self._evicted.matches_entry(entry)
        return entry == self._find_entry(entry.version)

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
