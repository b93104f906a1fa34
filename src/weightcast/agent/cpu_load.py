"""Measures how much CPU time the host's other processes leave, and tells the pacer.

The kernel's totals cover every process: workers, external servers and the network stack.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from weightcast.broadcast.state.pacing import Pacer
from weightcast.system.control_group import read_cpu_quotas

SAMPLE_SECONDS = 0.5
MAX_OWN_RATIO = 8.0  # To the idle time. The pacer's IDLE_SHARE alone leaves a ratio of 4.
STAT_PATH = Path("/proc/stat")


class CpuBudget(NamedTuple):
    """The cores of the affinity mask, or a control group's quota."""

    core_count: float
    unused_seconds: float  # Since an arbitrary start.


def read_cpu_budgets(now_seconds: float) -> Iterator[CpuBudget]:
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    with contextlib.suppress(OSError):  # A sandbox may hide it, or no descriptor is free.
        rows = [
            row for row in map(str.split, STAT_PATH.read_text().splitlines()) if row[0] in names
        ]
        idle_tick_count = sum(int(row[4]) + int(row[5]) for row in rows)  # Idle, and I/O wait.
        if rows:
            yield CpuBudget(len(rows), idle_tick_count / os.sysconf("SC_CLK_TCK"))
    for core_count, used_seconds in read_cpu_quotas():
        yield CpuBudget(core_count, core_count * now_seconds - used_seconds)


async def monitor_cpu_load(pacer: Pacer) -> None:
    previous: list[CpuBudget] = []
    previous_seconds = previous_cpu_seconds = 0.0
    while True:
        now_seconds, cpu_seconds = time.monotonic(), time.process_time()
        budgets = list(read_cpu_budgets(now_seconds))
        if budgets and [item[0] for item in budgets] == [item[0] for item in previous]:
            unused_seconds = min(
                new[1] - old[1] for new, old in zip(budgets, previous, strict=True)
            )
            # Without idle time, this process's own time was taken from the others.
            own_seconds = min(cpu_seconds - previous_cpu_seconds, MAX_OWN_RATIO * unused_seconds)
            available_seconds = unused_seconds + own_seconds
            pacer.set_load(
                min(budget.core_count for budget in budgets),
                available_seconds / (now_seconds - previous_seconds),
            )
        previous, previous_seconds, previous_cpu_seconds = budgets, now_seconds, cpu_seconds
        await asyncio.sleep(SAMPLE_SECONDS)
