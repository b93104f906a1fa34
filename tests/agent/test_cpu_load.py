"""The load that the pacer is told, from mock kernel files and from a real busy process."""

import asyncio
import functools
import itertools
import math
import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from tests.support.cluster import wait_until_async
from weightcast.agent import cpu_load
from weightcast.broadcast.state.pacing import MIN_SPARE_SHARE, compute_spare_rate
from weightcast.system import control_group
from weightcast.system.tasks import cancel_tasks
from weightcast.versions.link import EngineLoad

pytestmark = pytest.mark.usefixtures("batch_states")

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
def batch_states(monkeypatch):
    """The arguments of `set_batch_scheduling`."""
    monkeypatch.setattr(cpu_load, "set_batch_scheduling", (states := []).append)
    return states


@pytest.fixture
def measure_rates(tmp_path, monkeypatch):
    """Return the spare rates, with one affinity mask for each sample."""
    monkeypatch.setattr(cpu_load, "STAT_PATH", tmp_path / "stat")
    monkeypatch.setattr(control_group, "PROCESS_DIRECTORY", tmp_path)
    find_cpu_groups = functools.cache(control_group._find_cpu_groups.__wrapped__)
    monkeypatch.setattr(control_group, "_find_cpu_groups", find_cpu_groups)

    async def measure(
        affinities,
        group="none",
        has_stat_file=True,
        steal_share=0.0,
        engine_loads=(None,),
        has_requests=False,
    ):
        rates, remaining, clock = [], list(affinities), SimpleNamespace()

        async def advance_clock(_):
            if not remaining:
                raise StopAsyncIteration
            affinity, seconds = remaining.pop(0), 1000 - 4 * len(remaining)
            clock.monotonic, clock.process_time = lambda: seconds, lambda: OWN_CORE_COUNT * seconds
            monkeypatch.setattr(os, "sched_getaffinity", lambda process_id: affinity)
            files = GROUP_FILES[group](GROUP_CORE_COUNT * seconds)
            total_count = int((1 - steal_share) * seconds * os.sysconf("SC_CLK_TCK"))
            steal_count = int(steal_share * seconds * os.sysconf("SC_CLK_TCK"))
            idle_counts = [int(share * total_count / 2) for share in IDLE_SHARES]
            rows = [
                f"cpu{index} {total_count - 2 * count} 2 3 {count} {count} 6 7 {steal_count}\n"
                for index, count in enumerate(idle_counts)
            ]
            if has_stat_file:
                files["stat"] = "".join(["cpu  1 2 3 4 5 6 7 8\n", *rows, "ctxt 9\n"])
            for name, content in files.items():
                (tmp_path / name).parent.mkdir(exist_ok=True)
                (tmp_path / name).write_text(content.format(directory=tmp_path))

        monkeypatch.setattr(cpu_load, "time", clock)
        monkeypatch.setattr(cpu_load, "asyncio", SimpleNamespace(sleep=advance_clock))
        await advance_clock(0)
        pacer = SimpleNamespace(set_spare_rate=lambda rate, is_saturated: rates.append(rate))
        with pytest.raises(StopAsyncIteration):
            await cpu_load.monitor_cpu_load(pacer, lambda: engine_loads, lambda: has_requests)
        return rates

    return measure


@pytest.mark.parametrize("affinity", [{1}, {0, 1}, {0, 1, 2, 3}])
@pytest.mark.parametrize("steal_share", [0.0, 0.5])
async def test_load_is_what_other_processes_use_of_its_cores(measure_rates, affinity, steal_share):
    used_core_count = sum(1 - IDLE_SHARES[index] for index in affinity)
    load_share = (used_core_count - OWN_CORE_COUNT / (1 - steal_share)) / len(affinity)
    expected = pytest.approx(compute_spare_rate(len(affinity), load_share))
    assert await measure_rates([affinity] * 3, steal_share=steal_share) == [expected] * 2


@pytest.mark.parametrize("group", ["version 1", "version 2"])
@pytest.mark.parametrize("has_stat_file", [True, False])
async def test_quota_applies_on_a_machine_with_idle_cores(measure_rates, group, has_stat_file):
    assert await measure_rates([{0, 3}] * 2, group, has_stat_file) == [1.5 * MIN_SPARE_SHARE]


