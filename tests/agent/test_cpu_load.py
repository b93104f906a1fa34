"""The load that the pacer is told, from mock kernel files and from a real busy process."""

import asyncio
import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from tests.support.cluster import wait_until_async
from weightcast.agent import cpu_load
from weightcast.system import control_group
from weightcast.system.tasks import cancel_tasks

IDLE_SHARES = [1.0, 0.5, 0.0, 1.0]  # Of each core. Half of it is I/O wait.
OWN_CORE_COUNT = 0.125
GROUP_CORE_COUNT = 1.25  # In use, of a quota of 1.5.
GROUP_FILES = {
    "none": lambda used_seconds: {},
    "version 2": lambda used_seconds: {
        "cgroup": "0::/job/step\n",
        "mountinfo": "30 1 0:26 / {directory} rw - cgroup2 cgroup2 rw\n",
        "job/cpu.max": "150000 100000\n",
        "job/cpu.stat": f"usage_usec {int(used_seconds * 1e6)}\nnr_periods 7\n",
    },
    "version 1": lambda used_seconds: {
        "cgroup": "2:cpu,cpuacct:/job/step\n",
        "mountinfo": "32 1 0:28 / {directory} rw - cgroup cgroup rw,cpu,cpuacct\n",
        "job/cpu.cfs_quota_us": "150000\n",
        "job/cpu.cfs_period_us": "100000\n",
        "job/cpu.stat": "nr_periods 7\n",
        "job/cpuacct.usage": f"{int(used_seconds * 1e9)}\n",
    },
}


@pytest.fixture
def measure_loads(tmp_path, monkeypatch):
    """Return the arguments of `set_load`, with one affinity mask for each sample."""
    monkeypatch.setattr(cpu_load, "STAT_PATH", tmp_path / "stat")
    monkeypatch.setattr(control_group, "PROCESS_DIRECTORY", tmp_path)
    read_uncached_quotas = control_group._find_cpu_quotas.__wrapped__
    monkeypatch.setattr(control_group, "_find_cpu_quotas", read_uncached_quotas)

    async def measure(affinities, group="none", has_stat_file=True):
        loads, remaining, clock = [], list(affinities), SimpleNamespace()

        async def advance_clock(_):
            if not remaining:
                raise StopAsyncIteration
            affinity, seconds = remaining.pop(0), 1000 - 4 * len(remaining)
            clock.monotonic, clock.process_time = lambda: seconds, lambda: OWN_CORE_COUNT * seconds
            monkeypatch.setattr(os, "sched_getaffinity", lambda process_id: affinity)
            files = GROUP_FILES[group](GROUP_CORE_COUNT * seconds)
            ticks = [int(share * seconds * os.sysconf("SC_CLK_TCK") / 2) for share in IDLE_SHARES]
            rows = [f"cpu{i} 1 2 3 {count} {count} 6 7 8\n" for i, count in enumerate(ticks)]
            if has_stat_file:
                files["stat"] = "".join(["cpu  1 2 3 4 5 6 7 8\n", *rows, "ctxt 9\n"])
            for name, content in files.items():
                (tmp_path / name).parent.mkdir(exist_ok=True)
                (tmp_path / name).write_text(content.format(directory=tmp_path))

        monkeypatch.setattr(cpu_load, "time", clock)
        monkeypatch.setattr(cpu_load, "asyncio", SimpleNamespace(sleep=advance_clock))
        await advance_clock(0)
        pacer = SimpleNamespace(set_load=lambda *load: loads.append(load))
        with pytest.raises(StopAsyncIteration):
            await cpu_load.monitor_cpu_load(pacer)
        return loads

    return measure


@pytest.mark.parametrize("affinity", [{0}, {1, 2}, {0, 1, 2, 3}])
async def test_available_time_is_the_idle_time_of_its_cores_and_its_own(measure_loads, affinity):
    available_core_count = sum(IDLE_SHARES[index] for index in affinity) + OWN_CORE_COUNT
    expected = pytest.approx((len(affinity), available_core_count))
    assert await measure_loads([affinity] * 3) == [expected] * 2


@pytest.mark.parametrize("group", ["version 1", "version 2"])
@pytest.mark.parametrize("has_stat_file", [True, False])
async def test_quota_applies_on_a_machine_with_idle_cores(measure_loads, group, has_stat_file):
    expected = pytest.approx((1.5, 1.5 - GROUP_CORE_COUNT + OWN_CORE_COUNT))
    assert await measure_loads([{0, 3}] * 2, group, has_stat_file) == [expected]


@pytest.mark.parametrize("group", ["none", "version 2"])
async def test_own_time_is_not_available_on_a_core_without_idle_time(measure_loads, group):
    assert await measure_loads([{2}] * 2, group) == [(1, 0.0)]


async def test_sample_across_a_change_of_the_core_count_is_skipped(measure_loads):
    loads = await measure_loads([{2}, {0, 2}, {0, 2}])
    assert loads == [pytest.approx((2, 1 + OWN_CORE_COUNT))]


async def test_load_stays_unset_without_any_statistics(measure_loads):
    assert await measure_loads([{0}] * 3, has_stat_file=False) == []


async def test_busy_unrelated_process_leaves_no_idle_time(monkeypatch):
    core, loads = {max(os.sched_getaffinity(0))}, []
    command = [sys.executable, "-c", "while True: pass"]
    with subprocess.Popen(command) as process:
        try:
            os.sched_setaffinity(process.pid, core)
            monkeypatch.setattr(os, "sched_getaffinity", lambda process_id: core)
            pacer = SimpleNamespace(set_load=lambda *load: loads.append(load))
            task = asyncio.create_task(cpu_load.monitor_cpu_load(pacer))
            await wait_until_async(lambda: any(load[1] < 0.25 for load in loads))
            await cancel_tasks([task])
        finally:
            process.kill()
    assert {load[0] for load in loads} == {1}
