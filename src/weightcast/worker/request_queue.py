"""Pinned requests that wait for a worker's capacity. As active ones, they exclude new work."""

import asyncio
from collections.abc import Callable

from weightcast.engines.interface import GenerationRequest
from weightcast.system.runtime import get_boot_seconds
from weightcast.worker.generation import Generation

MAX_QUEUED_COUNT = 4096
# Then a gateway's request returns to it, because another worker may have capacity by now.
QUEUE_TIMEOUT_SECONDS = 1.0


class RequestQueue:
    """The training request that has waited longest, here and on other workers, runs first."""

    def __init__(self, capacity: int, count_active: Callable[[], int]) -> None:
        self._capacity = capacity
        self._count_active = count_active
        self._ranks: dict[Generation, tuple[bool, float]] = {}  # The lowest runs first.

    def can_add(self, request: GenerationRequest, wait_seconds: float) -> bool:
        """A gateway first tries every holder. A direct group's later choices have no other.

        A gateway's evaluation is not queued, because it would exclude new training requests.
        """
        is_due = bool(request.group_id)
        if request.can_hand_off:
            is_due = wait_seconds > 0 and not request.is_evaluation
        return is_due and request.digest is not None and len(self._ranks) < MAX_QUEUED_COUNT

    def add(self, generation: Generation, wait_seconds: float) -> None:
        start_seconds = get_boot_seconds() - wait_seconds
        self._ranks[generation] = generation.request.is_evaluation, start_seconds
        if generation.request.can_hand_off:
            generation.set_queue_timeout(QUEUE_TIMEOUT_SECONDS)

    def handle_end(self, generation: Generation) -> None:
        """Call it for every generation. An engine may be in a step, so the next starts later."""
        if self._ranks.pop(generation, None) is None and self._ranks:
            asyncio.get_running_loop().call_soon(self._start_requests)

    def _start_requests(self) -> None:
        ranks = self._ranks
        while ranks and self._count_active() - len(ranks) < self._capacity:
            generation = min(ranks, key=ranks.__getitem__)
            del ranks[generation]
            generation.leave_queue()
