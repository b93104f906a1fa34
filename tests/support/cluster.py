"""Helpers for tests that run real processes. The `start_cluster` fixture is in conftest.py."""

import asyncio
import contextlib
import inspect
import reprlib
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from types import FrameType
from typing import Any

from weightcast.devtools.cluster.local import LocalCluster

StartCluster = Callable[..., LocalCluster]


def wait_until(predicate: Callable[[], Any], timeout_seconds: float = 60.0) -> Any:
    """Poll `predicate` and return its first true result."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() >= deadline:
            with report_timeout(predicate, timeout_seconds):
                predicate()
        time.sleep(0.02)
    return result


async def wait_until_async(predicate: Callable[[], Any], timeout_seconds: float = 60.0) -> Any:
    """Like `wait_until`, without blocking the event loop. `predicate` may be a coroutine."""

    async def poll() -> Any:
        result = predicate()
        return await result if inspect.isawaitable(result) else result

    deadline = time.monotonic() + timeout_seconds
    while not (result := await poll()):
        if time.monotonic() >= deadline:
            with report_timeout(predicate, timeout_seconds):
                await poll()
        await asyncio.sleep(0.01)
    return result


@contextlib.contextmanager
def report_timeout(predicate: Callable[[], Any], timeout_seconds: float) -> Iterator[None]:
    """Raise AssertionError with the values that `predicate` reads and computes in the block."""
    code, lines = getattr(predicate, "__code__", None), []
    formatter = reprlib.Repr()
    formatter.maxstring = formatter.maxother = 400
    formatter.maxlist = formatter.maxdict = formatter.maxset = formatter.maxtuple = 20

    def record_return(frame: FrameType, event: str, value: Any) -> None:
        if event == "return" and frame.f_code is code:
            lines.extend(f"{key} = {formatter.repr(item)}" for key, item in frame.f_locals.items())
        elif event == "return" and frame.f_back and frame.f_back.f_code is code:
            lines.append(f"{frame.f_code.co_name}() returned {formatter.repr(value)}")

    sys.setprofile(record_return)
    try:
        yield
    finally:
        sys.setprofile(None)
    summary = f"{code or predicate} stayed false for {timeout_seconds=}. One more poll saw:"
    raise AssertionError("\n".join([summary, *lines[-20:]]))


def find_marked_processes(variable: str) -> dict[int, list[str]]:
    """Return the command lines, by PID, of the processes started with `variable` (NAME=VALUE)."""
    processes = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if variable.encode() in (directory / "environ").read_bytes().split(b"\0"):
                processes[int(directory.name)] = (directory / "cmdline").read_text().split("\0")
    return processes


def list_cluster_directories(variable: str) -> set[Path]:
    """Return the parents of the data directories of the servers started with `variable`."""
    return {
        Path(command[command.index("--data-directory") + 1]).parent
        for command in find_marked_processes(variable).values()
        if "--data-directory" in command
    }
