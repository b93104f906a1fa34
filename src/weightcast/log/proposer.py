"""The Paxos proposer: publisher epochs, and the ballots that decide one version. No I/O."""

from collections.abc import Iterable
from dataclasses import dataclass

from weightcast.errors import (
    HeadChangedError,
    PublisherFencedError,
    PublishOutcomeUnknownError,
    VersionUnavailableError,
)
from weightcast.log.entry import LogEntry, get_version
from weightcast.log.messages import (
    Accept,
    AcquireEpoch,
    Ballot,
    Commit,
    DiscardProposals,
    Outcome,
    Prepare,
    Proposal,
    Vote,
)
from weightcast.log.reads import read_majority_tails
from weightcast.log.rounds import (
    Backoff,
    Operation,
    Quorum,
    describe_refusals,
    find_chosen,
    select_granted,
)

# How often a publisher that is fenced in mid-append asks whether its entry won: about 10 s.
MAX_FENCED_POLL_COUNT = 50
# How often a rollback to a revoked version asks for every origin's refusal, which makes it certain.
MAX_REVOKED_ROUND_COUNT = 5


@dataclass
class PublisherEpoch:
    """An epoch that a majority granted, which is also a prepare phase for all later versions."""

    number: int
    first_unused_version: int

    def claim_first_round(self, version: int) -> bool:
        """Return whether round 0 is free for `version`. A ballot carries one value only."""
        is_unused = version >= self.first_unused_version
        self.first_unused_version = max(self.first_unused_version, version + 1)
        return is_unused


def acquire_epoch(quorum: Quorum, min_epoch: int = 1) -> Operation[PublisherEpoch]:
    """Take `min_epoch` if it exceeds the current epoch, or else the next one."""
    while True:
        tails = yield from read_majority_tails(quorum)
        request = AcquireEpoch(quorum.cluster_id, max(min_epoch, *(t.epoch + 1 for t in tails)))
        votes = yield from quorum.request_votes(request)
        if (yield from quorum.confirm_votes(request, votes)):
            accepted_version = max(vote.accepted_version for vote in select_granted(votes).values())
            return PublisherEpoch(request.epoch, accepted_version + 1)
        yield Backoff(f"no majority granted epoch {request.epoch}", is_contended=True)


