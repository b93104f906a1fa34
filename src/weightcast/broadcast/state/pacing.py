"""Limits the CPU time of a process's transfers and background work, so that inference keeps P7.

The rule: the process may use what leaves IDLE_SHARE of the host idle, and CPU_SHARE in any case.
A token bucket holds CPU seconds, and threads pause while it is empty. See journal/pacing.md.
"""

import threading
import time
from collections.abc import Callable

# It includes the 1-2% that an agent needs between updates. Inference loses over twice as much in a
# dense update, because interrupts and cache misses are not charged to this process.
CPU_SHARE = 0.05
# Inference that waits between its steps leaves some idle time however much this process delays it.
IDLE_SHARE = 0.2
BURST_SECONDS = 0.01  # Per core. With CPU_SHARE, this bounds the loss in a window of 1 s.
# Work that is not paced, such as an urgent update, is repaid by a pause of at most this long.
MAX_DEBT_SECONDS = 0.5


class Pacer:
    """Thread-safe. It limits nothing until the first `set_load`."""

    def __init__(self) -> None:
        self.is_urgent: Callable[[], bool] = lambda: False  # Then activation outranks throughput.
        self.is_saturated = False  # Other processes leave too little idle time to exceed CPU_SHARE.
        self.pause_end_seconds = 0.0  # Of the latest pause.
        self._rate = self._burst_seconds = self._balance_seconds = 0.0
        self._sample_seconds = self._sample_cpu_seconds = 0.0
        self._lock = threading.Lock()

    def set_load(self, core_count: float, available_core_count: float) -> None:
        """`available_core_count` is the recent idle time plus this process's own CPU time."""
        self._rate = max(CPU_SHARE * core_count, available_core_count - IDLE_SHARE * core_count)
        self.is_saturated = self._rate == CPU_SHARE * core_count
        self._burst_seconds = BURST_SECONDS * core_count

    def compute_delay(self, now_seconds: float, cpu_seconds: float) -> float:
        """Charge the process's CPU time since the previous call, and return how long to pause."""
        with self._lock:
            if now_seconds >= self.pause_end_seconds and self._rate:
                balance_seconds = self._balance_seconds + self._sample_cpu_seconds - cpu_seconds
                balance_seconds += self._rate * (now_seconds - self._sample_seconds)
                burst_seconds, max_debt_seconds = self._burst_seconds, MAX_DEBT_SECONDS * self._rate
                self._balance_seconds = min(max(balance_seconds, -max_debt_seconds), burst_seconds)
                self._sample_seconds, self._sample_cpu_seconds = now_seconds, cpu_seconds
                if self._balance_seconds < 0 and not self.is_urgent():
                    # Until the bucket is full: chunks cost less in bursts.
                    refill_seconds = burst_seconds - self._balance_seconds
                    self.pause_end_seconds = now_seconds + refill_seconds / self._rate
            return max(self.pause_end_seconds - now_seconds, 0.0)

    def wait_for_budget(self) -> None:
        """Call it on a thread before each few milliseconds of work."""
        if self._rate and (delay := self.compute_delay(time.monotonic(), time.process_time())):
            time.sleep(delay)
