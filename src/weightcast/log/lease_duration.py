"""Selects how long a host's next lease lasts. No I/O. Every duration is safe for P5.

A long lease outlasts an outage of the origins; a short one lets a publish pass a dead host.
"""

import statistics
from collections import deque
from collections.abc import Callable

from weightcast.config import MAX_VERSION_LAG
from weightcast.log.entry import ClusterSettings

INTERVAL_SAMPLE_COUNT = 7  # Their median ignores 3 pauses, or a burst of 3 short intervals.
# A fleet's leases last 1 s per this many hosts, which bounds an origin's rate of renewals.
HOST_COUNT_PER_LEASE_SECOND = 250
# A lease lasts this many times as long as the last renewal took, so overload slows renewals down.
RENEWAL_LATENCY_FACTOR = 16
# The renewals that follow an activation are spread over this share of the fleet's shortest lease.
RENEWAL_SPREAD_FRACTION = 0.1


def compute_spread_seconds(host_count: int) -> float:
    return host_count // HOST_COUNT_PER_LEASE_SECOND * RENEWAL_SPREAD_FRACTION


class LeaseDurationPolicy:
    def __init__(
        self, settings: ClusterSettings, head_version: int, clock: Callable[[], float]
    ) -> None:
        self._settings = settings
        self._clock = clock
        self._first_version = self._head_version = head_version
        self._head_seconds = clock()
        self._intervals_seconds: deque[float] = deque(maxlen=INTERVAL_SAMPLE_COUNT)
        self.renewal_seconds = 0.0  # How long the last renewal took, granted or not.

    def observe_head(self, version: int) -> None:
        if version <= self._head_version:
            return
        now_seconds = self._clock()
        if self._head_version > self._first_version:  # The time of the first head is unknown.
            elapsed_seconds = now_seconds - self._head_seconds
            self._intervals_seconds.append(elapsed_seconds / (version - self._head_version))
        self._head_version, self._head_seconds = version, now_seconds

    def compute_duration_seconds(self, serving_version: int, host_count: int) -> float:
        """Return about the time before the learner needs a version that the lease forbids."""
        interval_count = max(MAX_VERSION_LAG - max(self._head_version - serving_version, 0), 1)
        duration_seconds = max(
            interval_count * statistics.median_low(self._intervals_seconds or [0.0]),
            self._clock() - self._head_seconds,  # The lease grows while publishing pauses.
            host_count / HOST_COUNT_PER_LEASE_SECOND,
            RENEWAL_LATENCY_FACTOR * self.renewal_seconds,
            self._settings.min_lease_seconds,
        )
        return min(duration_seconds, self._settings.lease_seconds)
