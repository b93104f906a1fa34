"""How the log's operations describe their I/O, and the confirmed majority that they share.

An operation is a generator. It yields a Round and is resumed with the replies by origin index, or
it yields a Backoff. It must be safe with any subset of the replies: `is_complete` only tells the
driver when further waiting is useless.
"""

from collections.abc import Callable, Generator, Iterable
from dataclasses import dataclass
from typing import Any, TypeVar

import msgspec

from weightcast.log.entry import ClusterSettings, LogEntry
from weightcast.log.messages import ClusterRequest, ConfirmIncarnation, Outcome, Vote

ReplyT = TypeVar("ReplyT", bound=msgspec.Struct)
ResultT = TypeVar("ResultT")


@dataclass(frozen=True, slots=True)
class Round:
    request: msgspec.Struct
    reply_type: type[msgspec.Struct]
    targets: tuple[int, ...]
    is_complete: Callable[[dict[int, Any]], bool]
    needs_more_than_majority: bool = False


@dataclass(frozen=True, slots=True)
class Backoff:
    reason: str  # Becomes part of the error message if the operation times out.
    is_contended: bool = False  # Another proposer needs time to finish its ballot.


NO_MAJORITY = Backoff("no majority of the origins answered")
Operation = Generator[Round | Backoff, Any, ResultT]


def run_round(
    request: msgspec.Struct,
    reply_type: type[ReplyT],
    targets: Iterable[int],
    is_complete: Callable[[dict[int, ReplyT]], bool],
    *,
    needs_more_than_majority: bool = False,
) -> Operation[dict[int, ReplyT]]:
    replies: dict[int, ReplyT] = yield Round(
        request, reply_type, tuple(targets), is_complete, needs_more_than_majority
    )
    return replies


def get_majority_count(origin_count: int) -> int:
    return origin_count // 2 + 1


def read_from_majority(
    request: msgspec.Struct, reply_type: type[ReplyT], origin_count: int
) -> Operation[list[ReplyT]]:
    """Repeat `request` until a majority answers it in one round."""

    def has_majority(replies: dict[int, ReplyT]) -> bool:
        return len(replies) >= get_majority_count(origin_count)

    while True:
        replies = yield from run_round(request, reply_type, range(origin_count), has_majority)
        if has_majority(replies):
            return list(replies.values())
        yield NO_MAJORITY


def get_recovery_peer_count(origin_count: int) -> int:
    """Return how many of an origin's peers intersect every majority that includes the origin."""
    return origin_count - get_majority_count(origin_count) + 1


def select_granted(votes: dict[int, Vote]) -> dict[int, Vote]:
    return {index: vote for index, vote in votes.items() if vote.outcome is Outcome.GRANTED}


def find_chosen(votes: dict[int, Vote]) -> LogEntry | None:
    return next((vote.chosen for vote in votes.values() if vote.chosen), None)


def describe_refusals(votes: dict[int, Vote]) -> str:
    reasons = sorted({vote.reason for vote in votes.values() if vote.reason})
    return "; ".join(reasons) or NO_MAJORITY.reason


class Quorum:
    """The origins of one cluster."""

    def __init__(self, settings: ClusterSettings) -> None:
        self.settings = settings
        self.cluster_id = settings.cluster_id
        self.indexes = range(settings.origin_count)
        self.majority_count = get_majority_count(settings.origin_count)

    def has_majority(self, replies: dict[int, Any]) -> bool:
        return len(replies) >= self.majority_count

    def request_votes(self, request: ClusterRequest) -> Operation[dict[int, Vote]]:
        def is_complete(votes: dict[int, Vote]) -> bool:
            return self.has_majority(select_granted(votes)) or find_chosen(votes) is not None

        return run_round(request, Vote, self.indexes, is_complete)

    def confirm_votes(self, request: ClusterRequest, votes: dict[int, Vote]) -> Operation[bool]:
        """Return whether a majority granted `request` and has not restarted since.

        That majority then held the granted state at one instant, so every later recovery reads
        it. Without this round, one voter could lose its vote and recover before another votes.
        """
        granted = select_granted(votes)
        if not self.has_majority(granted):
            return False
        confirmations = yield from run_round(
            ConfirmIncarnation(request.cluster_id), Vote, sorted(granted), self.has_majority
        )
        # A set, so that an origin that is listed under two addresses counts once.
        incarnations = {
            vote.incarnation
            for index, vote in confirmations.items()
            if vote.incarnation == granted[index].incarnation
        }
        return len(incarnations) >= self.majority_count
