"""Replicates the registry with Paxos on one value: each ballot changes the last one's. No I/O."""

from collections.abc import Callable, Collection, Iterable

from msgspec.structs import replace

from weightcast.errors import OperationTimeoutError, WeightcastError
from weightcast.log.messages import (
    AcceptRegistry,
    Ballot,
    CommitRegistry,
    LogTail,
    PrepareRegistry,
    ReadRegistry,
    RegistryProposal,
    RegistryState,
    Vote,
)
from weightcast.log.registry import Registry
from weightcast.log.rounds import (
    Backoff,
    Operation,
    Quorum,
    read_from_majority,
    run_round,
    select_granted,
)

RECENT_PROPOSER_COUNT = 256  # After more changes, an unconfirmed one has an unknown outcome.

RegistryChange = Callable[[Registry], Registry]


def _get_ballot(proposal: RegistryProposal) -> Ballot:
    return proposal.ballot


def merge_registry_states(states: Iterable[RegistryState]) -> RegistryState:
    states = list(states)
    chosen = max((state.chosen for state in states), key=_get_ballot)
    latest = max((state.latest for state in states), key=_get_ballot)
    promised = max(latest.ballot, *(state.promised for state in states))
    return RegistryState(promised, chosen, latest if latest.ballot > chosen.ballot else None)


def vote_on_registry(
    state: RegistryState, request: PrepareRegistry | AcceptRegistry | CommitRegistry
) -> RegistryState | None:
    """Return an origin's next state, or None if it has promised a higher ballot."""
    if isinstance(request, PrepareRegistry):
        return replace(state, promised=request.ballot) if request.ballot > state.promised else None
    if isinstance(request, CommitRegistry):
        return merge_registry_states([state, RegistryState(chosen=request.proposal)])
    if request.proposal.ballot < state.promised:
        return None
    return merge_registry_states([state, RegistryState(accepted=request.proposal)])


def select_tag(state: RegistryState, tag_name: str) -> RegistryState:
    """Return what `read_registry` needs of `state` for one tag."""
    registry = Registry(tuple(item for item in state.chosen.registry.tags if item[0] == tag_name))
    accepted = state.accepted and RegistryProposal(state.accepted.ballot)
    return RegistryState(state.promised, RegistryProposal(state.chosen.ballot, registry), accepted)


def read_registry(quorum: Quorum, tag_name: str = "") -> Operation[Registry]:
    """Linearizable. With `tag_name`, the result has nothing but that tag."""

    def find_decided(states: dict[int, RegistryState]) -> RegistryProposal | None:
        chosen = merge_registry_states([RegistryState(), *states.values()]).chosen
        count = sum(state.latest.ballot <= chosen.ballot for state in states.values())
        return chosen if count >= quorum.majority_count else None

    request = ReadRegistry(quorum.cluster_id, tag_name)
    while True:
        states = yield from run_round(
            request, RegistryState, quorum.indexes, lambda states: bool(find_decided(states))
        )
        if proposal := find_decided(states):
            return proposal.registry
        yield Backoff(
            "a change of a tag or a setting is undecided"
            if quorum.has_majority(states)
            else "no majority of the origins answered"
        )


