"""The monitor, with mock clocks and scheduler statistics of one worker that never sleeps."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import pytest

from weightcast.agent import worker_delay
from weightcast.broadcast.pacing import Pacer


async def monitor_transfer(monkeypatch, pacer):
    host = SimpleNamespace(now_seconds=0.0, agent_seconds=0.0)

    async def pass_time(seconds):
        host.now_seconds += seconds
        host.agent_seconds += 0.3 * seconds  # Relaying before the download, and then downloading.
        node.is_downloading = host.now_seconds < 1.5

    def read_thread_times(paths):
        run_seconds = host.now_seconds - host.agent_seconds
        return {Path("thread"): worker_delay._ThreadTimes(run_seconds, host.agent_seconds)}

    clocks = SimpleNamespace(
        monotonic=lambda: host.now_seconds, process_time=lambda: host.agent_seconds
    )
    monkeypatch.setattr(worker_delay, "time", clocks)
    monkeypatch.setattr(worker_delay, "asyncio", SimpleNamespace(sleep=pass_time))
    monkeypatch.setattr(worker_delay, "wait_for_event", lambda _, seconds: pass_time(seconds))
    monkeypatch.setattr(worker_delay, "_read_thread_times", read_thread_times)
    node = SimpleNamespace(pacer=pacer, download_started=asyncio.Event(), is_downloading=False)
    monitor = worker_delay.WorkerDelayMonitor(node, list)
    await monitor._measure_baseline()
    await monitor._measure_transfer()


async def test_wait_that_the_agent_caused_is_not_taken_for_the_usual_wait(monkeypatch):
    pacer = Pacer()
    await monitor_transfer(monkeypatch, pacer)
    assert pacer.is_paused


@pytest.mark.parametrize(("payload_ratio", "expected_weight"), [(0.0, 1.5), (1.0, 2.6)])
async def test_wait_costs_more_when_more_bytes_arrive(monkeypatch, payload_ratio, expected_weight):
    pacer, samples = Pacer(), []
    pacer.payload_ratio = payload_ratio
    monkeypatch.setattr(pacer, "record_sample", lambda *sample: samples.append(sample))
    await monitor_transfer(monkeypatch, pacer)
    elapsed_seconds, loss_seconds = samples[-1]
    assert loss_seconds == pytest.approx(0.3 * elapsed_seconds * expected_weight)
