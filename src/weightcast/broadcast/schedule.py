"""Chooses a parent for each chunk of one download. No I/O; the caller passes the time.

A chunk is requested from whichever source offers it and has room in its window, so fast sources
deliver more, and each chunk follows its own spanning tree. The masks are kept by segment, so
that the cost of a chunk does not depend on the size of the version.
"""

import random
from collections import defaultdict
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from weightcast.broadcast.masks import SEGMENT_LENGTH, get_lowest_index, split_mask
from weightcast.broadcast.messages import SourceRank

SourceT = TypeVar("SourceT", bound=Hashable)

MIN_WINDOW = 2
MAX_WINDOW = 32
# A request is overdue after max(seconds, multiple of the mean latency). Duplicates cost bandwidth,
# so the limit is short only when nothing else is left to request.
OVERDUE_LIMIT = (0.5, 8.0)
FINAL_OVERDUE_LIMIT = (0.04, 2.5)
LOST_LIMIT = (5.0, 20.0)  # Then even the same source may be asked again.
FALLBACK_IDLE_LIMIT = (0.15, 3.0)
SLOW_LATENCY_MULTIPLE = 2.0  # A source this much slower than the mean gets a smaller window.
INITIAL_LATENCY_SECONDS = 0.05
FALLBACK_HANG_SECONDS = 1.0  # Then a request to an origin no longer counts against the window.


@dataclass(slots=True)
class _Source:
    offered: dict[int, int] = field(default_factory=dict)  # By segment index.
    # Includes every segment in which it offers a missing, unrequested chunk.
    open_segments: dict[int, None] = field(default_factory=dict)
    rank: SourceRank = SourceRank.RELAY
    request_times: dict[int, float] = field(default_factory=dict)  # Oldest first.
    overdue: set[int] = field(default_factory=set)  # Requests that other sources may duplicate.
    window: float = MIN_WINDOW
    min_latency_seconds: float = float("inf")


