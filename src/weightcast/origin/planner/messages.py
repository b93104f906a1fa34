"""Messages between an origin and its own planner, on a connection that the planner dials."""

import secrets

from msgspec import Struct

from weightcast.fleet.messages import LogState, RosterSummary
from weightcast.fleet.status import FleetTotals
from weightcast.format.partition import Partition

# A planner names its origin by it, because a replacement may have taken over the address.
PROCESS_TOKEN = secrets.token_hex(16)


class OriginState(Struct, frozen=True):
    log: LogState = LogState()
    is_active: bool = False
    session_versions: dict[int, bool] = {}  # True if only evaluations have sessions on it.


class ReadOriginState(Struct, frozen=True):
    """It waits briefly for a change, unless it is the first on its connection."""

    process_token: str


class PlannerState(Struct, frozen=True):
    """Pushed after each change."""

    summary: RosterSummary
    roots: dict[str, Partition]  # As in TreeRoots.
    pinned_versions: frozenset[int]  # By hosts, and older than their recent versions.
    evaluation_versions: frozenset[int]  # Of running requests.


class ReadRosterDetails(Struct, frozen=True):
    """The reply is a RosterUpdate with these fields, which the origin passes on undecoded."""

    log: LogState
    session_counts: dict[int, int]


class ReadRosterTotals(Struct, frozen=True):
    head_version: int


class RosterTotals(Struct, frozen=True):
    totals: FleetTotals
    link_error_count: int
    departure_counts: dict[str, int]  # By reason.

    @property
    def has_had_hosts(self) -> bool:
        return bool(self.totals.host_count or any(self.departure_counts.values()))


class FindHolders(Struct, frozen=True):
    version: int


class Holders(Struct, frozen=True):
    addresses: list[str]  # A random agent for each partition of the version that any holds.


class ReadPeerSummary(Struct, frozen=True):
    """Between two planners. Unlike ReadRosterSummary, it does not keep a model's planner busy."""
