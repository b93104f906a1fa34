"""Finds another holder for a version whose waiting requests cannot start on its own. No I/O.

A holder is a retaining host, or a worker whose engine holds one version.
"""

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple, Protocol, TypeVar


class LinkOutage(NamedTuple):
    """A gateway that needs `version` cannot reach these workers."""

    version: int
    worker_addresses: frozenset[str]


class Holder(Protocol):
    @property
    def admits_evaluations(self) -> bool: ...
    @property
    def outages(self) -> Collection[LinkOutage]: ...


HolderT = TypeVar("HolderT", bound=Holder)


def get_availability(holder: Holder, outage: LinkOutage | None) -> tuple[bool, bool]:
    """Higher if `holder` can start more of the waiting requests of the gateway with `outage`."""
    return holder.admits_evaluations, outage not in holder.outages


def list_outages(outages: Iterable[LinkOutage], version: int) -> Sequence[LinkOutage | None]:
    """Return those of `version`, or else None, for a gateway that reaches every worker."""
    selected: list[LinkOutage | None] = [item for item in outages if item.version == version]
    return selected or [None]


def list_substitutes(
    holders: Iterable[Holder], candidates: Iterable[HolderT], outage: LinkOutage | None
) -> list[HolderT]:
    """Return the admitting `candidates` with a higher availability than all `holders`, if any."""
    availability = max((get_availability(holder, outage) for holder in holders), default=())
    if all(availability):
        return []
    return [
        candidate
        for candidate in candidates
        if candidate.admits_evaluations and get_availability(candidate, outage) > availability
    ]
