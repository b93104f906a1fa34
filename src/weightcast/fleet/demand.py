"""What requests and sessions need from the allocator. No I/O."""

import math
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

from weightcast.format.version_key import VersionKey

TRAINING_RANK = False, False  # The `rank` of its requests.


class Activity(IntEnum):
    WAITING = 0  # A gateway has a request that no worker accepts.
    RUNNING = 1
    IDLE = 2  # A session between two turns.


class Demand(NamedTuple):
    """The requirement for one holder of a version."""

    key: VersionKey
    activity: Activity = Activity.WAITING
    is_evaluation: bool = False
    engine_fingerprint: bytes = b""  # Of the output so far; empty if any engine can run it.
    unreachable_addresses: frozenset[str] = frozenset()  # Workers that its gateway cannot reach.

    @property
    def rank(self) -> tuple[bool, bool]:
        """A demand displaces one with a higher rank at once, and takes turns with an equal one."""
        return self.is_evaluation, self.activity is Activity.IDLE


@dataclass(slots=True)
class DemandState:
    """What the allocator remembers of a demand between two rounds."""

    wait_start_seconds: float  # When it last had a holder.
    use_seconds: float  # When its version last had a request, or became old.
    # False once it is only remembered. It then keeps its holders, but causes no load.
    is_listed: bool = True
    is_served: bool = False  # In the last round, a holder was ready for it.
    list_seconds: float = -math.inf
    request_count: int = 0  # The recent maximum: no worker reports a request in hand-off.
    count_seconds: float = -math.inf
    # By holder address. Reports of a failure expire, so two holders would otherwise alternate.
    failure_times: dict[str, float] = field(default_factory=dict)
    failed_engine_addresses: set[str] = field(default_factory=set)  # Their loads are no progress.
    fill_error: str = ""  # Of the last of those failures that had one.
