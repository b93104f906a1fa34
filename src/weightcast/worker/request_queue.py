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
    """The request that has waited longest, here and on other workers, runs first."""

    def __init__(self, capacity: int, count_active: Callable[[], int]) -> None:
        self._capacity = capacity
        self._count_active = count_active
        self._start_times: dict[Generation, float] = {}  # Of each wait.

    def can_add(self, request: GenerationRequest, wait_seconds: float) -> bool:
        """A gateway first tries every holder. A direct group's later choices have no other."""
        is_due = wait_seconds > 0 if request.can_hand_off else bool(request.group_id)
        return is_due and request.digest is not None and len(self._start_times) < MAX_QUEUED_COUNT

    def add(self, generation: Generation, wait_seconds: float) -> None:
        self._start_times[generation] = get_boot_seconds() - wait_seconds
        if generation.request.can_hand_off:
            generation.set_queue_timeout(QUEUE_TIMEOUT_SECONDS)

    def handle_end(self, generation: Generation) -> None:
        """Call it for every generation. An engine may be in a step, so the next starts later."""
        if self._start_times.pop(generation, None) is None and self._start_times:
            asyncio.get_running_loop().call_soon(self._start_requests)

    def _start_requests(self) -> None:
        times = self._start_times
        while times and self._count_active() - len(times) < self._capacity:
            generation = min(times, key=times.__getitem__)
            del times[generation]
            generation.leave_queue()
