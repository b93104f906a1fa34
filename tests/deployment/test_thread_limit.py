"""At the thread limit, a process continues on the threads that it has, or names the limit."""

import asyncio
import contextlib
import threading

import numpy
import pytest

from weightcast import Publisher, WeightcastError
from weightcast.system.loop_thread import LoopThread
from weightcast.system.threads import ThreadLimitError, ThreadPool
from weightcast.transport.resolver import resolve_host


def test_pool_runs_tasks_at_the_limit_and_grows_afterward(limit_threads):
    with ThreadPool(3) as pool:
        with limit_threads():
            is_released = threading.Event()
            futures = [pool.submit(is_released.wait, 30) for _ in range(20)]
            is_released.set()
            assert all(future.result(30) for future in futures)
        barrier = threading.Barrier(3, timeout=30)
        futures = [pool.submit(barrier.wait) for _ in range(3)]
        assert {future.result() for future in futures} == {0, 1, 2}


def test_refused_task_never_runs(limit_threads):
    results = []
    with limit_threads():
        pool = ThreadPool(1)
        with pytest.raises(ThreadLimitError, match=r"pids\.max"):
            pool.submit(results.append, "refused")
    with pool:
        pool.submit(results.append, "accepted")
    assert results == ["accepted"]


@pytest.mark.filterwarnings("error::pytest.PytestUnhandledThreadExceptionWarning")
def test_loop_runs_blocking_calls_and_lookups_and_closes_at_the_limit(limit_threads):
    loop = LoopThread()
    with limit_threads(), contextlib.closing(loop):
        assert loop.run(asyncio.to_thread(abs, -1)) == 1
        assert "127.0.0.1" in loop.run(resolve_host("localhost"))


def test_connected_publisher_continues_and_a_new_one_names_the_limit(start_cluster, limit_threads):
    start_cluster(agent_count=0, gateway_count=0)
    generator = numpy.random.default_rng(0)
    with Publisher() as publisher:
        publisher.publish({"weight": generator.random(1 << 21)})
        with limit_threads():
            future = publisher.publish_async({"weight": generator.random(1 << 21)})
            assert future.result().version == 2
            with pytest.raises(WeightcastError, match=r"pids\.max"):
                Publisher()