async def test_resized_quota_is_read_again(measure_rates, tmp_path):
    await measure_rates([{0}], "version 2")
    (tmp_path / "job/cpu.max").write_text("50000 100000\n")
    assert [core_count for core_count, _ in control_group.read_cpu_quotas()] == [0.5]


@pytest.mark.parametrize("group", ["none", "version 2"])
async def test_own_time_is_not_available_on_a_core_without_idle_time(measure_rates, group):
    assert await measure_rates([{2}] * 2, group) == [MIN_SPARE_SHARE]


@pytest.mark.parametrize(
    ("used_and_own_shares", "expected_rates"),
    [
        ([(1.0, 0.0), (1.0, 0.5), (0.97, 0.9)], [MIN_SPARE_SHARE] * 3),
        ([(1.0, 0.0), (0.03, 0.03), (1.0, 1.0)], [MIN_SPARE_SHARE, 1.0, 1.0]),
    ],
    ids=["displaced load", "ended load"],
)
async def test_saturation_ends_only_with_idle_time(
    monkeypatch, used_and_own_shares, expected_rates
):
    rates, totals = [], SimpleNamespace(used_seconds=0.0, own_seconds=0.0)

    async def advance_clock(_):
        if len(rates) == len(used_and_own_shares):
            raise StopAsyncIteration
        used_share, own_share = used_and_own_shares[len(rates)]
        totals.used_seconds += used_share
        totals.own_seconds += own_share

    seconds = itertools.count()
    clock = SimpleNamespace(monotonic=seconds.__next__, process_time=lambda: totals.own_seconds)
    monkeypatch.setattr(cpu_load, "time", clock)
    monkeypatch.setattr(cpu_load, "asyncio", SimpleNamespace(sleep=advance_clock))
    monkeypatch.setattr(
        cpu_load, "read_cpu_budgets", lambda now: [cpu_load.CpuBudget(1, totals.used_seconds, now)]
    )
    pacer = SimpleNamespace(set_spare_rate=lambda rate, is_saturated: rates.append(rate))
    with pytest.raises(StopAsyncIteration):
        await cpu_load.monitor_cpu_load(pacer, lambda: [None], lambda: True)
    assert rates == pytest.approx(expected_rates)


@pytest.mark.parametrize(
    ("engine_loads", "steal_share", "expected_load_share"),
    [
        ([EngineLoad(0.02, 0.04), EngineLoad(0.03, 0.01)], 0.0, 0.06),
        ([EngineLoad(0.02, 0.04), EngineLoad(0.03, 0.01)], 0.5, 0.1),
        ([EngineLoad(0.05, 0.1)] * 8, 0.0, 0.4),
        ([EngineLoad(0.1, 0.9)], 0.0, 1.0),
        ([EngineLoad(0.5, 0.01)], 0.5, 1.0),
        ([EngineLoad(0.01, 0.01), None], 0.0, 1.0),
    ],
    ids=["paced", "paced with steal time", "many", "displaced", "busy with steal time", "unknown"],
)
async def test_only_the_workers_part_of_a_full_core_counts(
    measure_rates, engine_loads, steal_share, expected_load_share
):
    rates = await measure_rates([{2}] * 3, steal_share=steal_share, engine_loads=engine_loads)
    assert rates == [pytest.approx(compute_spare_rate(1, expected_load_share))] * 2


@pytest.mark.parametrize("affinity", [{1, 2}, {0, 1, 2, 3}])
async def test_all_load_counts_while_one_worker_is_always_runnable(measure_rates, affinity):
    engine_loads = [EngineLoad(0.01, 0.01), EngineLoad(0.6, 0.4)]
    expected = await measure_rates([affinity] * 2)
    assert await measure_rates([affinity] * 2, engine_loads=engine_loads) == expected


async def test_only_the_workers_part_of_a_shared_quota_counts(measure_rates):
    rates = await measure_rates([{0, 3}] * 2, "version 2", engine_loads=[EngineLoad(0.15, 0.05)])
    assert rates == [pytest.approx(compute_spare_rate(1.5, 0.2))]


