"""How a replica catches up: recovery at every start, then repair while it is active. No I/O."""

from collections.abc import Iterable

from weightcast.log.disk_loss import (
    RESTORE_COMMAND,
    describe_different_clusters,
    describe_lost_disks,
    has_been_used,
)
from weightcast.log.entry import ClusterSettings, LogEntry, get_version
from weightcast.log.messages import (
    LogTail,
    ReadReplicaState,
    ReadTail,
    ReplicaState,
)
from weightcast.log.proposer import Proposer
from weightcast.log.reads import get_highest_head, read_page
from weightcast.log.registry_consensus import repair_registry
from weightcast.log.replica import UNINITIALIZED_REASON, Replica
from weightcast.log.rounds import (
    Backoff,
    Operation,
    Quorum,
    get_recovery_peer_count,
    run_round,
)

States = dict[int, ReplicaState]

PENDING_RESTORE_REASON = "a restore is pending: start every origin, and run `weightcast init`"
ABANDONED_REASON = (
    "the data directory has versions that the active origins lack: start this origin on an empty "
    f"directory, or stop every origin and continue from this one with {RESTORE_COMMAND}"
)


def _have_conflicting_pages(states: Iterable[ReplicaState]) -> bool:
    entries: dict[int, LogEntry] = {}
    return any(
        entries.setdefault(entry.version, entry) != entry
        for state in states
        for entry in state.page.entries
    )


def _describe_conflict(replica: Replica) -> str:
    return (
        "the origins' data directories have different entries for one version: stop every origin "
        f"and continue from one with {RESTORE_COMMAND}; this one has "
        f"head_version={replica.head_version}"
    )


