"""The process-wide thread pool for copying, hashing and coding, which all release the GIL."""

import contextlib
import os
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor, wait
from functools import cache
from typing import TypeVar

from weightcast.system.control_group import get_core_count
from weightcast.system.interrupts import call_uninterrupted
from weightcast.system.threads import ThreadPool

MAX_THREAD_COUNT = 8
# Hashing and coding release the GIL every few dozen microseconds. With more threads than this,
# handing it over takes longer than the work. See journal/delta-codec.md.
MAX_CODING_THREAD_COUNT = 4

ItemT = TypeVar("ItemT")


def get_thread_count() -> int:
    return min(MAX_THREAD_COUNT, get_core_count())


@cache
def get_thread_pool() -> ThreadPool:
    """Return the pool. A task on it must not wait for another task on it."""
    return ThreadPool(get_thread_count(), thread_name_prefix="weightcast-chunk")


os.register_at_fork(after_in_child=get_thread_pool.cache_clear)


def start_pool_threads() -> None:
    """Start the unused pool's threads now: a thread inherits the niceness of its creator."""
    have_started = threading.Event()
    with contextlib.suppress(RuntimeError):  # No thread is free; the pool tries again on demand.
        for _ in range(get_thread_count()):
            get_thread_pool().submit(have_started.wait)
    have_started.set()


def run_in_parallel(
    function: Callable[[ItemT], object],
    items: Iterable[ItemT],
    max_thread_count: int = MAX_CODING_THREAD_COUNT,
    pool: ThreadPoolExecutor | None = None,
) -> None:
    """Call `function` on each item, starting them in order, on up to `max_thread_count` threads.

    The first exception cancels the remaining items and is re-raised. No call is still running
    when this returns or raises. It may be called from a thread of the default pool.
    """
    pending_items = list(items)
    iterator = iter(pending_items)  # A list iterator hands each item to exactly one thread.
    has_failed = False

    def cancel_items() -> None:
        nonlocal has_failed
        has_failed = True

    def process_items() -> None:
        try:
            for item in iterator:
                if has_failed:
                    return
                function(item)
        except BaseException:
            cancel_items()
            raise

    def process_on_threads() -> None:
        futures = []
        try:
            with contextlib.suppress(RuntimeError):  # At interpreter exit, or without any thread.
                for _ in range(thread_count - 1):
                    futures.append((pool or get_thread_pool()).submit(process_items))
            process_items()
        finally:
            started_futures = [future for future in futures if not future.cancel()]
            wait(started_futures)
        for future in started_futures:
            future.result()

    if pool is None:
        max_thread_count = min(get_thread_count(), max_thread_count)
    if (thread_count := min(max_thread_count, len(pending_items))) > 1:
        call_uninterrupted(process_on_threads, cancel_items)
    else:
        process_items()
