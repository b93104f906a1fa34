"""Reads the origins' limits on the archive that they share, so that no minority lowers it."""

import logging
import math

from weightcast.archive.messages import ArchiveState, ReadArchiveState
from weightcast.errors import WeightcastError
from weightcast.log.driver import run_operation
from weightcast.log.rounds import NO_MAJORITY, Operation, get_majority_count, run_round
from weightcast.origin.content.objects.majority_pins import TIMEOUT_SECONDS
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)


def find_majority_limit(origin_count: int, own_limit_bytes: int) -> Operation[int]:
    """Return the least limit, from `own_limit_bytes` on, that a majority's do not exceed."""
    majority_count = get_majority_count(origin_count)

    def list_limits(states: dict[int, ArchiveState]) -> list[int]:
        """An origin that does not know its limit yet reports 0."""
        limits = (state.limit_bytes for state in states.values() if state.limit_bytes)
        return sorted(max(limit_bytes, own_limit_bytes) for limit_bytes in limits)

    def is_complete(states: dict[int, ArchiveState]) -> bool:
        return list_limits(states).count(own_limit_bytes) >= majority_count

    while True:
        indexes = range(origin_count)
        states = yield from run_round(ReadArchiveState(), ArchiveState, indexes, is_complete)
        if len(limits := list_limits(states)) >= majority_count:
            return limits[majority_count - 1]
        yield NO_MAJORITY


async def read_majority_limit(peers: OriginConnections, own_limit_bytes: int) -> float:
    """Return infinity if no majority answers."""
    operation = find_majority_limit(len(peers), own_limit_bytes)
    try:
        return await run_operation(peers, operation, "read the archive's limit", TIMEOUT_SECONDS)
    except WeightcastError as error:
        logger.warning("postponing removals: error=%r", str(error))
        return math.inf
