"""Applies the pacing rule to a process's threads: measures their CPU time, and pauses them."""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterator

from weightcast.broadcast.state.pacing import (
    CostEstimator,
    TokenBucket,
    compute_ramp_share,
    compute_required_rate,
)
from weightcast.config import MIB

MIN_CHARGE_SECONDS = 0.001  # Of CPU time. A pause after less costs too much in proportion.
MAX_CHARGE_SECONDS = 0.1  # More is not one step, but other work of a pool's thread.
# The kernel transmits from a socket's buffer in interrupts, which no thread's CPU time includes.
TRANSMIT_SECONDS_PER_BYTE = 0.0005 / MIB
# Charged in advance, because all streams would otherwise take their first steps at the same time.
ADVANCE_SECONDS_PER_BYTE = 0.0025 / MIB
MIN_PAUSE_SECONDS = 0.0005
# Paused threads compute their delay again once the rate has risen by this factor.
WAKEUP_RATE_MULTIPLE = 1.5

# So many samples after an update's start lower no rate: their load may be that of a learner, an
# origin or other agents on the same cores, which ends with the update.
IGNORED_SAMPLE_COUNT = 2

ProgressReporter = Callable[[float, float], None]  # Takes `done_share` and `deadline_seconds`.


class _ThreadState(threading.local):
    charged_seconds = 0.0  # Its CPU time and advance at its last charge, less transmissions.


class Pacer:
    """Thread-safe. It limits nothing until the first `set_spare_rate`."""

    def __init__(self) -> None:
        self.is_saturated = False  # Inference leaves no more than the minimum spare rate.
        self.is_inference_light = False  # By `is_load_light`.
        self.is_overdue = False  # An update has passed its deadline.
        self.deadline_seconds = math.inf  # Of the update that has last reported, until it ends.
        self.pause_end_seconds = 0.0  # Of `wait_for_budget`; infinite during a pause.
        self._bucket = TokenBucket()
        self._spare_rate = self._lowest_rate = math.inf  # The lowest since the last wake-up.
        self._required_rates: dict[ProgressReporter, float] = {}
        self._ramp_start_seconds = -math.inf
        self._ignorable_count, self._is_sample_ignored = 0, False
        self._foreground_cpu_seconds = 0.0
        self._paused_thread_count = 0
        self._thread_state = _ThreadState()
        self._rate_increased = threading.Condition(threading.Lock())

    @property
    def has_normal_priority(self) -> bool:
        """Whether streams run at niceness 0."""
        return self.is_overdue or self.is_inference_light

    def set_spare_rate(self, rate: float, *, is_saturated: bool) -> None:
        self._is_sample_ignored = self._ignorable_count > 0 and rate < self._spare_rate < math.inf
        self._ignorable_count -= 1
        if not self._is_sample_ignored:
            self._spare_rate, self.is_saturated = rate, is_saturated
        self._update_rate()

    @contextlib.contextmanager
    def track_update(self, size_bytes: int) -> Iterator[ProgressReporter]:
        """Call the result several times a second, on the event loop, to meet its deadline."""
        start_cpu_seconds, estimator = self._foreground_cpu_seconds, CostEstimator(size_bytes)
        if self.is_saturated and not self._required_rates:  # Later load may be the update's own.
            self._ramp_start_seconds = time.monotonic()
        if not self._is_sample_ignored:  # Or frequent updates would hide every sample.
            self._ignorable_count = IGNORED_SAMPLE_COUNT

        def report_progress(done_share: float, deadline_seconds: float) -> None:
            cpu_seconds = self._foreground_cpu_seconds - start_cpu_seconds
            self.deadline_seconds = deadline_seconds
            remaining_seconds = deadline_seconds - time.monotonic()
            self._required_rates[report_progress] = compute_required_rate(
                estimator.estimate_remaining_cost(cpu_seconds, done_share, remaining_seconds),
                remaining_seconds,
            )
            self._update_rate()

        try:
            yield report_progress
        finally:
            self._required_rates.pop(report_progress, None)
            self.deadline_seconds = math.inf
            self._update_rate()

    def wait_for_budget(self, size_bytes: int = 0) -> None:
        """Call it before each few milliseconds of work, with the size that it reads or allocates.

        Each thread waits for the CPU time of its own previous step, so threads resume one by one.
        """
        advance_seconds = size_bytes * ADVANCE_SECONDS_PER_BYTE if self.is_saturated else 0.0
        if not (cpu_seconds := self._measure_step(advance_seconds)):
            return
        with self._rate_increased:
            self._foreground_cpu_seconds += cpu_seconds
            ticket = self._bucket.add_charge(time.monotonic(), cpu_seconds)
            if self._compute_pause(ticket):
                self._paused_thread_count += 1
                self.pause_end_seconds = math.inf
                self._wait_for_ticket(ticket)
                self._paused_thread_count -= 1
                if not self._paused_thread_count:
                    self.pause_end_seconds = time.monotonic()

    def charge_sent_bytes(self, byte_count: int) -> None:
        """Add their transmission to the calling thread's step, unless idle time covers it."""
        if self.is_saturated:
            self._thread_state.charged_seconds -= byte_count * TRANSMIT_SECONDS_PER_BYTE

    def wait_for_unused_budget(self) -> None:
        """Like `wait_for_budget`, for background work: it gets only what no other thread uses."""
        if cpu_seconds := self._measure_step():
            with self._rate_increased:
                self._wait_for_ticket(None)
                self._wait_for_ticket(self._bucket.add_charge(time.monotonic(), cpu_seconds))

    def _measure_step(self, advance_seconds: float = 0.0) -> float:
        """Return the CPU time to charge to the calling thread. Its last advance is deducted."""
        cpu_seconds = time.thread_time() + advance_seconds - self._thread_state.charged_seconds
        if cpu_seconds < MIN_CHARGE_SECONDS:
            return 0.0
        self._thread_state.charged_seconds += cpu_seconds
        return min(cpu_seconds, MAX_CHARGE_SECONDS) if self._spare_rate < math.inf else 0.0

    def _compute_pause(self, ticket: float | None) -> float:
        delay_seconds = self._bucket.compute_delay(time.monotonic(), ticket)
        return delay_seconds if delay_seconds >= MIN_PAUSE_SECONDS else 0.0

    def _wait_for_ticket(self, ticket: float | None) -> None:
        while pause_seconds := self._compute_pause(ticket):
            self._rate_increased.wait(pause_seconds)

    def _update_rate(self) -> None:
        spare_rate, required_rate = self._spare_rate, sum(self._required_rates.values())
        if self.is_saturated:
            spare_rate *= compute_ramp_share(time.monotonic() - self._ramp_start_seconds)
        rate, self.is_overdue = max(spare_rate, required_rate), required_rate == math.inf
        with self._rate_increased:
            self._bucket.set_rate(time.monotonic(), rate)
            self._lowest_rate = min(self._lowest_rate, rate)
            if rate > WAKEUP_RATE_MULTIPLE * self._lowest_rate:
                self._lowest_rate = rate
                self._rate_increased.notify_all()
