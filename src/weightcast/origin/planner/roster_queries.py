"""What an origin needs to know of its planner's roster. Each query scans every host. No I/O."""

import functools
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from weightcast.config import MAX_VERSION_LAG, MIB
from weightcast.fleet.messages import HostReport
from weightcast.fleet.status import summarize_totals
from weightcast.origin.planner.messages import Holders, RosterTotals
from weightcast.system.randomness import private_random

DEPARTURE_REASONS = ("disconnected", "silent")
MAX_ERROR_BYTES = 12 * MIB  # Of one roster, which must fit in a control frame.
MIN_SHORTENED_ERROR_BYTES = 16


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


def shorten_errors(reports: Collection[HostReport]) -> list[HostReport]:
    """Return `reports`, with their errors cut to one length if they exceed MAX_ERROR_BYTES."""
    errors = [error for report in reports for error in _list_errors(report) if error]
    if sum(len(error.encode()) for error in errors) <= MAX_ERROR_BYTES:
        return list(reports)
    max_bytes = max(MAX_ERROR_BYTES // len(errors), MIN_SHORTENED_ERROR_BYTES)

    @functools.cache
    def shorten(error: str) -> str:
        """A cause is usually at the end, behind its context."""
        if len(encoded := error.encode()) <= max_bytes:
            return error
        length = (max_bytes - len(b"...")) // 2
        return b"...".join((encoded[:length], encoded[-length:])).decode(errors="ignore")

    def shorten_report(report: HostReport) -> HostReport:
        state = report.state
        state = replace(
            state,
            update_error=shorten(state.update_error),
            workers=tuple(replace(w, engine_error=shorten(w.engine_error)) for w in state.workers),
            own_engines=tuple(replace(e, error=shorten(e.error)) for e in state.own_engines),
        )
        link_error, fill_error = shorten(report.link_error), shorten(report.fill_error)
        return replace(report, state=state, link_error=link_error, fill_error=fill_error)

    return list(map(shorten_report, reports))


def _list_errors(report: HostReport) -> list[str]:
    return [
        *(report.link_error, report.fill_error, report.state.update_error),
        *(worker.engine_error for worker in report.state.workers),
        *(engine.error for engine in report.state.own_engines),
    ]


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