class ChunkSchedule(Generic[SourceT]):
    def __init__(self, missing: int, now_seconds: float, generator: random.Random) -> None:
        self._sources: dict[SourceT, _Source] = {}
        self.missing = missing
        self.outstanding_count = 0  # Requested and not overdue.
        self._requested: defaultdict[int, int] = defaultdict(int)  # Those chunks, by segment index.
        self._generator = generator
        self._latency_seconds = INITIAL_LATENCY_SECONDS
        # Origins may be behind a much slower link than the relays, so requests to them start with
        # one, and return to one whenever a push shows that seeding goes on.
        self._fallback_window = 1
        self._fallback_latency_seconds = 0.0
        self._activity_seconds = now_seconds  # Of the last push, or chunk from a regular source.

    @property
    def missing(self) -> int:
        return self._missing

    @missing.setter
    def missing(self, mask: int) -> None:
        self._missing = mask
        self._missing_segments = defaultdict(int, split_mask(mask))
        self.missing_count = mask.bit_count()
        for source in self._sources.values():
            source.open_segments = dict.fromkeys(source.offered)

    def handle_offer(self, key: SourceT, mask: int, rank: SourceRank, now_seconds: float) -> None:
        source = self._sources.get(key) or self._sources.setdefault(key, _Source())
        if rank is not SourceRank.RELAY and not any(source.offered.values()):
            self._activity_seconds = now_seconds
        for segment, segment_mask in split_mask(mask):
            source.offered[segment] = source.offered.get(segment, 0) | segment_mask
            source.open_segments[segment] = None
        source.rank = rank

    def handle_revocation(self, key: SourceT, mask: int) -> None:
        """Forget the offers and requests in `mask`, after a revocation or a failed chunk."""
        if (source := self._sources.get(key)) is not None:
            for segment in source.offered:
                source.offered[segment] &= ~(mask >> segment * SEGMENT_LENGTH)
            for index in [index for index in source.request_times if mask >> index & 1]:
                self._finish_request(source, index)

    def remove_source(self, key: SourceT) -> None:
        self.handle_revocation(key, -1)
        self._sources.pop(key, None)

    def handle_chunk(self, key: SourceT, index: int, now_seconds: float) -> list[SourceT]:
        """Record a verified chunk; return the other sources whose request for it to cancel."""
        segment, offset = divmod(index, SEGMENT_LENGTH)
        if self._missing_segments[segment] >> offset & 1:
            self._missing_segments[segment] ^= 1 << offset
            self._missing ^= 1 << index
            self.missing_count -= 1
        source = self._sources.get(key)
        self._record_fallback_latency(index, now_seconds)
        if source is None or index not in source.request_times:
            self._activity_seconds, self._fallback_window = now_seconds, 1
        else:
            self._record_latency(source, now_seconds - source.request_times[index])
            self._finish_request(source, index)
            if source.rank is SourceRank.RELAY:
                self._activity_seconds = now_seconds
            else:
                self._fallback_window += 1
        duplicates = [key for key, other in self._sources.items() if index in other.request_times]
        for duplicate in duplicates:
            self._finish_request(self._sources[duplicate], index)
            self._sources[duplicate].window = 1
        return duplicates

    def handle_duplicate(self, key: SourceT, index: int) -> None:
        if (source := self._sources.get(key)) is not None and index in source.request_times:
            self._finish_request(source, index)

    def handle_tick(self, now_seconds: float) -> None:
        """Let other sources duplicate the requests that have taken too long."""
        is_final = self.missing_count <= self.outstanding_count or self._is_idle(now_seconds)
        limit_seconds = self._scale_limit(FINAL_OVERDUE_LIMIT if is_final else OVERDUE_LIMIT)
        for source in self._sources.values():
            for index, request_seconds in list(source.request_times.items()):
                if now_seconds - request_seconds < limit_seconds:
                    break
                if now_seconds - request_seconds > self._scale_limit(LOST_LIMIT):
                    self._finish_request(source, index)
                elif index not in source.overdue:
                    source.overdue.add(index)
                    self._clear_requested(index)

    def plan_requests(self, now_seconds: float, max_count: int) -> dict[SourceT, int]:
        """Return the mask to request from each source, at most `max_count` chunks in all."""
        if max_count <= 0:
            self._activity_seconds = now_seconds  # A paced download is not a stalled one.
            return {}
        candidates = [
            (key, source)
            for key, source in self._sources.items()
            if source.open_segments
            and len(source.request_times) + 1 <= source.window
            and not source.overdue
            and self._find_chunks(source)
        ]
        if not candidates:
            return {}
        common_offers: dict[int, int] = {}
        fallback_count = self._get_fallback_allowance(now_seconds)
        self._generator.shuffle(candidates)
        requests: dict[SourceT, int] = {}
        # Sources take turns, so that a few chunks spread over many sources.
        for key, source in candidates:
            is_fallback = source.rank is not SourceRank.RELAY
            if is_fallback and fallback_count <= 0:
                continue
            if (chunks := self._find_chunks(source, min_rank=source.rank)) is None:
                continue
            segment, useful = chunks
            if segment not in common_offers:
                common_offers[segment] = self._find_common_offers(segment)
            offset = self._choose_index(useful & ~common_offers[segment] or useful)
            index = segment * SEGMENT_LENGTH + offset
            self._requested[segment] |= 1 << offset
            self.outstanding_count += 1
            source.request_times[index] = now_seconds
            requests[key] = requests.get(key, 0) | 1 << index
            fallback_count -= is_fallback
            if (max_count := max_count - 1) <= 0:
                break
            if len(source.request_times) + 1 <= source.window:
                candidates.append((key, source))
        return requests

    def _find_chunks(self, source: _Source, min_rank: int = 0) -> tuple[int, int] | None:
        """Return a segment, and the chunks in it that could be requested from `source`.

        Chunks that a source with a rank below `min_rank` offers are left out.
        """
        chunks, closed_segments = None, []
        for segment in source.open_segments:
            needed = self._missing_segments[segment] & ~self._requested[segment]
            if not (useful := source.offered[segment] & needed):
                closed_segments.append(segment)
            elif min_rank:
                for other in self._sources.values():
                    if other.rank < min_rank and not other.overdue:
                        useful &= ~other.offered.get(segment, 0)
            if useful:
                chunks = segment, useful
                break
        for segment in closed_segments:
            del source.open_segments[segment]
        return chunks

    def _find_common_offers(self, segment: int) -> int:
        """Return the chunks of `segment` that two sources of the same rank offer."""
        offered, offered_twice = [0] * len(SourceRank), 0
        for source in self._sources.values():
            if not source.overdue:
                mask = source.offered.get(segment, 0)
                offered_twice |= offered[source.rank] & mask
                offered[source.rank] |= mask
        return offered_twice

    def _get_fallback_allowance(self, now_seconds: float) -> int:
        """Return how many more chunks to request from sources that are not relays."""
        limit_seconds = FALLBACK_IDLE_LIMIT[1] * self._fallback_latency_seconds
        if not self._is_idle(now_seconds) or now_seconds - self._activity_seconds < limit_seconds:
            return 0
        hang_seconds = max(FALLBACK_HANG_SECONDS, limit_seconds)
        return self._fallback_window - sum(
            now_seconds - request_seconds < hang_seconds
            for source in self._sources.values()
            if source.rank is not SourceRank.RELAY
            for request_seconds in source.request_times.values()
        )

    def _record_fallback_latency(self, index: int, now_seconds: float) -> None:
        """If another source has delivered `index`, the sample is a lower bound."""
        for source in self._sources.values():
            if index in source.request_times and source.rank is not SourceRank.RELAY:
                latency_seconds = now_seconds - source.request_times[index]
                mean_seconds = self._fallback_latency_seconds or latency_seconds
                self._fallback_latency_seconds = (mean_seconds + latency_seconds) / 2

    def _choose_index(self, mask: int) -> int:
        """Pick at random, so that a source's receivers take different chunks and can trade them."""
        start = self._generator.randrange(get_lowest_index(mask), mask.bit_length())
        return start + get_lowest_index(mask >> start)

    def _record_latency(self, source: _Source, latency_seconds: float) -> None:
        """Grow the window while it adds no queueing delay, as TCP Vegas does."""
        self._latency_seconds += (latency_seconds - self._latency_seconds) / 8
        source.min_latency_seconds = min(source.min_latency_seconds, latency_seconds)
        queued_count = source.window * (1 - source.min_latency_seconds / max(latency_seconds, 1e-9))
        if latency_seconds > SLOW_LATENCY_MULTIPLE * self._latency_seconds:
            source.window = max(source.window / 2, 1)
        elif queued_count > 1:
            source.window = max(source.window - 0.5, MIN_WINDOW)
        elif len(source.request_times) + 1 > source.window:
            source.window = min(source.window + 0.5, MAX_WINDOW)

    def _finish_request(self, source: _Source, index: int) -> None:
        del source.request_times[index]
        if index in source.overdue:
            source.overdue.remove(index)
        else:
            self._clear_requested(index)

    def _clear_requested(self, index: int) -> None:
        segment, offset = divmod(index, SEGMENT_LENGTH)
        self._requested[segment] ^= 1 << offset
        self.outstanding_count -= 1
        if self._missing_segments[segment] >> offset & 1:
            for source in self._sources.values():
                if segment in source.offered:
                    source.open_segments[segment] = None

    def _scale_limit(self, limit: tuple[float, float]) -> float:
        return max(limit[0], limit[1] * self._latency_seconds)

    def _is_idle(self, now_seconds: float) -> bool:
        return now_seconds - self._activity_seconds > self._scale_limit(FALLBACK_IDLE_LIMIT)
