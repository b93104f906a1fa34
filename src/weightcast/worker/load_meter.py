"""Measures the CPU time that a worker uses and waits for, which its agent's pacer protects."""

import math
import time
from pathlib import Path
from typing import NamedTuple

from weightcast.versions.link import EngineLoad

MIN_WINDOW_SECONDS = 0.1
SCHEDSTAT_PATH = Path("/proc/thread-self/schedstat")


class _Sample(NamedTuple):
    time_seconds: float
    cpu_seconds: float  # Of the process.
    wait_seconds: float  # Of the calling thread, in a run queue.


def _read_sample() -> _Sample | None:
    try:
        _, wait_nanoseconds, run_count = map(int, SCHEDSTAT_PATH.read_text().split())
    except (OSError, ValueError):  # A sandbox may hide it, or no descriptor is free.
        return None
    if not run_count:  # The kernel keeps no scheduler statistics.
        return None
    return _Sample(time.monotonic(), time.process_time(), wait_nanoseconds / 1e9)


def _round_up_share(share: float) -> float:
    """In whole percent, so that an idle worker's report does not change."""
    return max(math.ceil(100 * share), 1) / 100


class LoadMeter:
    """Call it on the event loop's thread."""

    def __init__(self) -> None:
        self._previous: _Sample | None = None
        self._load: EngineLoad | None = None

    def measure_load(self) -> EngineLoad | None:
        """Return the load of the last complete window, or None if there is none."""
        previous = self._previous
        if previous is None or time.monotonic() - previous.time_seconds >= MIN_WINDOW_SECONDS:
            sample = self._previous = _read_sample()
            self._load = None
            if previous is not None and sample is not None:
                window_seconds = sample.time_seconds - previous.time_seconds
                self._load = EngineLoad(
                    _round_up_share((sample.cpu_seconds - previous.cpu_seconds) / window_seconds),
                    _round_up_share((sample.wait_seconds - previous.wait_seconds) / window_seconds),
                )
        return self._load

    def discard_window(self) -> None:
        """Call it when another thread computes for the engine: its waits are not measured."""
        self._previous = self._load = None
