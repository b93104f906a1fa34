"""How a replica catches up: recovery at every start, then repair while it is active. No I/O."""

from collections.abc import Iterable

from msgspec.structs import replace

from weightcast.log.entry import ClusterSettings, LogEntry, get_version
from weightcast.log.messages import (
    AcceptorState,
    Checkpoint,
    ConfirmIncarnation,
    LogTail,
    ReadReplicaState,
    ReadTail,
    ReplicaState,
    Vote,
)
from weightcast.log.proposer import Proposer
from weightcast.log.reads import get_highest_head, read_page
from weightcast.log.replica import UNINITIALIZED_REASON, Replica
from weightcast.log.rounds import (
    Backoff,
    Operation,
    Quorum,
    get_majority_count,
    get_recovery_peer_count,
    run_round,
)

States = dict[int, ReplicaState]

ABANDONED_REASON = (
    "the data directory has versions that the cluster gave up in a restore or with "
    "`init --accept-data-loss`: start this origin on an empty directory"
)


def _have_conflicting_pages(states: Iterable[ReplicaState]) -> bool:
    entries: dict[int, LogEntry] = {}
    return any(
        entries.setdefault(entry.version, entry) != entry
        for state in states
        for entry in state.page.entries
    )


def _get_earlier_version(disk: AcceptorState, head_version: int, peer: ReplicaState) -> int:
    """Return a version of `disk` that was chosen before the recovery of the active `peer`, or 0."""
    own, other = disk.recovery_incarnations, peer.acceptor.recovery_incarnations
    # Of two processes that run at once, the later one reads the earlier one.
    if own and other and own[0] not in other and other[0] not in own:
        return head_version
    return 0 if peer.incarnation in disk.checkpoint.incarnations else disk.checkpoint.version


def _has_lost_version(
    disk: AcceptorState, head_version: int, peers: Iterable[ReplicaState]
) -> bool:
    """Recovery finds every version that was chosen before it began, unless a restore lost it."""
    return any(
        peer.is_active
        and peer.page.head_version + (peer.acceptor.accepted is not None)
        < _get_earlier_version(disk, head_version, peer)
        for peer in peers
    )


def _describe_conflict(replica: Replica) -> str:
    return (
        "the origins' data directories have different entries for one version: empty those from "
        f"before the last restore; this one has head_version={replica.head_version}"
    )


class Recovery:
    """Restores every vote and lease that `replica` may have lost with its memory or its disk."""

    def __init__(self, replica: Replica, own_index: int) -> None:
        self._replica = replica
        self._peer_indexes = [i for i in range(replica.origin_count) if i != own_index]
        self._majority_count = get_majority_count(replica.origin_count)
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
            if self._is_own_log_abandoned(peers):
                replica.is_abandoned, replica.inactive_reason = True, ABANDONED_REASON
                while True:  # Peers may now recover as if this disk were empty.
                    yield Backoff(ABANDONED_REASON)
            if any(map(replica.conflicts_with, peers)) or _have_conflicting_pages(peers):
                replica.inactive_reason = _describe_conflict(replica)
                yield Backoff(replica.inactive_reason)
                continue
            if any(
                _has_lost_version(peer.acceptor, peer.page.head_version, peers) for peer in peers
            ):
                yield Backoff("a peer has not yet found that its log is from before a restore")
                continue
            for peer in peers:
                for entry in peer.page.entries:
                    replica.learn_entry(entry)
            if all(peer.page.head_version <= replica.head_version for peer in peers):
                has_every_lease = self._has_every_lease(peers)
                if self._has_active_quorum(peers):  # A saved table lacks the later releases.
                    replica.discard_saved_leases()
                replica.merge_states(settings, peers, has_every_lease)
                self._record_incarnations(incarnations.values())
                return

    def _record_incarnations(self, peer_incarnations: Iterable[str]) -> None:
        replica = self._replica
        incarnations = (replica.incarnation, *sorted(peer_incarnations))
        if len(set(incarnations)) == replica.origin_count:
            replica.acceptor = replace(replica.acceptor, recovery_incarnations=incarnations)

    def _is_own_log_abandoned(self, peers: list[ReplicaState]) -> bool:
        """After a restore, a disk can return with chosen entries that the cluster has lost."""
        replica = self._replica
        if _has_lost_version(replica.acceptor, replica.head_version, peers):
            return True
        conflict_count = sum(map(replica.conflicts_with, peers))
        if not self._has_active_quorum(peers):
            return conflict_count >= self._majority_count
        # One of an active quorum has accepted each chosen entry.
        return conflict_count > 0 or not any(
            peer.page.head_version >= replica.head_version
            or (peer.acceptor.accepted and peer.acceptor.accepted.entry == replica.head)
            for peer in peers
        )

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
            if self._has_active_quorum(peers) or self._has_every_peer(peers):
                return settings, peers
        return None

    def _has_active_quorum(self, peers: list[ReplicaState]) -> bool:
        required_count = get_recovery_peer_count(self._replica.origin_count)
        return sum(peer.is_active for peer in peers) >= required_count

    def _has_every_peer(self, peers: list[ReplicaState]) -> bool:
        """A majority stored each vote, so one copy remains unless a majority of disks is lost."""
        return (
            len(peers) == len(self._peer_indexes)
            and self._count_empty_disks(peers) < self._majority_count
        )

    def _has_every_lease(self, peers: list[ReplicaState]) -> bool:
        """A majority granted each lease, and the saved tables of a minority may be outdated.

        So the only copy can be in any one table, and no table may be missing.
        """
        return self._has_active_quorum(peers) or (
            self._replica.has_saved_leases
            and all(peer.is_active or peer.has_saved_leases for peer in peers)
        )

    def _count_empty_disks(self, peers: Iterable[ReplicaState]) -> int:
        acceptors = [self._replica.acceptor, *(peer.acceptor for peer in peers)]
        return sum(acceptor.settings is None for acceptor in acceptors)

    def _describe_wait(self, states: States) -> str:
        acceptors = [self._replica.acceptor, *(state.acceptor for state in states.values())]
        clusters = {acceptor.settings for acceptor in acceptors if acceptor.settings}
        origin_count = self._replica.origin_count
        if any(settings.origin_count != origin_count for settings in clusters):
            return f"the origin list has {origin_count} addresses, unlike the cluster's"
        if len(clusters) > 1:
            cluster_ids = ", ".join(sorted(settings.cluster_id for settings in clusters))
            return f"the origins' data directories belong to different clusters: {cluster_ids}"
        empty_count = self._count_empty_disks(states.values())
        if empty_count >= self._majority_count and any(a.epoch for a in acceptors):
            return (
                f"{empty_count} of {origin_count} origins have lost their log; restore their "
                "directories or run `weightcast init --accept-data-loss`"
            )
        if not clusters or empty_count >= self._majority_count:
            return UNINITIALIZED_REASON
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
    accepted_versions = [replica.accepted_version, *(t.accepted_version for t in tails.values())]
    return max(accepted_versions) > replica.head_version


def record_checkpoint(replica: Replica, quorum: Quorum, version: int) -> Operation[None]:
    """`version` must be chosen and stored. Nothing changes unless every origin answers."""
    request = ConfirmIncarnation(quorum.cluster_id)
    votes: dict[int, Vote] = {}
    for index in quorum.indexes:  # A common round would end soon after a majority's replies.
        votes |= yield from run_round(request, Vote, [index], bool)
    incarnations = tuple(sorted({vote.incarnation for vote in votes.values()}))
    if len(incarnations) == replica.origin_count:
        replica.acceptor = replace(replica.acceptor, checkpoint=Checkpoint(version, incarnations))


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
