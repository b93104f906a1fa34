"""Assigns each host a parent for each stripe of the chunks. No I/O.

Chunk `index` belongs to stripe `index % STRIPE_COUNT`, and each stripe has its own tree in each
group: the hosts of one zone that hold the same partition. A host has at most STRIPE_COUNT children
in all trees together, so it uploads at most one copy. Hosts are ranked by the hash of their
address, so every origin derives the same trees.
"""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field

from blake3 import blake3

from weightcast.format.partition import WHOLE_VERSION, Partition

STRIPE_COUNT = 8
ORIGINS = ""  # The parent of a tree's root.
# A join or a departure changes about half of all parents, so a group's trees are rebuilt at most
# once in this time per host. Meanwhile a new host is a leaf, and the schedule avoids a lost one.
REBUILD_SECONDS_PER_HOST = 0.002


def compute_parent_rank(rank: int, stripe: int, host_count: int) -> int | None:
    """Return None for the stripe's root.

    The hosts' upload slots are numbered consecutively, and each stripe takes the next `host_count`.
    """
    first_slot = stripe * host_count
    position = (rank - first_slot // STRIPE_COUNT) % host_count
    return (first_slot + position - 1) // STRIPE_COUNT if position else None


def _get_sort_key(address: str) -> tuple[bytes, str]:
    return blake3(address.encode()).digest(8), address


_GroupKey = tuple[str, Partition]  # The zone first.


@dataclass
class _Group:
    keys: dict[str, tuple[bytes, str]] = field(default_factory=dict)  # Of its present hosts.
    ranking: list[tuple[bytes, str]] = field(default_factory=list)  # As of the last rebuild.
    next_rebuild_seconds: float = 0.0


class Topology:
    def __init__(self) -> None:
        self._groups: defaultdict[_GroupKey, _Group] = defaultdict(_Group)
        self._group_keys: dict[str, _GroupKey] = {}  # By host.
        self._parents: dict[str, tuple[str, ...]] = {}
        self._changed_group_keys: set[_GroupKey] = set()
        self._roots: dict[str, Partition] = {}

    def add_host(self, address: str, zone: str, partition: Partition = WHOLE_VERSION) -> None:
        group_key = zone, partition
        self.remove_host(address)
        group = self._groups[group_key]
        group.keys[address] = _get_sort_key(address)
        self._group_keys[address] = group_key
        self._set_parents(address, _compute_parents(group, address))
        self._changed_group_keys.add(group_key)

    def remove_host(self, address: str) -> None:
        if (group_key := self._group_keys.pop(address, None)) is not None:
            del self._groups[group_key].keys[address], self._parents[address]
            self._roots.pop(address, None)
            self._changed_group_keys.add(group_key)

    def get_parents(self, address: str) -> tuple[str, ...]:
        """Return an address or ORIGINS for each stripe."""
        return self._parents[address]

    def rebuild_trees(self, now_seconds: float) -> list[str]:
        """Rebuild the changed groups that are due, and return the hosts whose parents changed."""
        changed_hosts = []
        for group_key in sorted(self._changed_group_keys):
            group = self._groups[group_key]
            if now_seconds < group.next_rebuild_seconds:
                continue
            self._changed_group_keys.remove(group_key)
            group.ranking = sorted(group.keys.values())
            group.next_rebuild_seconds = now_seconds + REBUILD_SECONDS_PER_HOST * len(group.keys)
            for address in group.keys:
                if (parents := _compute_parents(group, address)) != self._parents[address]:
                    self._set_parents(address, parents)
                    changed_hosts.append(address)
            if not group.keys:
                del self._groups[group_key]
        return changed_hosts

    def list_roots(self) -> dict[str, Partition]:
        """Return the partition of each host that has ORIGINS as a parent."""
        return self._roots.copy()

    def _set_parents(self, address: str, parents: tuple[str, ...]) -> None:
        self._parents[address] = parents
        if ORIGINS in parents:
            self._roots[address] = self._group_keys[address][1]
        else:
            self._roots.pop(address, None)


def _compute_parents(group: _Group, address: str) -> tuple[str, ...]:
    if not (host_count := len(group.ranking)):
        return (ORIGINS,) * STRIPE_COUNT
    rank = bisect_left(group.ranking, group.keys[address]) % host_count
    ranked_address = group.ranking[rank][1]  # Another host, if this one joined after the rebuild.
    root_parent = ORIGINS if ranked_address == address else ranked_address
    ranks = (compute_parent_rank(rank, stripe, host_count) for stripe in range(STRIPE_COUNT))
    return tuple(root_parent if item is None else group.ranking[item][1] for item in ranks)
