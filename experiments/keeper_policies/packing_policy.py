"""The production allocator, with four changes that free workers while the head's are full.

It lost to the production policy on stalls: see journal/allocator.md.
"""

from unittest.mock import patch

from tests.support.throughput_model import DEADLINE_SECONDS, AllocatorPolicy
from weightcast.fleet.claims import ClaimRound
from weightcast.fleet.holders import Holder
from weightcast.fleet.pacing import MAX_MOVING_SHARE, MovePacer
from weightcast.fleet.timing import CUTOFF_SHARE

RESERVE_SHARE = 0.05  # Of all requests. With less capacity for new ones, the head is full.
FAST_HANDOFF_SECONDS = 5.5  # Surplus workers then start at once. 0 disables each change.
OVERCOMMIT_SHARE = 0.3  # Of one worker: this many of a version's requests may then wait.
# Of the previous version's requests, and less of older ones: they may end during the hand-offs.
EARLY_RELEASE_SHARE = 0.0
SMALL_VERSION_SHARE = 0.35  # Of one worker. Such versions always take turns, two on each holder.

_claim_more_holders = ClaimRound.claim_more_holders
_select_moves = MovePacer.select_moves
_can_serve = Holder.can_serve


class PackingPolicy(AllocatorPolicy):
    def update_targets(self, fleet, reporting_workers):
        capacity, free_count = fleet.workers[0].capacity, _count_free_slots(fleet)
        counts = dict.fromkeys((worker.version for worker in fleet.workers), 0)
        for worker in fleet.workers:
            counts[worker.version] += len(worker.requests)
        for version, *_ in fleet.waiting_requests:
            counts[version] = counts.get(version, 0) + 1
        small_versions = {
            version
            for version, count in counts.items()
            if version < fleet.head_version and 0 < count <= SMALL_VERSION_SHARE * capacity
        }
        keepers = [
            worker.address
            for worker in fleet.workers
            if small_versions.intersection(worker.target.old_versions)
            and not worker.target.surplus_versions
        ]
        shared_addresses = keepers[: (len(small_versions) + 1) // 2]

        def can_serve(holder, demand):
            is_shared = len(small_versions) > 2 and demand.key.version in small_versions
            is_excluded = is_shared and holder.address not in shared_addresses
            return not is_excluded and _can_serve(holder, demand)

        def claim_more_holders(claim_round, request_limit):
            waiting_count = OVERCOMMIT_SHARE * capacity * (free_count < 0)
            states = [state for state in claim_round._states.values() if state.request_count]
            request_counts = [state.request_count for state in states]
            for demand, state in claim_round._states.items():
                if state.request_count:
                    age = max(fleet.head_version - demand.key.version, 1)
                    share = 1 - EARLY_RELEASE_SHARE / age * (free_count < 0)
                    state.request_count = max(share * state.request_count - waiting_count, 1)
            _claim_more_holders(claim_round, request_limit)
            for state, request_count in zip(states, request_counts, strict=True):
                state.request_count = request_count

        def select_moves(pacer, surplus, holders, *arguments):
            moves = _select_moves(pacer, surplus, holders, *arguments)
            moving_count = sum(map(Holder.is_moving, holders)) + len(moves)
            has_permit = moving_count < MAX_MOVING_SHARE * len(holders)
            if FAST_HANDOFF_SECONDS and free_count < 0 and surplus and has_permit:
                moves[surplus[0]] = FAST_HANDOFF_SECONDS
            return moves

        with (
            patch.object(Holder, "can_serve", can_serve),
            patch.object(ClaimRound, "claim_more_holders", claim_more_holders),
            patch.object(MovePacer, "select_moves", select_moves),
        ):
            super().update_targets(fleet, reporting_workers)


def _count_free_slots(fleet):
    """Return the capacity for new requests beyond the reserve, with that of moving workers."""
    elapsed_share = (fleet.now_seconds - fleet.publish_seconds) / (CUTOFF_SHARE * DEADLINE_SECONDS)
    count = 0.0
    for worker in fleet.workers:
        count -= RESERVE_SHARE * len(worker.requests)
        if not worker.target.old_versions:
            count += worker.capacity - len(worker.requests) * (worker.version == fleet.head_version)
        elif worker.version == fleet.head_version - 1:
            count += max(1 - elapsed_share, 0.0) * (worker.capacity - len(worker.requests))
    return count
