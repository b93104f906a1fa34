"""Limits a download to the CPU time that the host's workers can spare. No I/O.

A token bucket holds seconds of lost inference. It refills at a constant rate and is charged with
the loss that the owner measures, so a transfer that costs the workers nothing is not limited.
"""

from weightcast.format.manifest import MAX_CHUNK_COUNT

LOSS_RATE = 0.08  # The sustained share of throughput that a transfer may take.
BURST_SECONDS = 0.04  # With LOSS_RATE, this bounds the loss in a window of 1 s.
MAX_DEBT_SECONDS = 0.1
COST_MEMORY_SECONDS = 1.0
# Prompt activation outranks pacing: a download may always keep up with this duration.
MAX_PACED_SECONDS = 22.0


class Pacer:
    def __init__(self) -> None:
        self._balance_seconds = BURST_SECONDS
        self._recent_loss_seconds = 0.0
        self._recent_chunk_count = 0.0
        self._outstanding_limit = MAX_CHUNK_COUNT
        self._unsampled_chunk_count = 0

    def record_chunk(self) -> None:
        self._unsampled_chunk_count += 1

    def record_sample(self, elapsed_seconds: float, loss_seconds: float) -> None:
        """Charge the inference time that was lost since the previous sample."""
        balance_seconds = self._balance_seconds + LOSS_RATE * elapsed_seconds - loss_seconds
        self._balance_seconds = min(max(balance_seconds, -MAX_DEBT_SECONDS), BURST_SECONDS)
        if self._unsampled_chunk_count:
            decay = 0.5 ** (min(elapsed_seconds, COST_MEMORY_SECONDS) / COST_MEMORY_SECONDS)
            self._recent_loss_seconds *= decay
            self._recent_chunk_count = (
                self._recent_chunk_count * decay + self._unsampled_chunk_count
            )
            self._recent_loss_seconds += loss_seconds
        self._unsampled_chunk_count = 0
        self._outstanding_limit = MAX_CHUNK_COUNT
        if self._recent_loss_seconds > 0:
            chunk_cost_seconds = self._recent_loss_seconds / self._recent_chunk_count
            self._outstanding_limit = int(min(self._balance_seconds / chunk_cost_seconds, 1e9))

    def get_request_allowance(
        self, *, age_seconds: float, chunk_count: int, missing_count: int, outstanding_count: int
    ) -> int:
        """Return how many more chunks a download may request now."""
        affordable_count = self._outstanding_limit - self._unsampled_chunk_count
        due_count = int(chunk_count * age_seconds / MAX_PACED_SECONDS)
        return max(affordable_count, due_count - (chunk_count - missing_count)) - outstanding_count
