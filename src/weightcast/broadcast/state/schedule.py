"""Decides which source sends each chunk of one download. No I/O; the caller passes the time.

Every chunk is assigned to its parent, which streams it without further messages. When one parent
falls behind the others, the receiver asks every source what it has, and moves the late chunks to
those that have them. A chunk is also late if its parent lacks it long after another source had it.
See journal/data-path.md.
"""

import math
import random
from collections import deque
from collections.abc import Collection, Hashable, Mapping
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

from weightcast.broadcast.messages import SourceRank
from weightcast.broadcast.state.masks import take_highest
from weightcast.broadcast.state.topology import STRIPE_COUNT

SourceT = TypeVar("SourceT", bound=Hashable)

TICK_SECONDS = 0.04
PACED_TICK_SECONDS = 0.25  # On a saturated core, each wake-up costs as much as a chunk.
LATE_SECONDS = 0.1  # Or the time of DEPTH_CHUNK_COUNT chunks, if that is longer.
PACED_LATE_SECONDS = 1.0  # A paced host's parents are usually paced too, and pause at other times.
RELAY_OFFER_SECONDS = 1.0  # For which a new host waits for its relays, which may be new too.
RESUBSCRIBE_SECONDS = 2.0  # After this long without a byte, every subscription is repeated.
# A parent is late if it has this multiple of the share left that the typical one had LATE_SECONDS
# ago. The typical parent is the slowest of those that deliver the fastest 40% of the chunks.
LATE_MULTIPLE = 1.125
TYPICAL_QUANTILE = 0.4
# A relay forwards whole chunks, so each level of a tree adds one chunk's time on its stripe. A
# parent may therefore also lag by the time of this many chunks, or this share of all if it is less.
DEPTH_CHUNK_COUNT = 3 * STRIPE_COUNT
MAX_DEPTH_SHARE = 0.125
# A source ranks last while it has owed offered chunks for this many ticks without sending a byte,
# or once it has sent this many damaged chunks. Paced ticks add up to more than a source's pause.
HUNG_TICK_COUNT = 12
MAX_DAMAGED_COUNT = 3
DAMAGED_RETRY_SECONDS = 2.0  # Between requests to such a source, for chunks that no other offers.
IN_TRANSIT_CHUNK_COUNT = 2  # That an active parent may have sent since its last offer.
# The origins may be behind a slow link that the whole zone shares, where a duplicate delays every
# host. So they replace a source only after this multiple of their own time per chunk, or a parent
# that has this many more chunks left than they have.
ORIGIN_TIMEOUT_MULTIPLE = 3
MAX_ORIGIN_TIMEOUT_SECONDS = 5.0
ORIGIN_LEAD_CHUNK_COUNT = 6
# A seeder divides its link among many hosts, and pauses with its encoders and the archive.
SEEDER_TIMEOUT_SECONDS = 5.0
# After this long, the origins also send a seeder's remaining chunks, once the storage has them.
# They may be slower than the seeder, so each gets only a few at a time.
EXCLUSIVE_SEEDING_SECONDS = 10.0
MAX_OVERDUE_SEEDING_WINDOW = 2
# A duplicate on a seeder's link delays the commit and other hosts. So a seeder replaces a
# relay only if it lacks this many more chunks per seeder than this host: they arrive in bursts.
LEAD_COUNT_PER_SEEDER = 2
# Or the relays are too slow once the seeders have sent this host's own stripes: after a delay of
# this share of that time, they deliver less than this share of the rate in it.
TAIL_DELAY_SHARE = 0.1
MIN_TAIL_RATE_SHARE = 0.7
# Below this share of the typical parent's rate, a source of any rank may replace a parent.
MIN_PARENT_RATE_SHARE = 0.5


class SubscriptionChange(NamedTuple):
    """The masks of a SubscribeChunks."""

    assigned: int
    requested: int
    raw: int
    cancelled: int
    is_query: bool


class _Sample(NamedTuple):
    time_seconds: float
    typical_share: float
    available_mask: int


