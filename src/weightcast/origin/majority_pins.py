"""Reads the pins from a majority of the origins, which includes one that stores each session."""

from weightcast.log.driver import run_operation
from weightcast.log.rounds import Backoff, Operation, run_round
from weightcast.origin.messages import OriginProgress, ReadProgress
from weightcast.transport.persistent import OriginConnections

TIMEOUT_SECONDS = 3.0


async def read_pinned_versions(peers: OriginConnections, cluster_id: str) -> set[int]:
    """Raises WeightcastError if no majority answers."""

    def select_members(replies: dict[int, OriginProgress]) -> list[OriginProgress]:
        return [
            item for item in replies.values() if item.is_active and item.cluster_id == cluster_id
        ]

    def has_majority(replies: dict[int, OriginProgress]) -> bool:
        return len(select_members(replies)) >= peers.config.majority_count

    def read_pins() -> Operation[set[int]]:
        request, indexes = ReadProgress(includes_head_ages=False), range(len(peers))
        while True:
            replies = yield from run_round(request, OriginProgress, indexes, has_majority)
            if has_majority(replies):
                return {v for item in select_members(replies) for v in item.pinned_versions}
            yield Backoff("no majority of the origins is active")

    return await run_operation(peers, read_pins(), "read the pinned versions", TIMEOUT_SECONDS)
