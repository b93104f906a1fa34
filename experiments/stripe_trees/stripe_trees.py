"""Interior-disjoint stripe trees on the production links, with re-parenting.

Chunk `index` belongs to stripe `index % STRIPE_COUNT`. A standing request for a whole stripe makes
the parent push each chunk as soon as it has verified it.
"""

import os
import time

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from weightcast.broadcast import download, link_set, node, topology
from weightcast.broadcast.masks import SEGMENT_LENGTH, pack_mask
from weightcast.broadcast.messages import CancelChunks
from weightcast.broadcast.schedule import ChunkSchedule

STRIPE_COUNT = 8
SPARE_SOURCE_COUNT = 4
REPARENT_SECONDS = 0.2  # A stripe moves when a chunk has been available elsewhere for this long.
LATE_SECONDS = 0.1  # The hybrid pulls a chunk that has been available elsewhere for this long.


class StripeTopology:
    """A generalized de Bruijn graph over host ranks: each host has STRIPE_COUNT children."""

    def __init__(self, origins):
        self._origins = tuple(origins)
        self._zones = {}

    def add_host(self, address, zone):
        self._zones[address] = zone
        return set(self._zones)

    def remove_host(self, address):
        # Ranks stay as they are, or one failure would rebuild every tree in mid-transfer.
        return set()

    def get_sources(self, address):
        """Return the parent of each stripe, then spare sources for re-parenting."""
        hosts = sorted(host for host, zone in self._zones.items() if zone == self._zones[address])
        count, rank = len(hosts), hosts.index(address)
        parents = []
        for stripe in range(STRIPE_COUNT):
            parent_rank = (rank + stripe * count) // STRIPE_COUNT
            if (
                parent_rank == rank
                and rank
                and (rank - 1 + stripe * count) // STRIPE_COUNT == rank - 1
            ):
                parent_rank -= 1  # The stripe has two fixed points; only the first is its root.
            origin = self._origins[stripe % len(self._origins)]
            parents.append(origin if parent_rank == rank else hosts[parent_rank])
        spares = [hosts[(rank + 3**power) % count] for power in range(SPARE_SOURCE_COUNT)]
        # A few hosts reach every origin, for the chunks that a failed root never relayed.
        return (*parents, *spares, *(self._origins if rank % 16 == 0 else ()))


def join_offers(source):
    return sum(mask << segment * SEGMENT_LENGTH for segment, mask in source.offered.items())


class StripeSchedule(ChunkSchedule):
    """Leaves a chunk to the per-chunk rule only when it is late."""

    parent_addresses = ()
    is_hybrid = False

    def bind(self, update_id, links):
        self._update_id, self._links = update_id, links
        self._stripes = [
            sum(1 << index for index in range(stripe, self.missing.bit_length(), STRIPE_COUNT))
            for stripe in range(STRIPE_COUNT)
        ]
        self._parents = [None] * STRIPE_COUNT
        self._move_seconds = [0.0] * STRIPE_COUNT
        self._offer_history = []  # (time, every chunk offered by then), oldest first.
        self._late = self._very_late = 0
        self._standing_requests = {}
        addresses = {link.connection.peer: link for link in links}
        for stripe, address in enumerate(self.parent_addresses):
            if address in addresses:
                self._set_parent(stripe, addresses[address], time.monotonic())

    def handle_chunk(self, key, index, now_seconds):
        duplicates = super().handle_chunk(key, index, now_seconds)
        parent = self._parents[index % STRIPE_COUNT]
        return duplicates if parent in (None, key) else [*duplicates, parent]

    def handle_tick(self, now_seconds):
        super().handle_tick(now_seconds)
        offered = 0
        for source in self._sources.values():
            offered |= 0 if source.rank else join_offers(source)
        self._offer_history = [*self._offer_history[-50:], (now_seconds, offered)]
        for seconds, mask in self._offer_history:
            self._late |= mask if now_seconds - seconds > LATE_SECONDS else 0
            self._very_late |= mask if now_seconds - seconds > REPARENT_SECONDS else 0
        for stripe, mask in enumerate(self._stripes):
            parent = self._parents[stripe]
            is_lost = parent is None or parent.connection.is_closed
            is_behind = self._very_late & mask & self.missing and not self.is_hybrid
            if is_lost or (
                is_behind and now_seconds - self._move_seconds[stripe] > REPARENT_SECONDS
            ):
                self._reparent(stripe, now_seconds)

    def plan_requests(self, now_seconds, max_count):
        missing = self.missing
        if not self._is_idle(now_seconds):
            self.missing &= self._late if self.is_hybrid else 0
        requests = super().plan_requests(now_seconds, max_count)
        self.missing = missing
        while self._standing_requests:
            link, mask = self._standing_requests.popitem()
            requests[link] = requests.get(link, 0) | mask
        return requests

    def _reparent(self, stripe, now_seconds):
        """Move to the least used source that is ahead, which cannot be a descendant."""
        needed = self._stripes[stripe] & self.missing
        candidates = [
            (self._parents.count(link), -(join_offers(source) & needed).bit_count(), id(link), link)
            for link, source in self._sources.items()
            if join_offers(source) & needed
            and not source.rank
            and link is not self._parents[stripe]
        ]
        if candidates:
            self._set_parent(stripe, min(candidates)[-1], now_seconds)

    def _set_parent(self, stripe, link, now_seconds):
        needed = self._stripes[stripe] & self.missing
        if (previous := self._parents[stripe]) is not None:
            previous.connection.send(CancelChunks(self._update_id, pack_mask(needed)))
        self._parents[stripe], self._move_seconds[stripe] = link, now_seconds
        self._standing_requests[link] = self._standing_requests.get(link, 0) | needed


def install(*, is_hybrid):
    topology.Topology = StripeTopology
    StripeSchedule.is_hybrid = is_hybrid
    set_sources = node.BroadcastNode.set_sources
    fetch_chunks = download.Download.fetch_chunks
    add_receiver = link_set.LinkSet._add_receiver

    def record_parents(self, addresses):
        if self._links._kind is link_set.NodeKind.AGENT:
            StripeSchedule.parent_addresses = tuple(addresses)[:STRIPE_COUNT]
            download.ChunkSchedule = StripeSchedule
        set_sources(self, addresses)

    def fetch_along_trees(self, mask):
        previous_schedule = self._schedule
        fetch_chunks(self, mask)
        if self._schedule is not previous_schedule and isinstance(self._schedule, StripeSchedule):
            self._schedule.bind(self._update_id, self._sources)
            self._send_requests()

    def add_receiver_without_seeding(self, connection, rank, seed_group):
        is_zone = (seed_group or "").startswith("zone")
        return add_receiver(self, connection, rank, None if is_zone else seed_group)

    node.BroadcastNode.set_sources = record_parents
    download.Download.fetch_chunks = fetch_along_trees
    link_set.LinkSet._add_receiver = add_receiver_without_seeding