@pytest.mark.parametrize(
    ("affinity", "engine_loads", "is_batch_expected"),
    [
        ({0, 3}, [None], False),
        ({0, 1, 2, 3}, [EngineLoad(0.02, 0.02)], False),
        ({0, 1, 2, 3}, [EngineLoad(0.9, 0.1)], True),
        ({0, 1, 2, 3}, [None], True),
        ({0}, [EngineLoad(0.01, 0.01)], True),
        ({0, 3}, [], True),
    ],
    ids=["idle host", "idle worker", "busy worker", "unknown", "one core", "no worker"],
)
async def test_priority_is_normal_only_beside_light_inference_on_several_cores(
    measure_rates, batch_states, affinity, engine_loads, is_batch_expected
):
    await measure_rates([affinity] * 2, engine_loads=engine_loads)
    assert batch_states == [True, is_batch_expected]


def test_batch_scheduling_changes_for_running_and_new_threads():
    program = """import os
from concurrent.futures import ThreadPoolExecutor
from weightcast.system.tasks import lower_thread_priority, set_batch_scheduling
def start_pool():
    return ThreadPoolExecutor(1, initializer=lower_thread_priority, initargs=[0])
lower_thread_priority(0)
(pool := start_pool()).submit(int).result()
for is_enabled, expected in [(False, os.SCHED_OTHER), (True, os.SCHED_BATCH)]:
    set_batch_scheduling(is_enabled)
    policies = [item.submit(os.sched_getscheduler, 0).result() for item in (pool, start_pool())]
    assert [os.sched_getscheduler(0), *policies] == [expected] * 3"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=120)


def test_batch_scheduling_uses_no_id_of_a_thread_that_python_did_not_start():
    program = """import _thread, os, queue, threading
from weightcast.system.tasks import set_batch_scheduling
threads, changed_ids = queue.SimpleQueue(), []
_thread.start_new_thread(lambda: threads.put(threading.current_thread()), ())
threads.get()
os.sched_setscheduler = lambda thread_id, *_: changed_ids.append(thread_id)
set_batch_scheduling(False)
assert changed_ids == [threading.get_native_id()], changed_ids"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=120)


async def test_load_is_ignored_on_a_host_without_inference(measure_rates):
    assert await measure_rates([{2}] * 2, engine_loads=()) == [math.inf] * 2


@pytest.mark.parametrize(
    "counters", [{"steal_share": 1.0}, {"has_stat_file": False}], ids=["constant", "hidden"]
)
async def test_without_counters_a_host_is_saturated_while_it_has_requests(measure_rates, counters):
    assert set(await measure_rates([{2}] * 2, **counters)) == {1.0}
    assert set(await measure_rates([{2}] * 2, has_requests=True, **counters)) == {MIN_SPARE_SHARE}


async def test_renumbered_cores_are_all_counted(measure_rates):
    expected = await measure_rates([{0, 1, 2, 3}] * 2)
    assert await measure_rates([{2, 3, 4, 5}] * 2) == expected


async def test_sample_across_a_change_of_the_core_count_is_skipped(measure_rates):
    rates = await measure_rates([{2}, {0, 2}, {0, 2}])
    assert rates == [pytest.approx(compute_spare_rate(2, (1 - OWN_CORE_COUNT) / 2))]


async def test_busy_unrelated_process_leaves_no_idle_time(monkeypatch):
    core, states = {max(os.sched_getaffinity(0))}, []
    command = [sys.executable, "-c", "while True: pass"]
    with subprocess.Popen(command) as process:
        try:
            os.sched_setaffinity(process.pid, core)
            monkeypatch.setattr(os, "sched_getaffinity", lambda process_id: core)
            pacer = SimpleNamespace(
                set_spare_rate=lambda rate, is_saturated: states.append((rate, is_saturated))
            )
            task = asyncio.create_task(
                cpu_load.monitor_cpu_load(pacer, lambda: [None], lambda: False)
            )
            await wait_until_async(lambda: (MIN_SPARE_SHARE, True) in states)
            await cancel_tasks([task])
        finally:
            process.kill()
    assert max(rate for rate, _ in states) <= 1
