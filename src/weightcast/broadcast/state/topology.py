"""Assigns each host a parent for each stripe of the chunks. No I/O.

Chunk `index` belongs to stripe `index % STRIPE_COUNT`, and each stripe has its own tree in each
zone. A host has at most STRIPE_COUNT children in all trees together, so it uploads at most one
copy. Hosts are ranked by the hash of their address, so every origin derives the same trees.
"""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field

from blake3 import blake3

STRIPE_COUNT = 8
ORIGINS = ""  # The parent of a tree's root.
# A join or a departure changes about half of all parents, so a zone's trees are rebuilt at most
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


@dataclass
class _Zone:
    keys: dict[str, tuple[bytes, str]] = field(default_factory=dict)  # Of its present hosts.
    ranking: list[tuple[bytes, str]] = field(default_factory=list)  # As of the last rebuild.
    next_rebuild_seconds: float = 0.0


class Topology:
    def __init__(self) -> None:
        self._zones: defaultdict[str, _Zone] = defaultdict(_Zone)
        self._zone_names: dict[str, str] = {}  # By host.
        self._parents: dict[str, tuple[str, ...]] = {}
        self._changed_zone_names: set[str] = set()

    def add_host(self, address: str, zone_name: str) -> None:
        self.remove_host(address)
        zone = self._zones[zone_name]
        zone.keys[address] = _get_sort_key(address)
        self._zone_names[address] = zone_name
        self._parents[address] = _compute_parents(zone, address)
        self._changed_zone_names.add(zone_name)

    def remove_host(self, address: str) -> None:
        if (zone_name := self._zone_names.pop(address, None)) is not None:
            del self._zones[zone_name].keys[address], self._parents[address]
            self._changed_zone_names.add(zone_name)

    def get_parents(self, address: str) -> tuple[str, ...]:
        """Return an address or ORIGINS for each stripe."""
        return self._parents[address]

    def rebuild_trees(self, now_seconds: float) -> list[str]:
        """Rebuild the changed zones that are due, and return the hosts whose parents changed."""
        changed_hosts = []
        for name in sorted(self._changed_zone_names):
            zone = self._zones[name]
            if now_seconds < zone.next_rebuild_seconds:
                continue
            self._changed_zone_names.remove(name)
            zone.ranking = sorted(zone.keys.values())
            zone.next_rebuild_seconds = now_seconds + REBUILD_SECONDS_PER_HOST * len(zone.keys)
            for address in zone.keys:
                if (parents := _compute_parents(zone, address)) != self._parents[address]:
                    self._parents[address] = parents
                    changed_hosts.append(address)
            if not zone.keys:
                del self._zones[name]
        return changed_hosts


def _compute_parents(zone: _Zone, address: str) -> tuple[str, ...]:
    if not (host_count := len(zone.ranking)):
        return (ORIGINS,) * STRIPE_COUNT
    rank = bisect_left(zone.ranking, zone.keys[address]) % host_count
    ranked_address = zone.ranking[rank][1]  # Another host, if this one joined after the rebuild.
    root_parent = ORIGINS if ranked_address == address else ranked_address
    ranks = (compute_parent_rank(rank, stripe, host_count) for stripe in range(STRIPE_COUNT))
    return tuple(root_parent if item is None else zone.ranking[item][1] for item in ranks)
