"""The pacing rule. No I/O; the caller passes the time. See journal/pacing.md.

An agent's threads use the CPU time that inference can spare, or, if that is too little, the even
rate that completes an update at its deadline. Rates are in cores: CPU seconds per second.
"""

import math
from collections import deque
from collections.abc import Mapping

from weightcast.config import MAX_VERSION_LAG, MIB

# Of a saturated host. Inference loses more: cache misses and the event loop are not charged.
MIN_SPARE_SHARE = 0.03
# Inference keeps this multiple of its recent CPU time. It may need more than it got, and
# inference that waits between its steps leaves idle time however much the agent delays it.
LOAD_MARGIN_MULTIPLE = 1.5
MAX_LIGHT_LOAD_CORE_COUNT = 0.5  # With that margin. No thread of such inference is always runnable.
MAX_UPDATE_SECONDS = 20.0  # From the commit. The rest of P4's 30 s is for the engine's load.
MAX_PACED_LAG = MAX_VERSION_LAG - 0.5  # In publish intervals: 1.5 before a refusal under P5.
DEADLINE_MARGIN_SECONDS = 1.0  # Absorbs an underestimate, which would otherwise end in a burst.
# Progress counts as at least the smaller of these, and as less near the deadline. An extrapolation
# from the first few chunks would triple the rate.
MIN_SAMPLE_SHARE = 0.2
MIN_SAMPLE_BYTES = 64 * MIB
CHECKPOINT_SHARE = 0.01
REPORT_SHARE = 0.25  # Of the time until the deadline: the longest that one rate applies.
MIN_REPORT_SECONDS = 0.02
BURST_SECONDS = 0.1  # Unused budget expires after this time.
# An update's first seconds have costs that no pause prevents: the kernel fills every socket's
# buffer, and a learner on the same machine encodes. So the minimum spare rate rises over this time.
RAMP_SECONDS = 2.0
MIN_RAMP_SHARE = 0.2


def compute_spare_rate(core_count: float, load_share: float) -> float:
    """`load_share` is the part of `core_count` that inference has recently needed."""
    return core_count * max(MIN_SPARE_SHARE, 1 - LOAD_MARGIN_MULTIPLE * load_share)


def is_load_light(core_count: float, spare_rate: float) -> bool:
    """Return whether the agent's threads may run at normal priority.

    At a low one, its streams wait behind its own decoders, and cores stay idle. A single core has
    no such loss, and there every wake-up would preempt inference.
    """
    return core_count >= 2 and core_count - spare_rate <= MAX_LIGHT_LOAD_CORE_COUNT


def compute_ramp_share(update_age_seconds: float) -> float:
    """Return the part of a saturated host's spare rate that an update of this age may use."""
    return min(max(update_age_seconds / RAMP_SECONDS, MIN_RAMP_SHARE), 1.0)


def compute_deadline(
    now_seconds: float, current_version: int, commit_times: Mapping[int, float]
) -> float:
    """Return when the host must activate its next version.

    `commit_times` has, by version, when the host learned of each commit after `current_version`,
    and of that version too if its successor was committed before its activation. So the publish
    interval counts only if the publisher does not wait for this host.
    """
    head_version = max(commit_times, default=current_version)
    remaining_interval_count = current_version + MAX_PACED_LAG - head_version
    if not current_version or remaining_interval_count <= 0:
        return now_seconds
    pending_times = (item for version, item in commit_times.items() if version > current_version)
    deadline_seconds = min(pending_times, default=now_seconds) + MAX_UPDATE_SECONDS
    if len(commit_times) < 2:
        return deadline_seconds
    first_version, head_seconds = min(commit_times), commit_times[head_version]
    interval_seconds = (head_seconds - commit_times[first_version]) / (head_version - first_version)
    return min(deadline_seconds, head_seconds + remaining_interval_count * interval_seconds)


def compute_required_rate(cpu_seconds: float, remaining_seconds: float) -> float:
    """Return the even rate for `cpu_seconds` of work. It declines in the deadline's margin."""
    if remaining_seconds <= 0:
        return math.inf
    margin_seconds = min(remaining_seconds, DEADLINE_MARGIN_SECONDS)
    return cpu_seconds / max(remaining_seconds - margin_seconds, margin_seconds)


def compute_report_delay(remaining_seconds: float, max_seconds: float) -> float:
    """Return when to compute the rate again. The first rate has no cost to extrapolate."""
    if remaining_seconds <= 0:
        return max_seconds
    return min(max(REPORT_SHARE * remaining_seconds, MIN_REPORT_SECONDS), max_seconds)


class CostEstimator:
    """Extrapolates an update's CPU time from the second half of its progress so far.

    The first half also paid for chunks that were allocated, received or relayed, but not verified.
    """

    def __init__(self, size_bytes: int) -> None:
        self._min_sample_share = min(MIN_SAMPLE_SHARE, MIN_SAMPLE_BYTES / max(size_bytes, 1))
        self._checkpoints = deque([(0.0, 0.0)])  # Done share, and CPU time.

    def estimate_remaining_cost(
        self, cpu_seconds: float, done_share: float, remaining_seconds: float
    ) -> float:
        """Return the CPU time for the rest of an update whose `done_share` cost `cpu_seconds`."""
        checkpoints = self._checkpoints
        if done_share >= checkpoints[-1][0] + CHECKPOINT_SHARE:
            checkpoints.append((done_share, cpu_seconds))
        while len(checkpoints) > 1 and checkpoints[1][0] <= done_share / 2:
            checkpoints.popleft()
        start_share, start_cpu_seconds = checkpoints[0]
        min_share = self._min_sample_share * min(remaining_seconds / MAX_UPDATE_SECONDS, 1.0)
        if (sample_share := max(done_share - start_share, min_share)) <= 0:
            return math.inf
        return (cpu_seconds - start_cpu_seconds) * (1 - done_share) / sample_share


class TokenBucket:
    """Grants CPU time at `rate`, in the order of the charges."""

    def __init__(self) -> None:
        self.rate = math.inf
        self._charged_seconds = self._granted_seconds = 0.0  # Both are cumulative.
        self._update_seconds = 0.0

    def set_rate(self, now_seconds: float, rate: float) -> None:
        self._refill_tokens(now_seconds)
        self.rate = rate

    def add_charge(self, now_seconds: float, cpu_seconds: float) -> float:
        """Return a ticket for `compute_delay`."""
        self._refill_tokens(now_seconds)
        self._charged_seconds += cpu_seconds
        return self._charged_seconds

    def compute_delay(self, now_seconds: float, ticket: float | None) -> float:
        """Return the time until `ticket` is granted, or without one, until the bucket is full."""
        if self.rate == math.inf:
            return 0.0
        self._refill_tokens(now_seconds)
        target_seconds = self._max_granted_seconds if ticket is None else ticket
        return max(target_seconds - self._granted_seconds, 0.0) / self.rate

    @property
    def _max_granted_seconds(self) -> float:
        return self._charged_seconds + self.rate * BURST_SECONDS

    def _refill_tokens(self, now_seconds: float) -> None:
        if self.rate == math.inf:
            self._granted_seconds = self._charged_seconds
        else:
            self._granted_seconds += self.rate * (now_seconds - self._update_seconds)
            self._granted_seconds = min(self._granted_seconds, self._max_granted_seconds)
        self._update_seconds = now_seconds