@dataclass(slots=True)
class _Source:
    activity_seconds: float  # When it last sent a byte, or was given moved chunks.
    reading_seconds: float = -math.inf  # When a long payload from it was last in progress.
    assigned: int = 0  # It is the parent of these.
    withheld: int = 0  # Of `assigned`: left to the relays.
    moved: int = 0  # Taken from their parents and requested from this source.
    subscribed: int = 0  # As the source was last told.
    offered: int = 0
    sent: int = 0  # As of its last offer. Socket buffers can hold dozens of chunks.
    refused: int = 0  # It cannot read these.
    failed: int = 0  # It sent these damaged, or too late; any other source is preferred.
    rank: SourceRank = SourceRank.RELAY
    is_assignment_declined: bool = False
    has_withdrawn: bool = False  # It had chunks, and has evicted the version.
    is_queried: bool = False
    seeded_mask: int = 0  # It is the publisher's rank that encodes these.
    silent_seconds: float = 0.0  # For which it has had subscribed chunks and sent no byte.
    window: int = 1  # Limits `moved`, and doubles each time that all of those have arrived.
    silent_tick_count: int = 0
    congestion_seconds: float = -math.inf
    damaged_count: int = 0
    retry_seconds: float = 0.0  # Until then, no chunk moves to it.
    longest_wait_seconds: float = 0.0  # For a chunk. It is measured only for origins.

    def is_active_since(self, start_seconds: float) -> bool:
        return max(self.activity_seconds, self.reading_seconds) >= start_seconds

    @property
    def is_faulty(self) -> bool:
        if self.seeded_mask:
            is_hung = self.silent_seconds > SEEDER_TIMEOUT_SECONDS
        else:
            is_hung = self.silent_tick_count > HUNG_TICK_COUNT
        return is_hung or self.damaged_count >= MAX_DAMAGED_COUNT


