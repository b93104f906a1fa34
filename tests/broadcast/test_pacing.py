"""The token bucket, with a simulated clock and a process that always has more work."""

import random
from types import SimpleNamespace

import pytest

from weightcast.broadcast.state import pacing
from weightcast.broadcast.state.pacing import BURST_SECONDS, CPU_SHARE, IDLE_SHARE, Pacer

MAX_LOSS_SHARE = 0.15  # P7.
STEP_SECONDS = 0.001


class Process:
    """Asks the pacer before each piece of work, and records its CPU time in each step."""

    def __init__(self, core_count=1, available_core_count=0.0):
        self.pacer = Pacer()
        self.pacer.set_load(core_count, available_core_count)
        self.cpu_seconds, self.steps = 0.0, []

    def compute_delay(self):
        return self.pacer.compute_delay(1000 + len(self.steps) * STEP_SECONDS, self.cpu_seconds)

    def pass_time(self, seconds, busy_core_count=0):
        steps = [busy_core_count * STEP_SECONDS] * round(seconds / STEP_SECONDS)
        self.steps += steps
        self.cpu_seconds += sum(steps)

    def run_work(self, seconds, get_cost_seconds=lambda: 0.002, thread_count=1):
        """Return the CPU time of each window of 1 s."""
        start = len(self.steps)
        while (len(self.steps) - start) * STEP_SECONDS < seconds:
            self.pass_time(self.compute_delay())
            self.pass_time(get_cost_seconds(), thread_count)
        ends = range(start + 1000, len(self.steps) + 1, 5)
        return [sum(self.steps[end - 1000 : end]) for end in ends]


@pytest.mark.parametrize("core_count", [1, 4])
@pytest.mark.parametrize("max_cost_seconds", [0.001, 0.005, 0.02])
def test_loss_in_any_second_stays_within_the_promise(core_count, max_cost_seconds):
    process, generator = Process(core_count), random.Random(1)
    process.compute_delay()
    process.pass_time(60.0)  # Idle time earns no more than the burst.
    losses = process.run_work(10, lambda: generator.uniform(0.001, max_cost_seconds), core_count)
    assert max(losses) / core_count <= CPU_SHARE + 2 * (BURST_SECONDS + max_cost_seconds)
    assert max(losses) / core_count <= MAX_LOSS_SHARE
    assert process.cpu_seconds / core_count >= 0.9 * CPU_SHARE * 10


def test_pacer_limits_nothing_before_its_first_load():
    pacer = Pacer()
    assert [pacer.compute_delay(index, 8.0 * index) for index in range(10)] == [0.0] * 10


def test_process_on_an_idle_host_never_pauses():
    process = Process(core_count=8, available_core_count=8)
    process.run_work(2, thread_count=int((1 - IDLE_SHARE) * 8))
    assert process.pacer.pause_end_seconds == 0
    assert Process().pacer.is_saturated and not process.pacer.is_saturated


def test_process_takes_the_idle_cores_and_yields_when_inference_returns():
    process = Process(core_count=4, available_core_count=2)
    assert process.run_work(3, thread_count=4)[-1] == pytest.approx(2 - IDLE_SHARE * 4, rel=0.1)
    for _ in range(30):  # No core is idle now, so only the process's own time is available.
        process.pacer.set_load(4, process.run_work(1, thread_count=4)[-1])
    assert process.run_work(2, thread_count=4)[-1] <= 4 * MAX_LOSS_SHARE


@pytest.mark.parametrize("idle_share", [0.02, 0.05, 0.15])
def test_idle_time_that_the_process_cannot_fill_does_not_raise_its_rate(idle_share):
    process, cpu_share = Process(), 0.0
    for _ in range(10):
        process.pacer.set_load(1, idle_share + cpu_share)
        cpu_share = process.run_work(1.1)[-1]
    assert cpu_share == pytest.approx(CPU_SHARE, abs=2 * BURST_SECONDS)


def test_unpaced_work_causes_one_bounded_pause_for_every_thread():
    process = Process()
    process.compute_delay()
    process.pass_time(30.0, busy_core_count=1)
    delay_seconds = process.compute_delay()
    assert 0 < delay_seconds < 1
    process.pass_time(0.01)
    assert process.compute_delay() == pytest.approx(delay_seconds - 0.01)
    process.pass_time(delay_seconds)
    assert process.compute_delay() == 0


def test_urgent_update_is_not_paced_and_leaves_no_debt():
    process = Process()
    process.pacer.is_urgent = lambda: True
    assert min(process.run_work(5)) == pytest.approx(1.0)
    process.pacer.is_urgent = lambda: False
    losses = process.run_work(3)
    assert 0 < min(losses) <= max(losses) <= MAX_LOSS_SHARE


def test_thread_sleeps_for_the_delay(monkeypatch):
    delays, cpu_times = [], iter([0.0, 1.0])
    clock = SimpleNamespace(
        monotonic=lambda: 1000.0, process_time=lambda: next(cpu_times), sleep=delays.append
    )
    monkeypatch.setattr(pacing, "time", clock)
    pacer = Process().pacer
    pacer.wait_for_budget()
    assert delays == []
    pacer.wait_for_budget()
    assert delays == [pytest.approx(pacer.pause_end_seconds - 1000.0)]
