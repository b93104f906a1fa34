"""Assigns each host a bounded set of sources. No I/O.

Each zone's hosts lie on several hash rings, and a host's sources are its predecessors. The graph
is then random, connected and nearly regular; every origin derives the same one; and a host that
joins or leaves changes only its successors.
"""

from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Sequence

from blake3 import blake3

RING_COUNT = 12
SEED_HOST_COUNT = 8  # Hosts per zone that also receive from the origins.

_Position = tuple[int, str]


class Topology:
    def __init__(self, origins: Sequence[str]) -> None:
        self._origins = tuple(origins)
        self._hosts: dict[str, tuple[str, list[_Position]]] = {}
        self._rings: dict[str, list[list[_Position]]] = defaultdict(
            lambda: [[] for _ in range(RING_COUNT)]
        )

    def add_host(self, address: str, zone: str) -> set[str]:
        """Return the hosts whose sources may have changed, `address` among them."""
        changed_hosts = set()
        if address in self._hosts:
            if self._hosts[address][0] == zone:
                return {address}
            changed_hosts = self.remove_host(address)
        hashes = memoryview(blake3(address.encode()).digest(4 * RING_COUNT)).cast("I")
        positions = [(value, address) for value in hashes]
        self._hosts[address] = zone, positions
        previous_seeds = self._get_seeds(zone)
        for ring, position in zip(self._rings[zone], positions, strict=True):
            insort(ring, position)
            changed_hosts.add(ring[(bisect_left(ring, position) + 1) % len(ring)][1])
        return changed_hosts | {address} | (previous_seeds ^ self._get_seeds(zone))

    def remove_host(self, address: str) -> set[str]:
        """Return the remaining hosts whose sources may have changed."""
        if address not in self._hosts:
            return set()
        zone, positions = self._hosts.pop(address)
        previous_seeds = self._get_seeds(zone)
        changed_hosts = set()
        for ring, position in zip(self._rings[zone], positions, strict=True):
            index = bisect_left(ring, position)
            changed_hosts.add(ring[(index + 1) % len(ring)][1])
            del ring[index]
        changed_hosts |= previous_seeds ^ self._get_seeds(zone)
        if not self._rings[zone][0]:
            del self._rings[zone]
        return changed_hosts - {address}

    def get_sources(self, address: str) -> tuple[str, ...]:
        zone, positions = self._hosts[address]
        peers = {
            ring[bisect_left(ring, position) - 1][1]
            for ring, position in zip(self._rings[zone], positions, strict=True)
        }
        origins = self._origins if address in self._get_seeds(zone) else ()
        return (*sorted(peers - {address}), *origins)

    def _get_seeds(self, zone: str) -> set[str]:
        return {address for _, address in self._rings[zone][0][:SEED_HOST_COUNT]}
