"""What an origin needs to know of its planner's roster. Each query scans every host. No I/O."""

from collections.abc import Collection, Iterable

from weightcast.config import MAX_VERSION_LAG
from weightcast.fleet.messages import HostReport
from weightcast.fleet.status import summarize_totals
from weightcast.origin.planner.messages import Holders, RosterTotals
from weightcast.system.randomness import private_random

DEPARTURE_REASONS = ("disconnected", "silent")


def find_pins(reports: Collection[HostReport]) -> tuple[frozenset[int], frozenset[int]]:
    """Return the `pinned_versions` and the `evaluation_versions` of PlannerState.

    `LocalVersions` pins have no session, and never need a reload.
    """
    pinned_versions, evaluation_versions = set(), set()
    for report in reports:
        state = report.state
        for item in state.versions:
            if item.pin_count and item.version < state.current_version - MAX_VERSION_LAG:
                pinned_versions.add(item.version)
        for worker in state.workers:
            for load in worker.loads:
                if load.evaluation_count:
                    evaluation_versions.add(load.version)
    return frozenset(pinned_versions), frozenset(evaluation_versions)


def find_holders(reports: Iterable[HostReport], version: int) -> Holders:
    holders = [r for r in reports if any(item.version == version for item in r.state.versions)]
    private_random.shuffle(holders)
    return Holders(list({r.state.stored_partition: r.address for r in holders}.values()))


def compute_totals(
    reports: Collection[HostReport], head_version: int, departure_counts: dict[str, int]
) -> RosterTotals:
    return RosterTotals(
        summarize_totals(list(reports), head_version),
        sum(bool(report.link_error) for report in reports),
        dict.fromkeys(DEPARTURE_REASONS, 0) | departure_counts,
    )
