"""Reads the pins from a majority of the origins, which includes one that stores each session."""

from msgspec import Struct

from weightcast.log.driver import run_operation
from weightcast.log.rounds import read_from_majority
from weightcast.transport.persistent import OriginConnections

TIMEOUT_SECONDS = 3.0


class ReadPins(Struct, frozen=True):
    """Only an active origin of `cluster_id` that has copied its peers' sessions answers."""

    cluster_id: str


class Pins(Struct, frozen=True):
    versions: list[int]


async def read_pinned_versions(peers: OriginConnections, cluster_id: str) -> set[int]:
    """Raises WeightcastError if no majority answers."""
    operation = read_from_majority(ReadPins(cluster_id), Pins, len(peers))
    replies = await run_operation(peers, operation, "read the pinned versions", TIMEOUT_SECONDS)
    return {version for reply in replies for version in reply.versions}