class Schedule(Generic[SourceT]):
    def __init__(self, required_mask: int, now_seconds: float, generator: random.Random) -> None:
        self._required_mask = self._missing = required_mask
        self.supplied_seconds = now_seconds  # When every late chunk last had a source.
        self.dialing_mask = 0  # The chunks of parents whose links are about to open.
        # Relays may have had the version for long, and then replace the origins as parents too.
        self.prefers_relays = False
        self._generator = generator
        self._sources: dict[SourceT, _Source] = {}
        self._origins: dict[SourceT, _Source] = {}
        self._raw_required = 0
        self._ever_moved_mask = 0
        self._seeded_mask = 0  # The chunks that working seeders can send.
        self._overdue_seeding_mask = 0  # The seeders' assignments after EXCLUSIVE_SEEDING_SECONDS.
        self._slow_mask = 0  # The chunks whose parents have them, but send too slowly.
        self._start_seconds = now_seconds
        self._depth_seconds, self._late_seconds = 0.0, LATE_SECONDS
        self._first_arrival: tuple[float, int] | None = None  # Its time and its chunks.
        self._typical_seconds = TICK_SECONDS  # For which the typical parent has been sending.
        # The duration and the chunk count of the download until the seeders' assignments arrived.
        self._seeding_progress = TICK_SECONDS, 1
        self._activity_seconds = self._resubscription_seconds = self._tick_seconds = now_seconds
        self._samples = deque([_Sample(now_seconds, typical_share=1.0, available_mask=0)])

    def set_sources(
        self,
        assignments: Mapping[SourceT, int],
        now_seconds: float,
        origin_keys: Collection[SourceT] = (),
        seeded_masks: Mapping[SourceT, int] | None = None,
    ) -> None:
        """`assignments` has every source. Masks are disjoint or equal, and need not cover all."""
        self._sources = {key: self._sources.get(key) or _Source(now_seconds) for key in assignments}
        self._origins = {key: self._sources[key] for key in origin_keys}
        for key, mask in (seeded_masks or {}).items():
            self._origins[key] = self._sources[key]  # Its link is as scarce as an origin's.
            self._origins[key].seeded_mask = mask
        for key, mask in assignments.items():
            self._sources[key].assigned = mask & self._required_mask

    def handle_offer(
        self, key: SourceT, mask: int, rank: SourceRank, is_declined: bool, sent: int
    ) -> None:
        if (source := self._sources.get(key)) is not None:
            source.has_withdrawn = not mask and bool(sent or source.offered or source.has_withdrawn)
            source.offered, source.rank, source.is_assignment_declined = mask, rank, is_declined
            source.moved &= mask
            source.sent = sent
            if is_declined:  # It sends an assigned chunk only after a request.
                source.subscribed &= source.moved
            source.is_queried = False

    def handle_congestion(self, keys: Collection[SourceT], now_seconds: float) -> None:
        """Bytes of `keys` arrive slowly on the receiver's full link, so they keep moved chunks."""
        for key in keys:
            self._sources[key].congestion_seconds = self._resubscription_seconds = now_seconds

    def handle_refusal(self, key: SourceT, mask: int) -> None:
        if (source := self._sources.get(key)) is not None:
            source.refused |= mask
            source.moved &= ~mask

    def handle_failure(self, key: SourceT | None, mask: int, is_raw_required: bool) -> None:
        """Fetch chunks again that `key` sent damaged, or that the receiver has discarded."""
        for other_key, source in self._sources.items():
            # The receiver's base is not at fault for a chunk that it requested raw.
            if other_key == key or (key is None and mask & source.moved & self._raw_required):
                source.failed |= mask
                source.damaged_count += 1
            source.subscribed &= ~mask
            source.moved &= ~mask
        if is_raw_required:
            self._raw_required |= mask

    def is_refused_by_all(self, index: int, keys: Collection[SourceT]) -> bool:
        """Return whether `keys` have refused the chunk, and no other source may still send it."""
        return all(
            (source.refused if key in keys else source.refused | ~source.offered) >> index & 1
            for key, source in self._sources.items()
        )

    def count_awaited_chunks(self, received: int) -> dict[SourceT, int]:
        """Return how many of the chunks that are not in `received` each source is to send."""
        sources = self._sources.items()
        return {key: (source.subscribed & ~received).bit_count() for key, source in sources}

    def get_tick_seconds(self, is_paced: bool) -> float:
        """Return the time until the next `plan_subscriptions`."""
        late_share = self._get_late_seconds(is_paced) / PACED_LATE_SECONDS
        return max(TICK_SECONDS, late_share * PACED_TICK_SECONDS)

    def plan_subscriptions(
        self,
        now_seconds: float,
        received: int,
        active_keys: Collection[SourceT],
        is_paced: bool,
        reading_keys: Collection[SourceT] = (),
    ) -> dict[SourceT, SubscriptionChange]:
        """Call it on each tick. `active_keys` have sent bytes since the previous call.

        `reading_keys` are within a long payload, whose next part is not overdue.
        """
        elapsed_seconds, self._tick_seconds = now_seconds - self._tick_seconds, now_seconds
        if self._missing & received:
            self._update_timeouts(now_seconds, received)
        self._missing = self._required_mask & ~received
        late_start_seconds = now_seconds - self._get_late_seconds(is_paced)
        origin_timeout_seconds = self._update_origin_timeout(now_seconds, active_keys)
        origin_start_seconds = min(late_start_seconds, now_seconds - origin_timeout_seconds)
        for key, source in self._sources.items():
            if key in active_keys:
                self._activity_seconds = source.activity_seconds = now_seconds
                source.silent_tick_count = 0
            elif key in reading_keys:
                self._activity_seconds = source.reading_seconds = now_seconds
            elif source.subscribed & source.offered & self._missing:
                source.silent_tick_count += 1
            is_silent = key not in active_keys and source.subscribed & self._missing
            source.silent_seconds = source.silent_seconds + elapsed_seconds if is_silent else 0.0
        if now_seconds - max(self._activity_seconds, self._resubscription_seconds) > (
            RESUBSCRIBE_SECONDS
        ):
            self._resubscription_seconds = now_seconds
            for source in self._sources.values():
                source.subscribed = source.refused = 0
                source.is_queried = False
        undecided = self._withhold_assignments(now_seconds) if self.prefers_relays else 0
        unmoved = self._missing & ~self._update_moved_chunks(
            late_start_seconds, origin_start_seconds
        )
        is_overdue = now_seconds - self._start_seconds > EXCLUSIVE_SEEDING_SECONDS and not is_paced
        self._overdue_seeding_mask = self._compute_seeder_assignments() if is_overdue else 0
        unanswered = self._find_unanswered_chunks(origin_start_seconds)
        late_groups = self._find_late_chunks(now_seconds, late_start_seconds, unmoved, unanswered)
        if any(item.seeded_mask & item.assigned & self._missing for item in self._origins.values()):
            duration_seconds = now_seconds + TICK_SECONDS - self._start_seconds
            self._seeding_progress = duration_seconds, received.bit_count() + 1
        awaited = self.dialing_mask | undecided
        if late_groups:
            self._seeded_mask = self._compute_seeded_mask()
            self._slow_mask = 0 if is_paced else self._find_slow_chunks()
            awaited |= self._find_awaited_chunks(origin_start_seconds) & ~self._seeded_mask
            awaited |= self._find_relayed_chunks(late_start_seconds) & self._seeded_mask
        unoffered = 0
        for mask, count in late_groups:
            unoffered |= mask
            unmoved &= ~self._move_chunks(now_seconds, mask, count, awaited)
        for source in self._sources.values():
            unoffered &= -1 if source.is_faulty else source.failed | ~source.offered
        if not unoffered:
            self.supplied_seconds = now_seconds
        changes = {}
        for key, source in self._sources.items():
            assigned = self._get_accepted_chunks(source) & unmoved
            previous, source.subscribed = source.subscribed & self._missing, assigned | source.moved
            is_query = bool(late_groups) and not source.is_queried
            source.is_queried |= is_query
            requested = source.moved & ~previous
            change = SubscriptionChange(
                assigned & ~previous,
                requested,
                requested & self._raw_required,
                previous & ~source.subscribed,
                is_query,
            )
            if any(change):
                changes[key] = change
        return changes

    def _get_late_seconds(self, is_paced: bool) -> float:
        return PACED_LATE_SECONDS if is_paced else self._late_seconds

    def _update_timeouts(self, now_seconds: float, received: int) -> None:
        """On a slow host or link, even a healthy parent pauses for longer than LATE_SECONDS.

        Neither the wait for the first chunks nor a moved chunk shows the parents' rate. See
        journal/full-fleet.md.
        """
        count = min(DEPTH_CHUNK_COUNT, MAX_DEPTH_SHARE * self._required_mask.bit_count())
        chunk_seconds = (now_seconds - self._start_seconds) / received.bit_count()
        self._depth_seconds = min(count * chunk_seconds, PACED_LATE_SECONDS)
        if self._missing & received & ~self._ever_moved_mask:
            self._first_arrival = self._first_arrival or (now_seconds, received)
            first_seconds, first_mask = self._first_arrival
            later_count = (received & ~first_mask).bit_count()
            seconds = count * (now_seconds - first_seconds) / max(later_count, 1)
            self._late_seconds = min(max(seconds, LATE_SECONDS), PACED_LATE_SECONDS)

    def _get_accepted_chunks(self, source: _Source) -> int:
        """Return the assigned chunks that `source` is expected to send."""
        is_declined = source.is_assignment_declined or source.has_withdrawn
        if is_declined or source.damaged_count >= MAX_DAMAGED_COUNT:
            return 0
        return source.assigned & ~(
            source.withheld | source.refused | source.failed | self._raw_required
        )

    def _withhold_assignments(self, now_seconds: float) -> int:
        """Take the relays' offers from the origins, and return the chunks that await an offer."""
        relays = [source for key, source in self._sources.items() if key not in self._origins]
        offered = 0
        for source in relays:
            offered |= 0 if source.is_faulty else source.offered & ~(source.failed | source.refused)
        is_early = (elapsed_seconds := now_seconds - self._start_seconds) < RELAY_OFFER_SECONDS
        undecided = self._required_mask if self.dialing_mask or (relays and is_early) else 0
        for source in self._origins.values():
            source.withheld = 0 if source.seeded_mask else offered | undecided
            source.withheld &= ~source.subscribed | source.moved
        # If no host had the version, the other roots need time to read their own stripes.
        return (
            self._required_mask
            if relays and elapsed_seconds < 2 * RELAY_OFFER_SECONDS
            else undecided
        )

    def _update_origin_timeout(self, now_seconds: float, active_keys: Collection[SourceT]) -> float:
        """Return a multiple of the longest wait for a chunk of the fastest origin."""
        waits = []
        for key, source in self._origins.items():
            if key in active_keys or source.sent & source.subscribed & self._missing:
                wait_seconds = now_seconds - source.activity_seconds
                source.longest_wait_seconds = max(source.longest_wait_seconds, wait_seconds)
            if source.longest_wait_seconds:
                waits.append(source.longest_wait_seconds)
        return min(ORIGIN_TIMEOUT_MULTIPLE * min(waits, default=0.0), MAX_ORIGIN_TIMEOUT_SECONDS)

    def _find_awaited_chunks(self, origin_start_seconds: float) -> int:
        """Return the chunks that their parents will probably deliver before an origin could."""
        masks = [source.assigned for source in self._origins.values() if source.assigned]
        counts = [(mask & self._missing).bit_count() for mask in masks]
        total_count, lowest_count = sum(counts), min(counts, default=0)
        # Until an origin has sent one of its own chunks, its time per chunk is unknown.
        origins = self._origins.values()
        is_measured = any(source.longest_wait_seconds for source in origins)
        is_first_chunk_due = not is_measured and any(
            source.assigned & source.subscribed & self._missing for source in origins
        )
        awaited = 0
        for key, source in self._sources.items():
            origin_count = lowest_count if key in self._origins else total_count
            mask = self._get_accepted_chunks(source) & self._missing
            is_far_behind = mask.bit_count() > origin_count + ORIGIN_LEAD_CHUNK_COUNT
            if is_first_chunk_due and key not in self._origins:
                awaited |= mask
            elif source.is_active_since(origin_start_seconds) and not is_far_behind:
                awaited |= mask & (source.sent | ~source.offered)
        return awaited

    def _find_slow_chunks(self) -> int:
        """Compare with the typical parent's progress, which is extrapolated beyond its end."""
        time_seconds, typical_share, _ = self._samples[0]
        progress = 1 - typical_share
        if not typical_share:
            progress = (time_seconds - self._start_seconds) / self._typical_seconds
        slow_mask = 0
        for source in self._sources.values():
            accepted = self._get_accepted_chunks(source)
            delivered_count = (accepted & ~self._missing & ~self._ever_moved_mask).bit_count()
            backlog_count = (accepted & source.offered).bit_count() - delivered_count
            due_count = MIN_PARENT_RATE_SHARE * progress * accepted.bit_count()
            if delivered_count < due_count and backlog_count > ORIGIN_LEAD_CHUNK_COUNT:
                slow_mask |= accepted
        return slow_mask

    def _compute_seeded_mask(self) -> int:
        seeded_mask = 0
        for source in self._origins.values():
            if not source.is_faulty and not source.is_assignment_declined:
                seeded_mask |= source.seeded_mask & ~source.refused
        return seeded_mask

    def _compute_seeder_assignments(self) -> int:
        """Omit the chunks that have moved before: a stalled origin would get them forever."""
        mask = 0
        for source in self._origins.values():
            mask |= source.seeded_mask & self._get_accepted_chunks(source)
        return mask & self._compute_seeded_mask() & ~self._ever_moved_mask

    def _find_relayed_chunks(self, late_start_seconds: float) -> int:
        """Return the chunks of the relays that keep up with this host's seeders."""
        seeders = [source for source in self._origins.values() if source.seeded_mask]
        seeded_count = sum((source.assigned & self._missing).bit_count() for source in seeders)
        received_count = (self._required_mask ^ self._missing).bit_count()
        seeding_seconds, seeding_count = self._seeding_progress
        tail_seconds = late_start_seconds - self._start_seconds - seeding_seconds
        due_share = MIN_TAIL_RATE_SHARE * (tail_seconds / seeding_seconds - TAIL_DELAY_SHARE)
        if not seeded_count and received_count < seeding_count * (1 + due_share):
            return 0
        max_count = seeded_count + ORIGIN_LEAD_CHUNK_COUNT + LEAD_COUNT_PER_SEEDER * len(seeders)
        relayed_mask = 0
        for key, source in self._sources.items():
            mask = self._get_accepted_chunks(source) & self._missing
            if key not in self._origins and (mask & ~source.offered).bit_count() <= max_count:
                relayed_mask |= mask
        return relayed_mask

    def _update_moved_chunks(self, late_start_seconds: float, origin_start_seconds: float) -> int:
        """Take chunks back from silent sources, and return those that remain moved."""
        moved = 0
        for key, source in self._sources.items():
            start_seconds = origin_start_seconds if key in self._origins else late_start_seconds
            if source.moved and not source.moved & self._missing:
                source.window = min(2 * source.window, self._required_mask.bit_count())
            source.moved &= self._missing
            is_congested = source.congestion_seconds >= start_seconds
            if source.moved and not is_congested and not source.is_active_since(start_seconds):
                source.failed |= source.moved
                source.moved, source.window = 0, 1
            moved |= source.moved
        return moved

    def _find_unanswered_chunks(self, origin_start_seconds: float) -> int:
        """Return the chunks that an origin offers and whose parent is a silent one with no offer.

        Such a parent delays every tree's root, so the typical parent is no reference for it.
        """
        offered = unanswered = 0
        for source in self._origins.values():
            if source.seeded_mask:
                continue
            offered |= 0 if source.is_faulty else source.offered
            if not source.offered and not source.is_active_since(origin_start_seconds):
                unanswered |= source.assigned
        return unanswered & offered

    def _find_late_chunks(
        self, now_seconds: float, late_start_seconds: float, unmoved: int, unanswered: int
    ) -> list[tuple[int, int]]:
        """Return masks, each with the number of its chunks to move. All `unanswered` are late."""
        # The ranks of a distributed publisher have equal masks, and count as one parent.
        parents = {self._get_accepted_chunks(item): item for item in self._sources.values()}
        parents.pop(0, None)
        samples, typical_share = self._samples, self._compute_typical_share(parents)
        samples.append(_Sample(now_seconds, typical_share, self._compute_available_mask()))
        if typical_share:
            self._typical_seconds = now_seconds + TICK_SECONDS - self._start_seconds
        while samples[1].time_seconds <= min(late_start_seconds, now_seconds - self._depth_seconds):
            samples.popleft()
        is_stalled = self._activity_seconds < late_start_seconds
        allowed_share = 0.0 if is_stalled else LATE_MULTIPLE * samples[0].typical_share
        sender_count = sum(
            item.congestion_seconds >= late_start_seconds for item in self._sources.values()
        )
        # A chunk is also sent twice if its parent changes, as when the links open one by one.
        has_duplicates = sender_count > self._missing.bit_count()
        duplicated_mask = self._missing if has_duplicates else self._ever_moved_mask
        groups, orphans = [], unmoved
        seeder_mask = seeder_count = 0  # One group, because there may be a thousand seeders.
        for accepted, source in parents.items():
            orphans &= ~accepted
            mask = accepted & unmoved
            if source.congestion_seconds >= late_start_seconds:
                mask &= ~duplicated_mask  # A third copy would only share the full link.
            late_count = mask.bit_count() - math.ceil(allowed_share * accepted.bit_count())
            expired_mask = mask & (self._overdue_seeding_mask | unanswered)
            late_count = max(late_count, expired_mask.bit_count())
            # If every tree has a slow root, no parent is behind the typical one.
            if overdue_mask := mask & samples[0].available_mask & ~source.offered:
                groups.append((overdue_mask, overdue_mask.bit_count()))
                mask &= ~overdue_mask
            if late_count > 0 and source.is_active_since(late_start_seconds):
                mask &= ~source.sent  # Of the others, it sends the lowest first.
                mask = take_highest(mask, mask.bit_count() - IN_TRANSIT_CHUNK_COUNT)
            if source.seeded_mask and late_count > 0:
                seeder_mask |= mask
                seeder_count += min(late_count, mask.bit_count())
                continue
            if mask and late_count > 0:
                groups.append((mask, late_count))
        if seeder_mask:
            groups.append((seeder_mask, seeder_count))
        return [(orphans, orphans.bit_count()), *groups] if orphans else groups

    def _compute_available_mask(self) -> int:
        """Return the chunks that relays offer, or origins that were dialed as a fallback."""
        is_root = any(source.assigned for source in self._origins.values())
        available_mask = 0
        for key, source in self._sources.items():
            is_fallback = key in self._origins and not is_root
            if not source.is_faulty and (source.rank is SourceRank.RELAY or is_fallback):
                available_mask |= source.offered & ~source.failed
        return available_mask

    def _compute_typical_share(self, masks: Collection[int]) -> float:
        """Return the share of its chunks that the typical parent has yet to deliver."""
        sizes = [((mask & self._missing).bit_count(), mask.bit_count()) for mask in masks]
        remaining_count = TYPICAL_QUANTILE * sum(size for _, size in sizes)
        for share, size in sorted((count / size, size) for count, size in sizes):
            if (remaining_count := remaining_count - size) <= 0:
                return share
        return 1.0

    def _move_chunks(self, now_seconds: float, mask: int, count: int, awaited: int) -> int:
        """Move up to `count` chunks of `mask` to other sources than their parent; return them.

        No chunk of `awaited` moves to an origin or a seeder, and none that a seeder can send moves
        to an origin until the seeding is overdue.
        """
        sources = list(self._sources.items())
        self._generator.shuffle(sources)
        moved, origin_mask = 0, ~self._seeded_mask | self._overdue_seeding_mask
        for rank in (*SourceRank, None):  # Last come the sources that have failed on a chunk.
            offered_by_rank = 0
            for key, source in sources:
                if now_seconds < source.retry_seconds:
                    continue
                offered = mask & ~moved & source.offered & ~source.refused
                if key in self._origins:
                    offered &= ~awaited & (source.seeded_mask or origin_mask)
                if rank is not None:
                    offered &= ~source.failed if source.rank is rank and not source.is_faulty else 0
                # Unless it is slow, a parent's offer keeps a chunk from higher ranks but seeders.
                offered_by_rank |= offered & ~(
                    self._get_accepted_chunks(source) & (self._seeded_mask | self._slow_mask)
                )
                if offered & self._overdue_seeding_mask and source.rank is SourceRank.FALLBACK:
                    source.window = min(source.window, MAX_OVERDUE_SEEDING_WINDOW)
                free_count = min(
                    source.window - source.moved.bit_count(), count - moved.bit_count()
                )
                if chunks := take_highest(offered & ~self._get_accepted_chunks(source), free_count):
                    if not source.moved:
                        source.activity_seconds = now_seconds
                    if source.damaged_count >= MAX_DAMAGED_COUNT:
                        source.retry_seconds = now_seconds + DAMAGED_RETRY_SECONDS
                    self._ever_moved_mask |= chunks
                    source.moved |= chunks
                    moved |= chunks
            mask &= ~offered_by_rank
        return moved