class RegistryProposer:
    """Applies `change` at most once. No other proposer may use `proposer_id` meanwhile."""

    def __init__(
        self, quorum: Quorum, proposer_id: str, change: RegistryChange | None = None
    ) -> None:
        self.highest_ballot = Ballot()
        self._quorum = quorum
        self._proposer_id = proposer_id
        self._change = change
        self._refusal: WeightcastError | None = None  # Of `change`, in the last ballot.
        # By each ballot that may have applied `change`: the IDs of the value that it changed.
        self._parent_ids: dict[Ballot, frozenset[str]] = {}

    def update_registry(self) -> Operation[Registry]:
        """Return once a majority, and an archive URL, has the result. Raises as `change` does."""
        while not (proposal := (yield from self._wait_for_turn())):
            if proposal := (yield from self.run_ballot()):
                break
            yield Backoff("no majority of the origins accepted the change", is_contended=True)
        while not (yield from self.announce_proposal(proposal)):
            yield Backoff("no majority of the origins has stored the change")
        if self._refusal is not None:
            raise self._refusal
        return proposal.registry

    def run_ballot(self) -> Operation[RegistryProposal | None]:
        """Return the proposal if it is chosen."""
        highest, cluster_id = self.highest_ballot, self._quorum.cluster_id
        self.highest_ballot = ballot = Ballot(highest.epoch, highest.round + 1, self._proposer_id)
        if not (votes := (yield from self._request_votes(PrepareRegistry(cluster_id, ballot)))):
            return None
        previous = max((vote.registry for vote in votes if vote.registry), key=_get_ballot)
        proposal, self._refusal = replace(previous, ballot=ballot), None
        if self._change is not None and self._proposer_id not in previous.proposer_ids:
            self._check_not_applied(previous)
            try:
                proposer_ids = (self._proposer_id, *previous.proposer_ids)[:RECENT_PROPOSER_COUNT]
                proposal = RegistryProposal(ballot, self._change(previous.registry), proposer_ids)
                self._parent_ids[ballot] = frozenset(previous.proposer_ids)
            except WeightcastError as error:  # It counts once the value that caused it is chosen.
                self._refusal = error
        is_chosen = yield from self._request_votes(AcceptRegistry(cluster_id, proposal))
        return proposal if is_chosen else None

    def announce_proposal(self, proposal: RegistryProposal) -> Operation[bool]:
        """It briefly waits for all origins, so that a backup of any one has the change."""
        request = CommitRegistry(self._quorum.cluster_id, proposal)
        votes = yield from run_round(request, Vote, self._quorum.indexes, lambda _: False)
        return self._quorum.has_majority(votes)

    def _wait_for_turn(self) -> Operation[RegistryProposal | None]:
        """Learn the highest ballot, and wait until it has ended or has outlasted a backoff.

        Return a chosen value instead if it includes an earlier attempt.
        """
        request, origin_count = ReadRegistry(self._quorum.cluster_id), len(self._quorum.indexes)
        while True:
            states = yield from read_from_majority(request, RegistryState, origin_count)
            state, known_ballot = merge_registry_states(states), self.highest_ballot
            self.highest_ballot = max(known_ballot, state.promised)
            if self._proposer_id in state.chosen.proposer_ids:
                self._refusal = None
                return state.chosen
            if self._parent_ids and state.chosen.ballot > max(self._parent_ids):
                self._check_not_applied(state.chosen)
                self._parent_ids.clear()  # Every later value descends from the chosen one.
            if state.promised <= max(state.chosen.ballot, known_ballot):
                return None
            yield Backoff("other changes of tags or settings are in progress", is_contended=True)

    def _check_not_applied(self, value: RegistryProposal) -> None:
        """`value` lacks this proposer's ID, which would precede every ID of its parent."""
        if len(value.proposer_ids) >= RECENT_PROPOSER_COUNT and any(
            ids.isdisjoint(value.proposer_ids) for ids in self._parent_ids.values()
        ):
            raise OperationTimeoutError(
                f"cannot confirm the change (it may have taken effect): {RECENT_PROPOSER_COUNT} "
                "other changes of tags or settings have followed its unconfirmed attempt"
            )

    def _request_votes(self, request: PrepareRegistry | AcceptRegistry) -> Operation[list[Vote]]:
        """Return the votes of a confirmed majority, or none."""
        votes = yield from self._quorum.request_votes(request)
        promises = (vote.promised for vote in votes.values() if vote.promised)
        self.highest_ballot = max([self.highest_ballot, *promises])
        is_confirmed = yield from self._quorum.confirm_votes(request, votes)
        return list(select_granted(votes).values()) if is_confirmed else []


def repair_registry(
    quorum: Quorum, state: RegistryState, tails: Collection[LogTail], proposer_id: str
) -> Operation[RegistryState]:
    """Return what the origin with `state` has missed. It also tries to decide a pending change."""
    if all(tail.registry_ballot <= state.chosen.ballot for tail in tails) and not state.accepted:
        return state
    request = ReadRegistry(quorum.cluster_id)
    states = yield from run_round(request, RegistryState, quorum.indexes, lambda _: False)
    merged = merge_registry_states([state, *states.values()])
    if merged.accepted:
        proposer = RegistryProposer(quorum, proposer_id)
        proposer.highest_ballot = merged.promised
        if proposal := (yield from proposer.run_ballot()):
            yield from proposer.announce_proposal(proposal)
    return RegistryState(chosen=merged.chosen)
