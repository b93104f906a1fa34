"""Measures how much CPU time inference needs, and tells the pacer.

The kernel's totals cover every process: workers, external servers, the network stack and unrelated
programs. They are an upper bound, which the workers' own measurements can lower.
"""

import asyncio
import contextlib
import math
import os
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from weightcast.broadcast.pacer import Pacer
from weightcast.broadcast.state.pacing import MIN_SPARE_SHARE, compute_spare_rate, is_load_light
from weightcast.system.control_group import read_cpu_quotas
from weightcast.system.tasks import set_batch_scheduling
from weightcast.versions.link import EngineLoad

SAMPLE_SECONDS = 0.25
MAX_SATURATED_IDLE_SHARE = 0.05  # Above one tick of /proc/stat in a sample of one core.
STAT_PATH = Path("/proc/stat")


class CpuBudget(NamedTuple):
    """The cores of the affinity mask, or a control group's quota. Times have an arbitrary start."""

    core_count: float
    used_seconds: float
    total_seconds: float  # Used or idle. Steal time is neither.


def read_core_ticks(cores: set[int]) -> list[list[int]]:
    """Return the cores' rows: user, nice, system, idle, I/O wait, IRQ, soft IRQ, steal and more."""
    lines = (line.partition(" ") for line in STAT_PATH.read_text().splitlines())
    rows = {int(name[3:]): row for name, _, row in lines if name[3:].isdecimal()}
    # lxcfs lists only a container's own cores, and numbers them from 0.
    indexes = cores if cores <= rows.keys() else rows.keys()
    return [list(map(int, rows[index].split())) for index in indexes]


def read_cpu_budgets(now_seconds: float) -> Iterator[CpuBudget]:
    with contextlib.suppress(OSError):  # A sandbox may hide it, or no descriptor is free.
        if rows := read_core_ticks(os.sched_getaffinity(0)):
            tick_seconds = 1 / os.sysconf("SC_CLK_TCK")
            total_seconds = tick_seconds * sum(sum(row[:7]) for row in rows)
            idle_seconds = tick_seconds * sum(row[3] + row[4] for row in rows)
            yield CpuBudget(len(rows), total_seconds - idle_seconds, total_seconds)
    for core_count, used_seconds in read_cpu_quotas():
        yield CpuBudget(core_count, used_seconds, core_count * now_seconds)


def _compute_load_share(
    old: CpuBudget, new: CpuBudget, own_cpu_seconds: float, was_saturated: bool
) -> float:
    """A saturated host stays so until it has idle time: `own_cpu_seconds` displaced its load."""
    total_seconds = new.total_seconds - old.total_seconds
    used_share = (new.used_seconds - old.used_seconds) / total_seconds
    if was_saturated and used_share > 1 - MAX_SATURATED_IDLE_SHARE:
        return used_share
    return max(used_share - own_cpu_seconds / total_seconds, 0.0)


def _compute_engine_share(
    engine_loads: Sequence[EngineLoad | None], core_count: float, available_core_count: float
) -> float:
    """Return the most that inference can need of the cores. Steal time is not available.

    A worker that is always runnable counts as the whole host, because it loses steps to any thread
    that it shares a core with. One that mostly sleeps runs soon after it wakes, whatever the load.
    """
    loads = [load for load in engine_loads if load is not None]
    if len(loads) < len(engine_loads):
        return math.inf
    available_share = available_core_count / core_count
    return max(
        sum(load.cpu_share for load in loads) / available_core_count,
        *(load.cpu_share / available_share + load.wait_share for load in loads),
    )


async def monitor_cpu_load(
    pacer: Pacer,
    list_engine_loads: Callable[[], Sequence[EngineLoad | None]],
    has_requests: Callable[[], bool],
) -> None:
    """`list_engine_loads` returns an item for each process that uses a version; None is unknown.

    Without any, the load is a neighbor's, and the kernel's weights apply. If the counters are
    hidden or constant, a host that `has_requests()` counts as saturated.
    """
    previous: list[CpuBudget] = []
    previous_seconds, previous_cpu_seconds, is_saturated = 0.0, 0.0, False
    while True:
        now_seconds, cpu_seconds = time.monotonic(), time.process_time()
        budgets, is_light = list(read_cpu_budgets(now_seconds)), False
        if not (engine_loads := list_engine_loads()):
            is_saturated = False
            pacer.set_spare_rate(math.inf, is_saturated=False)
        elif [item[0] for item in budgets] == [item[0] for item in previous]:
            own_seconds, loads = cpu_seconds - previous_cpu_seconds, []
            for old, new in zip(previous, budgets, strict=True):
                if (total_seconds := new.total_seconds - old.total_seconds) > 0:
                    available_count = total_seconds / (now_seconds - previous_seconds)
                    share = min(
                        _compute_load_share(old, new, own_seconds, is_saturated),
                        _compute_engine_share(engine_loads, new.core_count, available_count),
                    )
                    loads.append((new.core_count, share))
            loads = loads or [(len(os.sched_getaffinity(0)), float(has_requests()))]
            rate, core_count = min(
                (compute_spare_rate(count, share), count) for count, share in loads
            )
            is_saturated = rate <= MIN_SPARE_SHARE * core_count
            pacer.set_spare_rate(rate, is_saturated=is_saturated)
            is_light = is_load_light(core_count, rate)
        pacer.is_inference_light = is_light
        set_batch_scheduling(not is_light)
        previous, previous_seconds, previous_cpu_seconds = budgets, now_seconds, cpu_seconds
        await asyncio.sleep(SAMPLE_SECONDS)
