"""Tasks and blocking calls that must not outlive their owner, and thread priority."""

import asyncio
import contextlib
import logging
import os
import threading
from collections.abc import Callable, Coroutine, Iterable, Iterator
from concurrent.futures import Executor
from typing import Any, TypeVar

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

WRITE_STALL_SECONDS = 30.0

_scheduling_policy = os.SCHED_BATCH


@contextlib.contextmanager
def detect_write_stall(on_stall: Callable[[], object]) -> Iterator[None]:
    """Call `on_stall` if the block lasts too long: a stalled file system raises no error."""
    timer = asyncio.get_running_loop().call_later(WRITE_STALL_SECONDS, on_stall)
    try:
        yield
    finally:
        timer.cancel()


def lower_thread_priority(niceness: int) -> None:
    """Reduce the calling thread's CPU share, and apply the policy of `set_batch_scheduling`."""
    with contextlib.suppress(OSError):  # A sandbox may forbid it.
        os.nice(niceness)  # On Linux, both calls affect this thread only.
        policy = None
        while policy != _scheduling_policy:  # Another thread may change it meanwhile.
            os.sched_setscheduler(0, policy := _scheduling_policy, os.sched_param(0))


def set_batch_scheduling(is_enabled: bool) -> None:
    """Set whether the process's threads, when they wake, wait for others instead of preempting.

    That protects inference, but a thread that is woken for the GIL then delays all the others.
    """
    global _scheduling_policy
    if (policy := os.SCHED_BATCH if is_enabled else os.SCHED_OTHER) != _scheduling_policy:
        _scheduling_policy = policy
        for thread in threading.enumerate():
            if isinstance(thread, threading._DummyThread):  # It stays listed after its ID is freed.
                continue
            with contextlib.suppress(OSError):  # It has ended, or a sandbox forbids it.
                os.sched_setscheduler(thread.native_id or 0, policy, os.sched_param(0))


def create_logged_task(operation: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
    """Create a task that nothing awaits, and log its exception when it is raised.

    asyncio logs it only when the task is collected, so never while an owner holds a reference.
    """
    task = asyncio.create_task(operation, name=getattr(operation, "__qualname__", None))
    task.add_done_callback(_log_failure)
    return task


def _log_failure(task: asyncio.Task[Any]) -> None:
    if not task.cancelled() and (error := task.exception()) is not None:
        logger.error("task failed: task=%s error=%r", task.get_name(), error, exc_info=error)


def start_task(
    tasks: set[asyncio.Task[None]], operation: Coroutine[Any, Any, None]
) -> asyncio.Task[None]:
    """Run `operation` in a logged task that is a member of `tasks` until it ends."""
    task = create_logged_task(operation)
    tasks.add(task)
    task.add_done_callback(tasks.discard)
    return task


def call_on_loop(
    loop: asyncio.AbstractEventLoop, callback: Callable[..., object], *arguments: object
) -> None:
    """Schedule `callback` from any thread, unless the loop is closed: the process is ending."""
    with contextlib.suppress(RuntimeError):
        loop.call_soon_threadsafe(callback, *arguments)


async def cancel_tasks(tasks: Iterable[asyncio.Task[Any]]) -> None:
    """Cancel every task and wait for its end, ignoring its result."""
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def wait_uninterrupted(futures: Iterable[asyncio.Future[Any]]) -> None:
    """Wait for every future, ignoring its result. A cancellation is raised only afterward."""
    cancellation = None
    for future in futures:
        while not future.done():
            try:
                await asyncio.wait([future])
            except asyncio.CancelledError as error:
                cancellation = error
        if not future.cancelled():
            future.exception()  # Marks it as retrieved.
    if cancellation is not None:
        raise cancellation


async def run_in_thread(
    executor: Executor,
    function: Callable[[], ResultT],
    interrupt: Callable[[], object] | None = None,
) -> ResultT:
    """Run `function`. Cancellation calls `interrupt` and waits, so buffers can then be reused."""
    thread_future = executor.submit(function)
    future = asyncio.wrap_future(thread_future)
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        thread_future.cancel()
        if interrupt is not None:
            interrupt()
        await wait_uninterrupted([future])
        raise


async def run_all(coroutines: Iterable[Coroutine[Any, Any, None]]) -> None:
    """Run concurrently. On the first error, cancel the others, wait for them, and re-raise."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        # `gather` would drop a cancellation that arrives together with a task's error.
        for next_result in asyncio.as_completed(tasks):
            await next_result
    finally:
        for task in tasks:
            task.cancel()
        await wait_uninterrupted(tasks)