class Recovery:
    """Restores every vote and lease that `replica` may have lost with its memory or its disk."""

    def __init__(self, replica: Replica, own_index: int) -> None:
        self._replica = replica
        self._peer_indexes = [i for i in range(replica.origin_count) if i != own_index]
        self.has_found_active_quorum = False  # As of the last `wait_for_peers`.

    def recover_state(self) -> Operation[None]:
        """Return when the replica may be stored and activated. No timeout overrides the rule."""
        replica = self._replica
        while True:
            incarnations = yield from self.wait_for_peers()
            states = yield from self._read_unchanged_states(incarnations)
            selection = self._select_peers(states)
            if selection is None:
                yield Backoff("a peer restarted or stopped answering during recovery")
                continue
            settings, peers = selection
            if self._has_active_quorum(peers):  # The others add nothing but outdated state.
                peers = [peer for peer in peers if peer.is_active]
            if contradiction := self._describe_contradiction(peers):
                replica.inactive_reason = contradiction
                yield Backoff(contradiction)
                continue
            for peer in peers:
                for entry in peer.page.entries:
                    replica.learn_entry(entry)
            # Only these replies have the tables. One instant's votes and leases are then merged.
            if all(peer.page.reaches_head for peer in peers):
                has_every_lease = self._has_every_lease(peers)
                if self._has_active_quorum(peers):  # A saved table lacks the later releases.
                    replica.discard_saved_leases()
                replica.merge_states(settings, peers, has_every_lease)
                return

    def _describe_contradiction(self, peers: list[ReplicaState]) -> str:
        """Only disks from both sides of an undeclared restore contradict each other."""
        replica = self._replica
        has_conflict = any(map(replica.conflicts_with, peers))
        # One of an active quorum has accepted each chosen entry.
        is_head_known = any(
            peer.page.head_version >= replica.head_version
            or (peer.acceptor.accepted and peer.acceptor.accepted.entry == replica.head)
            for peer in peers
        )
        if self._has_active_quorum(peers) and (has_conflict or not is_head_known):
            return ABANDONED_REASON
        return _describe_conflict(replica) if has_conflict or _have_conflicting_pages(peers) else ""

    def wait_for_peers(self) -> Operation[dict[int, str]]:
        """Return the incarnations of enough peers to recover from."""
        while True:
            states = yield from self._read_states(self._peer_indexes)
            if (selection := self._select_peers(states)) is not None:
                self.has_found_active_quorum = self._has_active_quorum(selection[1])
                return {index: state.incarnation for index, state in states.items()}
            self._replica.inactive_reason = self._describe_wait(states)
            yield Backoff(self._replica.inactive_reason)

    def _read_unchanged_states(self, incarnations: dict[int, str]) -> Operation[States]:
        """Read the same peers again. Those that did not restart were all up at one instant."""
        states = yield from self._read_states(incarnations, self._replica.head_version + 1)
        return {i: state for i, state in states.items() if state.incarnation == incarnations[i]}

    def _read_states(
        self, indexes: Iterable[int], first_version: int | None = None
    ) -> Operation[States]:
        return run_round(
            ReadReplicaState(first_version),
            ReplicaState,
            sorted(indexes),
            lambda states: self._select_peers(states) is not None,
            needs_more_than_majority=True,
        )

    def _select_peers(self, states: States) -> tuple[ClusterSettings, list[ReplicaState]] | None:
        """Return the cluster's settings and its members' states, if those are enough."""
        own_settings = self._replica.acceptor.settings
        distinct = {state.incarnation: state for _, state in sorted(states.items())}
        distinct.pop(self._replica.incarnation, None)
        candidates = [s.acceptor.settings for s in distinct.values()]
        for settings in [own_settings] if own_settings else candidates:
            if settings is None or settings.origin_count != self._replica.origin_count:
                continue
            peers = [s for s in distinct.values() if s.acceptor.settings in (settings, None)]
            if self._has_active_quorum(peers) or self._has_every_peer(settings, peers):
                return settings, peers
        return None

    def _has_active_quorum(self, peers: list[ReplicaState]) -> bool:
        required_count = get_recovery_peer_count(self._replica.origin_count)
        return sum(peer.is_active for peer in peers) >= required_count

    def _has_every_peer(self, settings: ClusterSettings, peers: list[ReplicaState]) -> bool:
        """A majority stored each vote, so one copy remains unless a majority of disks is lost."""
        states = [self._replica.get_state(None), *peers]
        return (
            len(peers) == len(self._peer_indexes)
            and not describe_lost_disks(settings, states)
            and not any(state.acceptor.is_restore_pending for state in states)
        )

    def _has_every_lease(self, peers: list[ReplicaState]) -> bool:
        """A majority granted each lease, and the saved tables of a minority may be outdated.

        So the only copy can be in any one table, and no table may be missing.
        """
        return self._has_active_quorum(peers) or (
            self._replica.has_saved_leases
            and all(peer.is_active or peer.has_saved_leases for peer in peers)
        )

    def _describe_wait(self, states: States) -> str:
        all_states = [self._replica.get_state(None), *states.values()]
        acceptors = [state.acceptor for state in all_states]
        clusters = {acceptor.settings for acceptor in acceptors if acceptor.settings}
        origin_count = self._replica.origin_count
        if any(settings.origin_count != origin_count for settings in clusters):
            return f"the origin list has {origin_count} addresses, unlike the cluster's"
        if len(clusters) > 1:
            return describe_different_clusters(clusters)
        if any(acceptor.is_restore_pending for acceptor in acceptors):
            return PENDING_RESTORE_REASON
        if not clusters:
            return UNINITIALIZED_REASON
        if len(all_states) == origin_count and (
            cause := describe_lost_disks(clusters.pop(), all_states)
        ):
            return cause if any(map(has_been_used, all_states)) else UNINITIALIZED_REASON
        return (
            f"the origin is recovering its log and waits for more peers: {len(states)} of "
            f"{len(self._peer_indexes)} answered"
        )


def catch_up(replica: Replica, quorum: Quorum) -> Operation[bool]:
    """Learn the entries that peers know as chosen. Return whether the next one is undecided."""
    tails = yield from run_round(
        ReadTail(quorum.cluster_id), LogTail, quorum.indexes, lambda _: False
    )
    head_version = get_version(get_highest_head(tails))
    while replica.head_version < head_version:
        for entry in (yield from read_page(quorum, replica.head_version + 1, head_version)):
            replica.learn_entry(entry)
    replica.learn_revocations(v for tail in tails.values() for v in tail.revoked_versions)
    state, proposer_id = replica.acceptor.registry, replica.incarnation
    replica.learn_registry((yield from repair_registry(quorum, state, tails.values(), proposer_id)))
    accepted_versions = [replica.accepted_version, *(t.accepted_version for t in tails.values())]
    return max(accepted_versions) > replica.head_version


def resolve_next_version(replica: Replica, quorum: Quorum, proposer_id: str) -> Operation[None]:
    """Try to complete an entry that its publisher left accepted but not chosen."""
    proposer = Proposer(quorum, replica.acceptor.epoch, replica.head, proposer_id)
    # A first ballot that is too low reveals the round that the second must exceed.
    for _ in range(2):
        yield from proposer.run_ballot(candidate=None)
        if proposer.chosen is not None:
            replica.learn_entry(proposer.chosen)
            return
        yield Backoff(f"version {replica.head_version + 1} is undecided", is_contended=True)
