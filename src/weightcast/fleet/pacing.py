"""Decides when the holders of surplus versions hand off their requests. No I/O and no clock.

A hand-off costs a prefill of the request's tokens. So the moves are spread evenly by token count,
as slowly as their deadlines permit. journal/allocator.md has the results for other constants.
"""

import itertools
import math
from collections import deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from weightcast.fleet.holders import Holder
from weightcast.fleet.timing import CUTOFF_SHARE

WINDOW_SHARE = 0.9  # Of a worker's deadline. The rest is for notices, reports and a slower load.
# Shares of that window, or of half the publish interval if that is shorter.
HANDOFF_SHARE = 0.35  # Over which one holder spreads its hand-offs.
HORIZON_SHARE = 0.5  # In which the present surplus would have moved at the present rate.
# Per holder: about 1% of a GPU's prefill rate. A cheap update does not wait for its deadline.
MIN_TOKENS_PER_SECOND = 100.0
MAX_MOVING_SHARE = 0.125  # Of the holders, unless a deadline needs more.
# New requests reach the head all at once at the gateways' cutoff. Until then, old versions are
# packed up to this much more tightly, so that those moves start early.
EXTRA_PACKING_SHARE = 0.1
UNPACKING_RATIO = 2.0  # Of the time until the cutoff.
MAX_CREDIT_SECONDS = 3.0  # Of a pause between two rounds, which grows with the fleet.
MIN_REMAINING_SECONDS = 0.01
_PUBLISH_SAMPLE_COUNT = 4

Surplus = tuple[Holder, int]  # With the version that it leaves.


class _Move(NamedTuple):
    start_deadline_seconds: float  # Infinite if the holder's deadline cannot be met.
    token_count: int
    address: str  # Makes the order the same on every origin.
    version: int
    handoff_seconds: float
    holder: Holder


class MovePacer:
    def __init__(self) -> None:
        self._head_version = 0
        self._publish_times: deque[float] = deque(maxlen=_PUBLISH_SAMPLE_COUNT)
        self._interval_seconds = math.inf  # The shortest of the recent ones.
        # For each surplus that waits: the latest start of its hand-offs, and their duration.
        self._schedules: dict[Surplus, tuple[float, float]] = {}
        self._token_debt = 0.0  # Of the moves that have started, less what the rate has allowed.
        self._round_seconds = -math.inf

    def record_head(self, version: int, now_seconds: float) -> None:
        """The publication time of the first version that it sees is unknown."""
        if 0 < self._head_version < version:
            self._publish_times.append(now_seconds)
            intervals = (end - start for start, end in itertools.pairwise(self._publish_times))
            self._interval_seconds = min(intervals, default=math.inf)
        self._head_version = max(self._head_version, version)

    def compute_packing_ratio(self, holder: Holder, now_seconds: float) -> float:
        if not (self._publish_times and holder.deadline_seconds):
            return 1.0
        share = (now_seconds - self._publish_times[-1]) / (CUTOFF_SHARE * holder.deadline_seconds)
        return 1 + EXTRA_PACKING_SHARE * max(min(share, 1 - (share - 1) / UNPACKING_RATIO), 0)

    def select_moves(
        self,
        surplus: Sequence[Surplus],
        holders: Sequence[Holder],
        use_times: Mapping[int, float],
        now_seconds: float,
    ) -> dict[Surplus, float]:
        """Return those that start now, each with the duration of its hand-offs.

        `use_times` has the time of the last request on each version that sessions still pin.
        """
        self._schedules = {
            item: self._schedules.get(item) or self._schedule_move(*item, use_times, now_seconds)
            for item in surplus
        }
        max_moving_count = max(MAX_MOVING_SHARE * len(holders), 1.0)
        rate = MIN_TOKENS_PER_SECOND * len(holders)
        holder_rate, moves = rate / max_moving_count, []
        for (holder, version), (deadline_seconds, max_seconds) in self._schedules.items():
            token_count, address = holder.token_counts.get(version, 0), holder.address
            seconds = min(token_count / holder_rate, max_seconds)
            moves.append(_Move(deadline_seconds, token_count, address, version, seconds, holder))
        moves.sort()
        token_sum, duration_sum = self._token_debt, 0.0
        for move in moves:
            remaining_seconds = max(
                move.start_deadline_seconds - now_seconds, MIN_REMAINING_SECONDS
            )
            horizon_seconds = HORIZON_SHARE * self._get_pacing_seconds(move.holder)
            token_sum += move.token_count
            rate = max(rate, token_sum / min(remaining_seconds, horizon_seconds))
            duration_sum += (seconds := move.handoff_seconds + move.holder.load_seconds)
            needed_count = math.ceil(duration_sum / (remaining_seconds + seconds))
            max_moving_count = max(max_moving_count, needed_count)
        if not moves and holders:
            rate = max(rate, token_sum / HORIZON_SHARE / self._get_pacing_seconds(holders[0]))
        credit = rate * min(now_seconds - self._round_seconds, MAX_CREDIT_SECONDS)
        debt, self._round_seconds = self._token_debt and self._token_debt - credit, now_seconds
        free_count = max_moving_count - sum(map(Holder.is_moving, holders if moves else ()))
        selected = {}
        for move in moves:
            is_due = move.start_deadline_seconds <= now_seconds
            has_permit = free_count >= 1 or not move.holder.is_single_version
            if is_due or (has_permit and (debt <= 0 or not move.token_count)):
                free_count -= move.holder.is_single_version
                debt += move.token_count
                selected[move.holder, move.version] = move.handoff_seconds
        self._token_debt = max(debt, 0.0)
        return selected

    def _get_pacing_seconds(self, holder: Holder) -> float:
        seconds = min(WINDOW_SHARE * holder.deadline_seconds, self._interval_seconds / 2)
        return max(seconds, MIN_REMAINING_SECONDS)

    def _schedule_move(
        self, holder: Holder, version: int, use_times: Mapping[int, float], now_seconds: float
    ) -> tuple[float, float]:
        """A deadline counts from the publish or the last request that made the version surplus."""
        start_seconds = use_times.get(version, now_seconds)
        if 0 < holder.target.head_version < holder.head_version and self._publish_times:
            start_seconds = min(start_seconds, self._publish_times[-1])
        pacing_seconds = self._get_pacing_seconds(holder)
        if holder.is_single_version:
            window_seconds = WINDOW_SHARE * holder.deadline_seconds - holder.load_seconds
        else:
            window_seconds = pacing_seconds  # Its slot must be free before the next publish.
        if window_seconds <= 0:  # Pausing at once would only lose the throughput too.
            return math.inf, HANDOFF_SHARE * pacing_seconds
        remaining_seconds = max(start_seconds + window_seconds - now_seconds, 0.0)
        handoff_seconds = HANDOFF_SHARE * min(pacing_seconds, remaining_seconds)
        return now_seconds + remaining_seconds - handoff_seconds, handoff_seconds
