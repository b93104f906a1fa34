"""Matches the demands for one model's versions to holders. No I/O and no clock.

1. Each demand claims a holder that has its version. New requests are a demand for the head.
2. A demand without one takes a free holder, or that of a less urgent demand, or waits for a turn.
3. A version claims as few more holders as its requests fit on.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property
from itertools import chain, islice

from weightcast.fleet.demand import TRAINING_RANK, Activity, Demand, DemandState
from weightcast.fleet.holders import Holder, Turn
from weightcast.fleet.messages import VersionPlacement

OVERLOAD_RATIO = 1.25  # Of its holders' limits. A version with more requests gets another holder.
MAX_ATTEMPT_COUNT = 3  # Of holders that load a version late, and of hosts that fail to.
# A version waits for its turn for this long per request that it would stop, and at least one load.
WAIT_SECONDS_PER_REQUEST = 0.5
MAX_WAIT_SECONDS = 30.0
ACTIVATION_SPREAD_SECONDS = 5.0  # For which the head waits for a free holder's host to get it.
FAILURE_CAUSE = "the hosts failed to get or load it again"


class ClaimRound:
    """Sets the `claims` and `turns` of `holders`."""

    def __init__(
        self,
        holders: Sequence[Holder],
        states: Mapping[Demand, DemandState],
        head_version: int,
        now_seconds: float,
    ) -> None:
        self._holders = holders
        self._shared_holders: list[Holder] = []
        self._states = states
        self._head_version = head_version
        self._now_seconds = now_seconds
        self._claimed_holders: defaultdict[int, list[Holder]] = defaultdict(list)  # By version.
        self._ranked_holders: defaultdict[int, list[Holder]] = defaultdict(list)  # Likewise.
        self._kept_versions: set[int] = set()  # In the last round.
        ranks: defaultdict[int, dict[bytes, Holder]] = defaultdict(dict)
        for holder in holders:
            self._kept_versions.update(holder.claims)
            holder.start_round(now_seconds)
            if not holder.is_single_version:
                self._shared_holders.append(holder)
            for version, rank in holder.ranks.items():
                ranks[version][rank] = holder
        for version, items in ranks.items():
            self._ranked_holders[version] = [items[rank] for rank in sorted(items)]

    def claim_first_holders(self) -> dict[Demand, VersionPlacement]:
        demands = sorted(self._states, key=self._rank_demand)
        unplaced = [demand for demand in demands if not self._claim_holder(demand)]
        for demand in unplaced:
            if not self._states[demand].is_listed:
                self._keep_download_slot(demand)
        unplaced = [demand for demand in unplaced if self._states[demand].is_listed]
        unplaced.sort(key=lambda demand: demand.key.version != self._head_version)
        placements = {d: self._take_holder(d) for d in unplaced if not self._claim_holder(d)}
        for demand, state in self._states.items():
            version = demand.key.version
            holders = chain(self._list_free_servers(demand), self._claimed_holders[version])
            first_holders = list(
                islice((h for h in holders if h.can_serve(demand)), MAX_ATTEMPT_COUNT)
            )
            state.is_served = not all(holder.is_loading(version) for holder in first_holders)
            if first_holders:
                state.wait_start_seconds = self._now_seconds
                has_progress = first_holders[0].is_loading(version) and any(
                    h.has_progress(version, self._now_seconds, h.address in state.failure_times)
                    for h in first_holders
                    if h.address not in state.failed_engine_addresses
                )
                placements[demand] = VersionPlacement("", has_progress, state.fill_error)
        return placements

    def claim_more_holders(self, request_limit: float) -> None:
        """`request_limit` is for each worker. The oldest version has the fewest options."""
        counts: Counter[tuple[int, bytes]] = Counter()
        demands: dict[tuple[int, bytes], Demand] = {}  # Training's, if there is one.
        for demand in sorted(self._states, key=lambda demand: (demand.key, demand.rank)):
            if count := self._states[demand].request_count:
                key = demand.key.version, demand.engine_fingerprint
                counts[key] += count
                demands.setdefault(key, demand)
        overloaded = []
        for key, demand in demands.items():
            version, count = demand.key.version, counts[key]
            holders = [h for h in self._claimed_holders[version] if h.can_serve(demand)]
            capacity = sum(holder.get_capacity(request_limit) for holder in holders)
            for holder in self._ranked_holders[version]:
                if capacity >= count:
                    break
                if (
                    version not in holder.claims
                    and holder.has_capacity(demand)
                    and holder.can_serve(demand)
                ):
                    self._add_claim(holder, demand)
                    capacity += holder.get_capacity(request_limit)
            if 0 < OVERLOAD_RATIO * capacity < count and not demand.is_evaluation:
                overloaded.append(demand)
        for demand in overloaded:
            self._take_holder(demand, can_displace=False)

    def list_claimed_versions(self) -> set[int]:
        return {version for version, holders in self._claimed_holders.items() if holders}

    def _rank_demand(self, demand: Demand) -> tuple[object, ...]:
        is_new = demand.key.version not in self._kept_versions
        wait_start_seconds = self._states[demand].wait_start_seconds
        return demand.rank, is_new, is_new and wait_start_seconds, demand.key, demand.activity

    def _list_free_servers(self, demand: Demand) -> Iterable[Holder]:
        """Engines with several versions serve the head without a claim."""
        return self._shared_holders if demand.key.version == self._head_version else ()

    def _add_claim(self, holder: Holder, demand: Demand) -> None:
        version = demand.key.version
        holder.claims[version] = demand
        self._claimed_holders[version].append(holder)
        if version not in holder.turns and not (
            version in holder.ready_versions and version in holder.held_versions
        ):
            holder.turns[version] = Turn(self._now_seconds)

    def _claim_holder(self, demand: Demand) -> bool:
        """Claim a holder that has the version or is loading it. Return whether that suffices."""
        if any(holder.can_serve(demand) for holder in self._list_free_servers(demand)):
            return True
        version, late_holders = demand.key.version, set()
        idle_seconds = self._now_seconds - self._states[demand].use_seconds
        for holder in chain(self._claimed_holders[version], self._ranked_holders[version]):
            is_expired = demand.activity is Activity.IDLE and idle_seconds > holder.max_idle_seconds
            has_capacity = version in holder.claims or holder.has_capacity(demand)
            if is_expired or not (has_capacity and holder.can_serve(demand)):
                continue
            if version not in holder.claims:
                self._add_claim(holder, demand)
            late_holders.add(holder)
            is_late = holder.is_late(version, self._now_seconds)
            if not is_late or len(late_holders) >= MAX_ATTEMPT_COUNT:
                return True
        return False

    def _keep_download_slot(self, demand: Demand) -> None:
        """A served demand leaves the list before any report counts its requests."""
        version = demand.key.version
        if demand.rank != TRAINING_RANK or self._claimed_holders[version]:
            return
        for holder in self._ranked_holders[version]:
            if len(holder.claims) < holder.max_slot_count and holder.can_serve(demand):
                return self._add_claim(holder, demand)

    def _take_holder(self, demand: Demand, can_displace: bool = True) -> VersionPlacement:
        """Assign the version to another holder, if one is free or its turn has ended."""
        version, state = demand.key.version, self._states[demand]
        holders = self._shared_holders if demand.activity is Activity.IDLE else self._holders
        failed_holders = [holder for holder in holders if holder.has_failed(version)]
        deferred_holders = [h for h in holders if version in h.report.deferred_reload_versions]
        for holder in chain(failed_holders, deferred_holders):
            state.failure_times[holder.address] = self._now_seconds
            if holder.report.fill_error:
                state.fill_error = f"agent {holder.report.address}: {holder.report.fill_error}"
        host_count = len({holder.report.address for holder in failed_holders})
        # A killed server is a failure too, so the last engines retry until the gateway's timeout.
        engines = {
            h.address for h in failed_holders if version not in h.report.failed_reload_versions
        }
        state.failed_engine_addresses |= engines
        have_all_failed = not engines and 0 < len(failed_holders) == len(self._holders)
        if host_count >= MAX_ATTEMPT_COUNT or have_all_failed:
            return VersionPlacement(FAILURE_CAUSE, fill_error=state.fill_error)
        holders = [holder for holder in holders if holder.can_serve(demand)]
        # By holder and displaced version, or 0: when `demand` can take it.
        start_times: dict[tuple[Holder, int], float] = {}
        for holder in (h for h in holders if h.is_follower and version not in h.claims):
            is_urgent = can_displace and demand.rank == TRAINING_RANK
            if holder.has_capacity(demand) or (
                is_urgent and len(holder.claims) < holder.max_slot_count
            ):
                start_times[holder, 0] = -math.inf
            for other in (
                holder.claims.values() if can_displace and not holder.has_capacity() else ()
            ):
                seconds = self._find_turn_start(demand, holder, other, len(holders) == 1)
                if seconds is not None:
                    start_times[holder, other.key.version] = seconds
        if options := [key for key, start in start_times.items() if start <= self._now_seconds]:
            holder, displaced_version = min(options, key=lambda o: self._rank_option(demand, *o))
            if holder.claims.pop(displaced_version, None):
                self._claimed_holders[displaced_version].remove(holder)
            self._add_claim(holder, demand)
        # Turns that only repeat a failure would renew the requests' timeout indefinitely.
        has_turn = any(holder.address not in state.failure_times for holder, _ in start_times)
        return VersionPlacement("", has_turn, state.fill_error)

    def _find_turn_start(
        self, demand: Demand, holder: Holder, other: Demand, is_only_holder: bool
    ) -> float | None:
        """Return when `demand` displaces `other` from `holder`, or None if it never does."""
        is_waiting = demand.activity is Activity.WAITING
        end_seconds = holder.get_turn_end(other.key.version)
        if other.key.version == self._head_version:
            # New requests share their last worker only with training that has no other.
            if not (is_only_holder and is_waiting) or demand.is_evaluation:
                return None
            is_used = holder.request_counts.get(self._head_version) or any(
                item.key == other.key and item.activity is Activity.WAITING for item in self._states
            )
            if not holder.has_served_head():
                return math.inf
            return end_seconds if is_used else -math.inf
        wait_start_seconds = self._states[demand].wait_start_seconds
        if demand.key.version == self._head_version:
            if self._has_free_trailing_holder:
                return wait_start_seconds + ACTIVATION_SPREAD_SECONDS
            if other.rank > demand.rank:
                return -math.inf
            if not holder.has_served_head():
                return holder.get_update_start(other.key.version)
            return end_seconds if is_waiting or holder.is_failing or not is_only_holder else None
        if other.rank != demand.rank:
            return -math.inf if other.rank > demand.rank else None
        stopped_count = holder.request_counts.get(other.key.version, 0)
        if is_waiting:
            wait_seconds = max(WAIT_SECONDS_PER_REQUEST * stopped_count, holder.load_seconds)
            return max(end_seconds, wait_start_seconds + min(wait_seconds, MAX_WAIT_SECONDS))
        is_busier = holder.request_counts.get(demand.key.version, 0) > stopped_count
        return end_seconds if is_busier else None

    @cached_property
    def _has_free_trailing_holder(self) -> bool:
        return any(
            holder.head_version < self._head_version
            and holder.report.state.is_admitting
            and (holder.has_capacity() or not holder.is_single_version)
            for holder in self._holders
        )

    def _rank_option(
        self, demand: Demand, holder: Holder, displaced_version: int
    ) -> tuple[object, ...]:
        version, other = demand.key.version, holder.claims.get(displaced_version)
        return (
            self._states[demand].failure_times.get(holder.address, -math.inf),
            holder.is_failing or holder.is_broken,
            not holder.has_capacity(),
            [not item for item in (other.rank if other else TRAINING_RANK)],
            other is not None,
            displaced_version in holder.fixed_versions,
            holder.request_counts.get(displaced_version, 0),
            holder.get_turn_end(displaced_version),
            displaced_version in holder.target.old_versions,  # One that has just become old yields.
            version not in holder.held_versions,
            version not in holder.ready_versions,
            bool(holder.fixed_versions - {version}),
            version not in holder.resident_versions,
            not 0 < holder.report.oldest_history_version <= version,
            sum(holder.token_counts.get(v, 0) for v in holder.held_versions if v != version),
            holder.address,
        )
