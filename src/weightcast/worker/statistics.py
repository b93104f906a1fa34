"""A worker's step history, from which benchmarks compute throughput and activation time."""

import asyncio
import time
from collections import deque
from typing import Any

import msgspec

from weightcast.system.runtime import get_boot_seconds
from weightcast.worker.executor import Executor

SAMPLE_INTERVAL_SECONDS = 0.1
IDLE_SAMPLE_INTERVAL_SECONDS = 0.5
# A sample cannot tell when in the longer interval steps resumed, so a short gap must not start it.
MIN_IDLE_SECONDS = 10.0
MAX_SAMPLE_COUNT = 6000


class WorkerStatistics:
    def __init__(self, executor: Executor) -> None:
        self._executor = executor
        self._step_samples: deque[tuple[float, int]] = deque(maxlen=MAX_SAMPLE_COUNT)

    async def run(self) -> None:
        samples = self._step_samples
        while True:
            step_count = self._executor.step_count
            is_unchanged = len(samples) >= 2 and samples[-1][1] == samples[-2][1] == step_count
            if is_unchanged:
                samples.pop()  # A period without steps keeps only its first and last sample.
            samples.append((get_boot_seconds(), step_count))
            idle_seconds = samples[-1][0] - samples[-2][0] if is_unchanged else 0.0
            is_idle = idle_seconds > MIN_IDLE_SECONDS and self._executor.active_count == 0
            await asyncio.sleep(
                IDLE_SAMPLE_INTERVAL_SECONDS if is_idle else SAMPLE_INTERVAL_SECONDS
            )

    def create_report(self, since_boot_seconds: float) -> dict[str, Any]:
        state = self._executor.get_state()
        if self._executor.versions.is_member:
            state = self._executor.versions.get_member_state(state)
        boot_seconds, unix_seconds = get_boot_seconds(), time.time()
        fields = msgspec.structs.asdict(state) | msgspec.structs.asdict(state.counters)
        del fields["counters"]
        return fields | {
            "loads": [msgspec.structs.asdict(load) for load in state.loads],
            "loading_version": state.loading_version,
            "loaded_version": state.loaded_version,
            "current_version": state.serving_version,
            "is_admitting": self._executor.get_refusal() is None,
            "partition_read_count": self._executor.engine.partition_read_count,
            "partition_read_bytes": self._executor.engine.partition_read_bytes,
            "boot_seconds": boot_seconds,
            "unix_seconds": unix_seconds,
            "versions": [
                {
                    "version": version,
                    "first_step_boot_seconds": step_seconds,
                    "first_step_unix_seconds": step_seconds - boot_seconds + unix_seconds,
                }
                for version, step_seconds in self._executor.first_step_boot_seconds.items()
            ],
            "step_samples": [
                *(sample for sample in self._step_samples if sample[0] >= since_boot_seconds),
                (boot_seconds, state.counters.step_count),
            ],
        }