class Proposer:
    """Decides the version after the chosen entry `parent`. `proposer_id` is never reused."""

    def __init__(
        self,
        quorum: Quorum,
        epoch: int,
        parent: LogEntry | None,
        proposer_id: str,
        *,
        should_discard: bool = False,
    ) -> None:
        """With `should_discard`, a ballot without an entry keeps all lower ones from winning."""
        self._should_discard = should_discard
        self._quorum = quorum
        self._epoch = epoch
        self._parent = parent
        self._proposer_id = proposer_id
        self._highest_round = 0
        self._highest_epoch = epoch
        self._is_parent_lost = False  # Only an undeclared restore loses a chosen entry.
        self._is_completion = False  # The prepared proposal is one that an origin had accepted.
        self._revoked_round_count = 0
        self.has_proposed = False  # Whether some origin may have accepted the candidate.
        self.has_discarded = False  # Whether a majority has granted DiscardProposals.
        self.chosen: LogEntry | None = None

    def append_entry(self, entry: LogEntry, may_skip_prepare: bool) -> Operation[LogEntry]:
        """Return the chosen entry with the request_id of `entry`.

        PublisherFencedError, HeadChangedError and VersionUnavailableError mean that `entry` is
        never chosen, or that an undeclared restore has lost it.
        """
        # One round trip without a disk write, after which fencing is a certain failure.
        tails = yield from read_majority_tails(self._quorum)
        log_epoch = max(tail.epoch for tail in tails)
        self._highest_epoch = max(self._epoch, log_epoch)
        self._observe_accepted_versions(tail.accepted_version for tail in tails)
        if may_skip_prepare and log_epoch == self._epoch and not self._is_parent_lost:
            yield from self.propose_entry(Proposal(Ballot(self._epoch), entry))
        while self._is_open and not self._is_fenced:
            yield from self.run_ballot(entry)
            if self._is_open and not self._is_fenced:
                yield Backoff(f"no ballot for version {entry.version} won", is_contended=True)
        if self._is_open and self.has_proposed:
            yield from self._wait_for_decision(entry)
        return self.get_result(entry)

    def resolve_proposals(self) -> Operation[bool]:
        """Choose or discard every earlier proposal. Return False if no ballot can succeed."""
        while True:
            yield from self.run_ballot(candidate=None)
            if self.has_discarded or self.chosen is not None:
                return True
            version = get_version(self._parent) + 1
            yield Backoff(f"version {version} is undecided", is_contended=True)
            if self._is_fenced or self._is_parent_lost:
                return False

    def get_result(self, entry: LogEntry) -> LogEntry:
        chosen = self.chosen
        if chosen and chosen.request_id == entry.request_id:
            return chosen
        highest_epoch = max(self._highest_epoch, chosen.publisher_epoch if chosen else 0)
        if highest_epoch > self._epoch:
            raise PublisherFencedError(
                f"a newer publisher with epoch={highest_epoch} has taken over from this one, "
                f"which has epoch={self._epoch}"
            )
        if chosen is None:
            raise HeadChangedError(f"the origins no longer have version {entry.parent_version}")
        raise HeadChangedError(f"an earlier publish completed as version {entry.version}")

    def run_ballot(self, candidate: LogEntry | None) -> Operation[None]:
        """Try once to choose what a majority may have accepted, or else `candidate`."""
        proposal = yield from self._prepare_proposal(candidate)
        if proposal is not None:
            yield from self.propose_entry(proposal)

    def propose_entry(self, proposal: Proposal) -> Operation[None]:
        """Repeat the accept phase until an entry is chosen or the ballot is preempted.

        The ballot must be prepared, by `run_ballot` or as the first round of an epoch.
        """
        request = Accept(self._quorum.cluster_id, proposal, self._parent, self._is_completion)
        self.has_proposed = True
        while True:
            votes = yield from self._quorum.request_votes(request)
            self._observe_votes(votes)
            if self.chosen is None and (yield from self._quorum.confirm_votes(request, votes)):
                self.chosen = proposal.entry
            if self.chosen is not None:
                # Not needed for safety. Waiting for it lets a cluster that loses power next
                # answer reads at once, without deciding this version again.
                yield from self._quorum.request_votes(Commit(request.cluster_id, self.chosen))
                return
            if self._is_parent_lost or any(v.outcome is Outcome.PREEMPTED for v in votes.values()):
                return
            if any(vote.outcome is Outcome.REVOKED for vote in votes.values()):
                self._handle_revocation(proposal.entry, votes)
            yield Backoff(describe_refusals(votes))

    def _handle_revocation(self, entry: LogEntry, votes: dict[int, Vote]) -> None:
        """An origin that missed the revocation may accept the entry, which a repair completes."""
        cause = f"version {entry.rollback_version} has been revoked"
        refusals = [v for v in votes.values() if v.outcome is Outcome.REVOKED]
        if sum(v.accepted_version < entry.version for v in refusals) == len(self._quorum.indexes):
            raise VersionUnavailableError(cause)
        self._revoked_round_count += 1
        if self._revoked_round_count >= MAX_REVOKED_ROUND_COUNT:
            raise PublishOutcomeUnknownError(
                f"{cause}, but not every origin has refused the rollback; "
                f"request_id={entry.request_id} may still be published"
            )

    @property
    def _is_open(self) -> bool:
        return self.chosen is None and not self._is_parent_lost

    @property
    def _is_fenced(self) -> bool:
        return self._highest_epoch > self._epoch

    def _prepare_proposal(self, candidate: LogEntry | None) -> Operation[Proposal | None]:
        self._highest_round += 1
        ballot = Ballot(self._epoch, self._highest_round, self._proposer_id)
        request = Prepare(self._quorum.cluster_id, ballot, self._parent)
        votes = yield from self._quorum.request_votes(request)
        self._observe_votes(votes)
        if self.chosen is not None or not (yield from self._quorum.confirm_votes(request, votes)):
            return None
        discarded = max(vote.discarded for vote in votes.values())
        proposals = [
            v.accepted for v in votes.values() if v.accepted and v.accepted.ballot >= discarded
        ]
        revoked_versions = sorted({v for vote in votes.values() for v in vote.revoked_versions})
        is_revoked = candidate is not None and candidate.rollback_version in revoked_versions
        # An origin that has missed an earlier discard may have a proposal that blocks reads.
        is_discard_due = candidate is None and (self._should_discard or discarded > Ballot())
        if not proposals and (is_revoked or is_discard_due):
            yield from self._discard_proposals(ballot, tuple(revoked_versions))
            if candidate is not None and self.has_discarded:
                cause = f"version {candidate.rollback_version} has been revoked"
                raise VersionUnavailableError(cause)
            return None
        entry = max(proposals, key=lambda p: p.ballot).entry if proposals else candidate
        self._is_completion = bool(proposals)
        return Proposal(ballot, entry) if entry else None

    def _discard_proposals(
        self, ballot: Ballot, revoked_versions: tuple[int, ...]
    ) -> Operation[None]:
        request = DiscardProposals(self._quorum.cluster_id, ballot, self._parent, revoked_versions)
        votes = yield from self._quorum.request_votes(request)
        self._observe_votes(votes)
        self.has_discarded = yield from self._quorum.confirm_votes(request, votes)

    def _wait_for_decision(self, entry: LogEntry) -> Operation[None]:
        # Every replica refuses the lowest ballot, and reveals the chosen entry if it has one.
        request = Prepare(self._quorum.cluster_id, Ballot(epoch=-1), self._parent)
        for _ in range(MAX_FENCED_POLL_COUNT):
            self._observe_votes((yield from self._quorum.request_votes(request)))
            if not self._is_open:
                return
            yield Backoff(f"a newer publisher took over while version {entry.version} was open")
        raise PublishOutcomeUnknownError(
            f"a newer publisher took over while version {entry.version} was undecided; "
            f"request_id={entry.request_id} may still be published"
        )

    def _observe_votes(self, votes: dict[int, Vote]) -> None:
        self.chosen = self.chosen or find_chosen(votes)
        self._observe_accepted_versions(vote.accepted_version for vote in votes.values())
        for vote in votes.values():
            self._highest_epoch = max(self._highest_epoch, vote.epoch)
            if vote.promised is not None:
                self._highest_round = max(self._highest_round, vote.promised.round)

    def _observe_accepted_versions(self, versions: Iterable[int]) -> None:
        lacking_count = sum(version < get_version(self._parent) for version in versions)
        self._is_parent_lost |= lacking_count >= self._quorum.majority_count
