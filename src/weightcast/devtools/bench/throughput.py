"""Fleet throughput from the workers' own step counters, mapped onto the driver's clock."""

import asyncio
import math
import time
from collections.abc import Sequence

import aiohttp
import msgspec
import numpy as np
from numpy.typing import NDArray

from weightcast.config import ClusterConfig
from weightcast.devtools.bench.http_client import format_url

SAMPLE_INTERVAL_SECONDS = 0.1  # Workers sample their counter at this interval while it changes.
WINDOW_SECONDS = 1.0
MAX_CONCURRENT_READ_COUNT = 32

Floats = NDArray[np.float64]


class FirstStep(msgspec.Struct, frozen=True):
    version: int
    first_step_boot_seconds: float


class WorkerStatistics(msgspec.Struct, frozen=True):
    """The fields of `GET /v1/statistics` that the benchmark reads."""

    boot_seconds: float
    current_version: int | None = None
    active_count: int = 0
    step_count: int = 0
    handoff_count: int = 0
    versions: list[FirstStep] = []
    step_samples: list[tuple[float, int]] = []


class WorkerHistory:
    """One worker's cumulative step count over time, continued across its restarts."""

    def __init__(self) -> None:
        self.latest: WorkerStatistics | None = None
        self.is_reachable = False
        self.step_count = 0
        self.clock_offset_seconds = 0.0  # The driver's clock minus the worker's.
        self._offset_error_seconds = math.inf
        self._series: list[Floats] = []

    def add_statistics(
        self, statistics: WorkerStatistics, sent_seconds: float, received_seconds: float
    ) -> None:
        offset_seconds = (sent_seconds + received_seconds) / 2 - statistics.boot_seconds
        error_seconds = (received_seconds - sent_seconds) / 2
        change_seconds = abs(offset_seconds - self.clock_offset_seconds)
        # The shortest round trip gives the best estimate, unless a later one contradicts it.
        if not self._offset_error_seconds <= error_seconds or change_seconds > 2 * error_seconds:
            self.clock_offset_seconds, self._offset_error_seconds = offset_seconds, error_seconds
        previous = self.latest or statistics
        self.latest = statistics
        last_seconds, last_count = previous.boot_seconds, previous.step_count
        samples = [sample for sample in statistics.step_samples if sample[0] > last_seconds]
        points = []
        for seconds, count in [*samples, (statistics.boot_seconds, statistics.step_count)]:
            if seconds - last_seconds > 2 * SAMPLE_INTERVAL_SECONDS:  # The counter stood still.
                points.append((seconds - SAMPLE_INTERVAL_SECONDS, self.step_count))
            self.step_count += count - last_count if count >= last_count else count
            points.append((seconds, self.step_count))
            last_seconds, last_count = seconds, count
        self._series.append(np.array(points) + np.array([self.clock_offset_seconds, 0]))

    def interpolate_steps(self, times: Floats) -> Floats:
        if not self._series:
            return np.zeros_like(times)
        seconds, counts = np.concatenate(self._series).T
        return np.asarray(np.interp(times, np.maximum.accumulate(seconds), counts))


class FleetCounters:
    """Workers keep ten minutes of samples, so `collect` must be called at least that often."""

    def __init__(
        self, config: ClusterConfig, session: aiohttp.ClientSession, workers: Sequence[str]
    ) -> None:
        self.histories = {worker: WorkerHistory() for worker in workers}
        self.last_errors: dict[str, str] = {}
        self.collected_seconds = -math.inf
        self._config = config
        self._session = session

    async def collect(self, workers: Sequence[str]) -> None:
        semaphore = asyncio.Semaphore(MAX_CONCURRENT_READ_COUNT)

        async def collect_limited(worker: str) -> None:
            async with semaphore:
                await self._collect_worker(worker)

        self.collected_seconds = time.monotonic()
        await asyncio.gather(*map(collect_limited, workers))

    def compute_rates(
        self, workers: Sequence[str], start_seconds: float, end_seconds: float
    ) -> Floats:
        """Return the workers' steps per second in each successive sample interval."""
        times = np.arange(start_seconds, end_seconds, SAMPLE_INTERVAL_SECONDS)
        steps = np.zeros_like(times)
        for worker in workers:
            steps += self.histories[worker].interpolate_steps(times)
        return np.diff(steps) / SAMPLE_INTERVAL_SECONDS

    async def _collect_worker(self, worker: str) -> None:
        history = self.histories[worker]
        url = format_url(self._config, worker, "/v1/statistics")
        since_seconds = history.latest.boot_seconds if history.latest else 1e18
        sent_seconds = time.monotonic()
        try:
            async with self._session.get(
                url, params={"since_boot_seconds": f"{since_seconds:.6f}"}, raise_for_status=True
            ) as response:
                received_seconds = time.monotonic()
                statistics = msgspec.json.decode(await response.read(), type=WorkerStatistics)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            history.is_reachable = False
            self.last_errors[worker] = str(error) or type(error).__name__
            return
        history.is_reachable = True
        history.add_statistics(statistics, sent_seconds, received_seconds)


def compute_window_means(rates: Floats) -> Floats:
    """Return the mean of `rates` over each `WINDOW_SECONDS`."""
    width = min(len(rates), round(WINDOW_SECONDS / SAMPLE_INTERVAL_SECONDS))
    return np.asarray(np.convolve(rates, np.ones(width) / width, mode="valid"))


def find_worst_window(rates: Floats) -> float:
    return float(compute_window_means(rates).min())
