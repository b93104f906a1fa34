"""Limits a download to the CPU time that the host's workers can spare. No I/O.

A token bucket holds seconds of lost inference. It refills at a constant rate and is charged with
the loss that the owner measures, so a transfer that costs the workers nothing is not limited. An
empty bucket pauses the download, because chunks cost less in bursts. See journal/pacing.md.
"""

import math
import random

from weightcast.format.manifest import MAX_CHUNK_COUNT

LOSS_RATE = 0.1  # The sustained share of throughput that a transfer may take.
BURST_SECONDS = 0.03  # With LOSS_RATE, this bounds the loss in a window of 1 s.
MAX_DEBT_SECONDS = 0.1
# A pause ends at a random balance in this range, so that the hosts' bursts do not coincide.
RESUME_BALANCE_SECONDS = (0.005, 0.025)
COST_MEMORY_SECONDS = 1.0
PROBE_CHUNK_COUNT = 2  # The limit after a pause, while the cost of a chunk is unknown.
# Prompt activation outranks pacing: a host may always catch up within this duration.
MAX_PACED_SECONDS = 22.0


class Pacer:
    def __init__(self) -> None:
        self.is_paused = False
        self.has_paused = False  # During the latest download.
        self.complete_peer_share = 0.0  # Among this host and its relays: a sample of the fleet.
        self.payload_ratio = 1.0  # Payload bytes per content byte, in the latest download.
        self._balance_seconds = BURST_SECONDS
        self._resume_balance_seconds = 0.0
        self._recent_loss_seconds = 0.0
        self._recent_chunk_count = 0.0
        self._outstanding_limit = MAX_CHUNK_COUNT
        self._unsampled_chunk_count = 0

    def start_download(self) -> None:
        """Forget the cost of a chunk, which depends on its size and encoding."""
        self._recent_loss_seconds = self._recent_chunk_count = self.complete_peer_share = 0.0
        self.has_paused = False

    def record_chunk(self) -> None:
        self._unsampled_chunk_count += 1

    def record_sample(self, elapsed_seconds: float, loss_seconds: float) -> None:
        """Charge the inference time that was lost since the previous sample."""
        balance_seconds = self._balance_seconds + LOSS_RATE * elapsed_seconds - loss_seconds
        self._balance_seconds = min(max(balance_seconds, -MAX_DEBT_SECONDS), BURST_SECONDS)
        if self._unsampled_chunk_count:
            decay = 0.5 ** (min(elapsed_seconds, COST_MEMORY_SECONDS) / COST_MEMORY_SECONDS)
            self._recent_loss_seconds = self._recent_loss_seconds * decay + loss_seconds
            self._recent_chunk_count *= decay
            self._recent_chunk_count += self._unsampled_chunk_count
        self._unsampled_chunk_count = 0
        if self.is_paused:
            self.is_paused = self._balance_seconds < self._resume_balance_seconds
        elif self._balance_seconds <= 0:
            self.is_paused = self.has_paused = True
            self._resume_balance_seconds = random.uniform(*RESUME_BALANCE_SECONDS)
        self._outstanding_limit = 0 if self.is_paused else MAX_CHUNK_COUNT
        if self.has_paused and not self._recent_chunk_count:
            self._outstanding_limit = min(self._outstanding_limit, PROBE_CHUNK_COUNT)
        elif self._recent_loss_seconds > 0 and not self.is_paused:
            chunk_cost_seconds = self._recent_loss_seconds / self._recent_chunk_count
            affordable_count = min(self._balance_seconds / chunk_cost_seconds, MAX_CHUNK_COUNT)
            self._outstanding_limit = math.ceil(affordable_count)

    def get_allowance(self) -> int:
        """Return how many chunks a download may have requested or in a decoder now."""
        if self._outstanding_limit == MAX_CHUNK_COUNT:  # No limit. An origin records no samples.
            return MAX_CHUNK_COUNT
        return self._outstanding_limit - self._unsampled_chunk_count
