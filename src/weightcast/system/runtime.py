"""What every long-running process needs: the event loop, signals and the boot clock."""

import asyncio
import contextlib
import functools
import resource
import secrets
import signal
import time
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, TypeVar

import uvloop

from weightcast.system.diagnostics import configure_logging
from weightcast.system.tasks import cancel_tasks
from weightcast.system.threads import ThreadPool

ResultT = TypeVar("ResultT")


def get_boot_seconds() -> float:
    """Return a clock that all processes of a host share, never jumps, and counts suspension."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


@functools.cache
def read_boot_id() -> str:
    """Return an ID that is equal only in processes whose `get_boot_seconds` can be compared."""
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    except OSError:
        return secrets.token_hex(16)


def raise_descriptor_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def get_stop_signals() -> list[signal.Signals]:
    """Return the signals that ask for a clean exit. Under `nohup`, SIGHUP stays ignored."""
    is_hangup_ignored = signal.getsignal(signal.SIGHUP) is signal.SIG_IGN
    return [signal.SIGTERM, signal.SIGINT, *([] if is_hangup_ignored else [signal.SIGHUP])]


def create_event_loop() -> asyncio.AbstractEventLoop:
    """Return a loop on which `asyncio.to_thread` works at the thread limit too."""
    loop = uvloop.new_event_loop()
    loop.set_default_executor(ThreadPool(thread_name_prefix="weightcast-call"))
    return loop


def run_on_loop(
    loop: asyncio.AbstractEventLoop, coroutine: Coroutine[Any, Any, ResultT]
) -> ResultT:
    """Like `asyncio.run`."""
    runner = asyncio.Runner(loop_factory=lambda: loop)
    try:
        return runner.run(coroutine)
    finally:
        with contextlib.suppress(RuntimeError):  # It starts a thread to join the executor.
            runner.close()


def run_service(serve: Callable[[asyncio.Event], Coroutine[Any, Any, ResultT]]) -> ResultT:
    """Run `serve(stop)` on a new event loop. Each of `get_stop_signals` sets `stop`."""
    configure_logging()
    raise_descriptor_limit()

    async def run_with_signals() -> ResultT:
        stop = asyncio.Event()
        for signal_number in get_stop_signals():
            asyncio.get_running_loop().add_signal_handler(signal_number, stop.set)
        return await serve(stop)

    return run_on_loop(create_event_loop(), run_with_signals())


async def run_until_stopped(stop: asyncio.Event, *coroutines: Coroutine[Any, Any, object]) -> None:
    """Run the coroutines until `stop` is set or one raises; cancel the rest, then re-raise."""
    stop_task = asyncio.create_task(stop.wait())
    pending: set[asyncio.Task[object]] = {stop_task, *map(asyncio.create_task, coroutines)}
    try:
        while not stop_task.done():
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                task.result()
    finally:
        await cancel_tasks(pending)


async def wait_for_event(event: asyncio.Event, timeout_seconds: float) -> bool:
    """Return whether `event` was set within `timeout_seconds`."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()
    return event.is_set()
