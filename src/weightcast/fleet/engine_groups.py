"""Groups hosts by their `engine_parameters`, because an output continues only on the same. No I/O.

Each group is planned as a fleet of its own. Any group can run a session's turn or an evaluation
that has not started, so the version of those goes to one group, if possible one that needs it too.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import Generic, Protocol, TypeVar

from weightcast.fleet.messages import HostReport

EngineVersion = tuple[int, bytes]  # A version, and the fingerprint of the engine that must run it.


class GroupedHost(Protocol):
    report: HostReport
    engine_fingerprints: frozenset[bytes]  # Empty until a worker has opened a version.
    slot_count: int
    pin_counts: dict[int, int]
    retained_versions: set[int]

    def can_start_requests(self, version: int) -> bool: ...


HostT = TypeVar("HostT", bound=GroupedHost)


@dataclass
class EngineGroup(Generic[HostT]):
    hosts: list[HostT]
    awaited_versions: set[int] = field(default_factory=set)
    session_counts: dict[int, int] = field(default_factory=dict)


class _GroupUsage(Generic[HostT]):
    def __init__(self, hosts: list[HostT], awaited_versions: set[int], newest_version: int) -> None:
        self.group = EngineGroup(hosts, awaited_versions)
        self.needed_versions = awaited_versions.union(
            item.version for host in hosts for item in host.report.state.versions if item.pin_count
        )
        self._newest_version = newest_version
        self._slot_count = sum(host.slot_count for host in hosts)
        self._held_versions = {version for host in hosts for version in host.pin_counts}
        self._retained_versions = {version for host in hosts for version in host.retained_versions}

    def rank_for_version(
        self, version: int, *, is_awaited: bool, displaceable_versions: Collection[int]
    ) -> tuple[int, ...]:
        """Return a key that is highest for the group that should keep `version`."""
        others = [v for v in self.needed_versions if v < self._newest_version and v != version]
        free_count = self._slot_count - len(others)
        return (
            free_count + sum(v in displaceable_versions for v in others) > 0,
            is_awaited and any(host.can_start_requests(version) for host in self.group.hosts),
            free_count > 0,
            version in self.needed_versions,
            version in self._retained_versions,
            version in self._held_versions,
            free_count,
        )


def group_hosts(
    hosts: Collection[HostT],
    awaited_versions: Collection[int],
    awaited_engines: Collection[EngineVersion],
    session_counts: Mapping[int, int],
    evaluation_versions: Collection[int],
) -> list[EngineGroup[HostT]]:
    """`awaited_engines` has those of the `awaited_versions` whose requests need one engine."""
    members: defaultdict[frozenset[bytes], list[HostT]] = defaultdict(list)
    for host in hosts:
        members[host.engine_fingerprints].append(host)
    unknown_hosts = members.pop(frozenset(), [])
    if len(members) <= 1:
        return [EngineGroup(list(hosts), set(awaited_versions), dict(session_counts))]
    max(members.values(), key=len).extend(unknown_hosts)
    newest_version = max(host.report.state.current_version for host in hosts)
    usages = [
        _GroupUsage(members[key], {v for v, item in awaited_engines if item in key}, newest_version)
        for key in sorted(members, key=sorted)
    ]
    unbound_versions = set(awaited_versions).difference(*(u.group.awaited_versions for u in usages))
    for version in sorted({*unbound_versions, *session_counts}):
        if version in session_counts:  # Their copy stays, because another group's reload may fail.
            group = _assign_group(usages, version, is_awaited=False)
            group.session_counts[version] = session_counts[version]
        if version in unbound_versions:
            displaceable = () if version in evaluation_versions else evaluation_versions
            group = _assign_group(
                usages, version, is_awaited=True, displaceable_versions=displaceable
            )
            group.awaited_versions.add(version)
    return [usage.group for usage in usages]


def _assign_group(
    usages: list[_GroupUsage[HostT]],
    version: int,
    *,
    is_awaited: bool,
    displaceable_versions: Collection[int] = (),
) -> EngineGroup[HostT]:
    usage = max(
        usages,
        key=lambda item: item.rank_for_version(
            version, is_awaited=is_awaited, displaceable_versions=displaceable_versions
        ),
    )
    usage.needed_versions.add(version)
    return usage.group
