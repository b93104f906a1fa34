"""The sending half of one version's transfer: offers, requested chunks and seeding."""

import asyncio
import time

from weightcast.broadcast.chunk_store import ChunkStore
from weightcast.broadcast.links import ZONE_GROUP_PREFIX, Interest, ReceiverLink, SourceLink
from weightcast.broadcast.masks import iterate_indexes, pack_mask
from weightcast.broadcast.messages import AcknowledgeChunks, OfferChunks, RevokeChunks, SourceRank
from weightcast.broadcast.payload_cache import PayloadCache
from weightcast.broadcast.seeding import GROUP_WINDOW, MAX_HOST_WINDOW, Seeder
from weightcast.format.encoding import EncodedChunk

# Offers are batched for a fraction of the transfer's age: short transfers need low latency, and
# long ones need few messages.
MIN_OFFER_INTERVAL_SECONDS = 0.01
MAX_OFFER_INTERVAL_SECONDS = 0.04
FALLBACK_OFFER_INTERVAL_SECONDS = 0.1  # Origins and publishers push, so their offers can wait.
PACED_OFFER_INTERVAL_SECONDS = 0.2
OFFER_INTERVAL_AGE_FRACTION = 0.03
SEED_TICK_SECONDS = 0.05


class Supply:
    def __init__(self, store: ChunkStore, cache: PayloadCache, base_update_id: str | None) -> None:
        """`base_update_id` is the base of the deltas that this node gets."""
        self.store = store
        self.available = 0  # Offered: verified, or held as a delta that is yet to be decoded.
        self.verified = 0
        self.is_paced = False  # Then CPU time matters more than latency.
        self._cache = cache
        self._manifest = store.data.manifest
        self._base_update_id = base_update_id
        self._loop = asyncio.get_running_loop()
        self._receivers: dict[ReceiverLink, Interest] = {}
        self._fresh_indexes: list[int] = []
        self._has_large_payloads = False  # Any that is not a small delta.
        self._seeders: dict[str, Seeder[ReceiverLink]] = {}
        self._seed_timer: asyncio.TimerHandle | None = None
        self._unrelayed: dict[int, SourceLink] = {}  # Pushed here, and not yet requested.
        self._unoffered = 0
        self._first_chunk_seconds: float | None = None
        self._next_offer_seconds = 0.0

    def add_receiver(self, link: ReceiverLink, interest: Interest) -> None:
        self.remove_receiver(link)
        self._receivers[link] = interest
        self._offer_chunks(link, self.available)
        self.send_pending(link, interest)
        # A receiver without the base would spread raw chunks where deltas suffice.
        has_base = self._manifest.base_update_id in (None, interest.base_update_id)
        if link.seed_group is not None and has_base:
            seeder = self._seeders.setdefault(link.seed_group, Seeder(self._fresh_indexes))
            seeder.add_receiver(link)
            self._push_chunks()

    def remove_receiver(self, link: ReceiverLink) -> None:
        if self._receivers.pop(link, None) is not None:
            link.pipe.cancel_chunks(self.store, -1)
            for seeder in self._seeders.values():
                seeder.remove_receiver(link)
            if not self._has_relay_receivers():
                self._acknowledge_chunks(list(self._unrelayed))
            self._push_chunks()

    def add_complete_version(self, fresh_indexes: range) -> None:
        self.available = self.verified = (1 << self.store.data.layout.chunk_count) - 1
        self._fresh_indexes += fresh_indexes
        self._has_large_payloads = True

    def add_chunk(
        self, index: int, chunk: EncodedChunk, *, is_fresh: bool, is_verified: bool = True
    ) -> None:
        """Make a chunk available. A fresh one is this node's to seed."""
        self._cache.add_chunk(self._manifest, index, chunk, self._base_update_id)
        self.available |= 1 << index
        self.update_verified(is_verified << index)
        if is_fresh:
            self._has_large_payloads |= is_verified  # Only a small delta is offered unverified.
            self._fresh_indexes.append(index)
            self._push_chunks()
        if not self._unoffered:
            self._loop.call_later(self._next_offer_seconds - time.monotonic(), self._flush_offers)
        self._unoffered |= 1 << index

    def acknowledge_when_relayed(self, link: SourceLink, index: int) -> None:
        """A seed host acknowledges a chunk when it relays it, so a slow one is pushed fewer."""
        if self._has_relay_receivers():
            self._unrelayed[index] = link
        else:
            self.acknowledge_push(link, index)

    def acknowledge_push(self, link: SourceLink, index: int) -> None:
        link.connection.send(AcknowledgeChunks(self._manifest.update_id, pack_mask(1 << index)))

    def update_verified(self, mask: int) -> None:
        """Add `mask` to the verified chunks, and answer the requests that waited."""
        self.verified |= mask
        for link, interest in self._receivers.items():
            if interest.pending or interest.pending_raw:
                self.send_pending(link, interest)

    def discard_chunks(self, mask: int) -> None:
        """Revoke chunks that turned out wrong, and forget their payloads."""
        for index in iterate_indexes(mask & self.available):
            self._cache.remove_chunk(self._manifest.update_id, index)
        self._revoke_chunks(mask)

    def _revoke_chunks(self, mask: int) -> None:
        revocation = RevokeChunks(self._manifest.update_id, pack_mask(mask & self.available))
        self.available &= ~mask
        self.verified &= ~mask
        for link in self._receivers:
            link.connection.send(revocation)
            link.pipe.cancel_chunks(self.store, mask)

    def reoffer_chunk(self, link: ReceiverLink, index: int) -> None:
        if link in self._receivers:
            self._offer_chunks(link, self.available & 1 << index)

    def handle_acknowledgement(self, link: ReceiverLink, mask: int) -> None:
        if (seeder := self._seeders.get(link.seed_group or "")) is not None:
            for index in iterate_indexes(mask):
                seeder.handle_acknowledgement(link, index, time.monotonic())
            self._push_chunks()

    def handle_pause(self, link: ReceiverLink, is_paused: bool) -> None:
        if (seeder := self._seeders.get(link.seed_group or "")) is not None:
            seeder.handle_pause(link, is_paused, time.monotonic())
            self._push_chunks()

    def close(self) -> None:
        self._revoke_chunks(-1)
        self._receivers.clear()
        self._seeders.clear()

    def send_pending(self, link: ReceiverLink, interest: Interest) -> None:
        if sendable := interest.pending & self.available:
            interest.pending &= ~sendable
            indexes = list(iterate_indexes(sendable))
            for index in indexes:
                self._send_chunk(link, index, is_pushed=False)
            self._acknowledge_chunks(indexes)
        if sendable := interest.pending_raw & self.verified:
            interest.pending_raw &= ~sendable
            for index in iterate_indexes(sendable):
                link.pipe.enqueue_chunk(self.store, index, None, is_pushed=False)

    def _has_relay_receivers(self) -> bool:
        return any(link.rank is SourceRank.RELAY for link in self._receivers)

    def _acknowledge_chunks(self, indexes: list[int]) -> None:
        for index in indexes:
            if (link := self._unrelayed.pop(index, None)) is not None:
                self.acknowledge_push(link, index)

    def _send_chunk(self, link: ReceiverLink, index: int, *, is_pushed: bool) -> None:
        chunk = self._cache.find_chunk(
            self._manifest.update_id,
            index,
            self._receivers[link].base_update_id,
            self.store.data.layout.locate_chunk(index).length,
        )
        if chunk is not None or self.verified >> index & 1:
            link.pipe.enqueue_chunk(self.store, index, chunk, is_pushed=is_pushed)
        else:
            self._receivers[link].pending_raw |= 1 << index

    def _flush_offers(self) -> None:
        now_seconds = time.monotonic()
        self._first_chunk_seconds = self._first_chunk_seconds or now_seconds
        interval_seconds = (now_seconds - self._first_chunk_seconds) * OFFER_INTERVAL_AGE_FRACTION
        interval_seconds = min(
            max(interval_seconds, MIN_OFFER_INTERVAL_SECONDS), MAX_OFFER_INTERVAL_SECONDS
        )
        if self._receivers and not self._has_relay_receivers():
            interval_seconds = FALLBACK_OFFER_INTERVAL_SECONDS
        if self.is_paced:
            interval_seconds = PACED_OFFER_INTERVAL_SECONDS
        self._next_offer_seconds = now_seconds + interval_seconds
        mask, self._unoffered = self._unoffered & self.available, 0
        for link in self._receivers:
            self._offer_chunks(link, mask)

    def _offer_chunks(self, link: ReceiverLink, mask: int) -> None:
        if not mask:
            return
        delta_base = self._manifest.base_update_id
        lacks_deltas = self._base_update_id != delta_base
        wants_deltas = delta_base is not None and self._receivers[link].base_update_id == delta_base
        rank = max(link.rank, SourceRank.FALLBACK) if lacks_deltas and wants_deltas else link.rank
        link.connection.send(OfferChunks(self._manifest.update_id, pack_mask(mask), rank))

    def _push_chunks(self) -> None:
        for group, seeder in self._seeders.items():
            is_limited = self._has_large_payloads and group.startswith(ZONE_GROUP_PREFIX)
            max_window = MAX_HOST_WINDOW if is_limited else GROUP_WINDOW
            for link, index in seeder.plan_pushes(time.monotonic(), max_window):
                self._send_chunk(link, index, is_pushed=True)
            if self._seed_timer is None and seeder.is_waiting:
                self._seed_timer = self._loop.call_later(SEED_TICK_SECONDS, self._check_seeders)

    def _check_seeders(self) -> None:
        self._seed_timer = None
        for seeder in self._seeders.values():
            seeder.handle_tick(time.monotonic())
        self._push_chunks()
