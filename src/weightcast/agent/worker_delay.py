"""Measures the inference time that a transfer costs this host's workers, and feeds the pacer.

The agent's own CPU time misses the kernel's network work, so the measure is the time that worker
threads spend waiting for a core, which Linux reports in /proc/PID/task/TID/schedstat.
"""

import asyncio
import contextlib
import os
import statistics
import time
from collections import deque
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from weightcast.broadcast.node import BroadcastNode
from weightcast.broadcast.pacing import BURST_SECONDS
from weightcast.runtime import wait_for_event

TRANSFER_SAMPLE_SECONDS = 0.025
PAUSED_SAMPLE_SECONDS = 0.1
IDLE_SAMPLE_SECONDS = 1.0
BASELINE_SAMPLE_COUNT = 5
# Above this CPU share the agent is relaying or prefaulting, so the workers' wait is not the usual.
MAX_BASELINE_CPU_SHARE = 0.02
# The network stack and tunnels can cost a few times the agent's own CPU time. Any loss beyond that
# has another cause, which pacing would not cure.
MAX_LOSS_PER_CPU_SECOND = 3.0
MAX_THREAD_COUNT = 8  # The busiest threads stand for the rest.
# A thread that mostly sleeps loses only this part of its wait, because several steps become due
# during one wait.
MIN_WAIT_WEIGHT = 0.75
# One that never sleeps loses more than its wait: the transfer evicts its cache lines, and network
# interrupts count as its run time. The weights include a margin; see journal/pacing.md.
BUSY_WAIT_WEIGHT = 1.5
NETWORK_WAIT_WEIGHT = 1.1  # Added in proportion to the payload bytes per content byte.
MIN_SATURATED_SHARE = 0.5
MIN_BUSY_SHARE = 0.03  # Less than this is housekeeping, not inference.


class _ThreadTimes(NamedTuple):
    run_seconds: float
    wait_seconds: float


def _read_thread_times(paths: Iterable[Path]) -> dict[Path, _ThreadTimes]:
    times = {}
    for path in paths:
        with contextlib.suppress(OSError):  # The thread has ended.
            descriptor = os.open(path, os.O_RDONLY)  # A file object costs more than the read.
            try:
                run_nanoseconds, wait_nanoseconds, _ = map(int, os.read(descriptor, 256).split())
            finally:
                os.close(descriptor)
            times[path] = _ThreadTimes(run_nanoseconds / 1e9, wait_nanoseconds / 1e9)
    return times


def _subtract_times(
    current: dict[Path, _ThreadTimes], previous: dict[Path, _ThreadTimes]
) -> dict[Path, _ThreadTimes]:
    return {
        path: _ThreadTimes(run - previous[path].run_seconds, wait - previous[path].wait_seconds)
        for path, (run, wait) in current.items()
        if path in previous
    }


class WorkerDelayMonitor:
    def __init__(self, node: BroadcastNode, get_process_ids: Callable[[], Iterable[int]]) -> None:
        self._node = node
        self._get_process_ids = get_process_ids
        self._busy_paths: list[Path] = []
        self._busy_share = 0.0  # Of the elapsed time: running or waiting for a core.
        # Of the busy time, between transfers.
        self._usual_wait_shares: deque[float] = deque(maxlen=BASELINE_SAMPLE_COUNT)

    async def run(self) -> None:
        while True:
            await self._measure_baseline()
            if self._node.download_started.is_set():
                await self._measure_transfer()

    async def _measure_baseline(self) -> None:
        paths = [
            path
            for process_id in self._get_process_ids()
            for path in Path(f"/proc/{process_id}/task").glob("*/schedstat")
        ]
        start_seconds, start_times = time.monotonic(), _read_thread_times(paths)
        start_cpu_seconds = time.process_time()
        await wait_for_event(self._node.download_started, IDLE_SAMPLE_SECONDS)
        elapsed_seconds = time.monotonic() - start_seconds
        self._node.pacer.record_sample(elapsed_seconds, 0.0)
        if elapsed_seconds < IDLE_SAMPLE_SECONDS / 2:
            return
        times = _subtract_times(_read_thread_times(paths), start_times)
        self._busy_share = 0.0
        busy_paths = [path for path in times if sum(times[path]) > MIN_BUSY_SHARE * elapsed_seconds]
        self._busy_paths = sorted(busy_paths, key=lambda path: -sum(times[path]))[:MAX_THREAD_COUNT]
        if busy_seconds := sum(sum(times[path]) for path in self._busy_paths):
            self._busy_share = min(busy_seconds / elapsed_seconds / len(self._busy_paths), 1.0)
            if time.process_time() - start_cpu_seconds < MAX_BASELINE_CPU_SHARE * elapsed_seconds:
                wait_seconds = sum(times[path].wait_seconds for path in self._busy_paths)
                self._usual_wait_shares.append(min(wait_seconds / busy_seconds, 0.99))

    async def _measure_transfer(self) -> None:
        previous_seconds, previous_times = time.monotonic(), _read_thread_times(self._busy_paths)
        usual_share = statistics.median_low(self._usual_wait_shares or [0.0])
        pacer = self._node.pacer
        is_saturated = self._busy_share >= MIN_SATURATED_SHARE
        if is_saturated:  # Otherwise all hosts would overdraw their buckets in the same moment.
            pacer.record_sample(0.0, BURST_SECONDS)
        while self._node.is_downloading:
            start_cpu_seconds = time.process_time()
            await asyncio.sleep(
                PAUSED_SAMPLE_SECONDS if pacer.is_paused else TRANSFER_SAMPLE_SECONDS
            )
            now_seconds, times = time.monotonic(), _read_thread_times(self._busy_paths)
            changes = _subtract_times(times, previous_times).values()
            added_wait_seconds = sum(wait - usual_share * (run + wait) for run, wait in changes)
            loss_seconds = added_wait_seconds / (1 - usual_share) / max(len(changes), 1)
            max_seconds = MAX_LOSS_PER_CPU_SECOND * (time.process_time() - start_cpu_seconds)
            busy_weight = BUSY_WAIT_WEIGHT + NETWORK_WAIT_WEIGHT * pacer.payload_ratio
            wait_weight = max(self._busy_share * busy_weight, MIN_WAIT_WEIGHT)
            loss_seconds = min(loss_seconds, max_seconds) * wait_weight
            if not is_saturated:
                # P7 bounds the fleet's loss, and complete hosts lose nothing. A saturated host
                # cannot claim their share, because they may be idle while it does all the work.
                loss_seconds *= 1 - pacer.complete_peer_share
            pacer.record_sample(now_seconds - previous_seconds, loss_seconds)
            previous_seconds, previous_times = now_seconds, times
        self._node.download_started.clear()
