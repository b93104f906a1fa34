"""Helpers for tests that run real processes. The `start_cluster` fixture is in conftest.py."""

import asyncio
import contextlib
import inspect
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from weightcast.devtools.cluster.local import LocalCluster

StartCluster = Callable[..., LocalCluster]


def wait_until(predicate: Callable[[], Any], timeout_seconds: float = 60.0) -> Any:
    """Poll `predicate` and return its first true result."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"{predicate} stayed false for {timeout_seconds=}"
        time.sleep(0.02)
    return result


async def wait_until_async(predicate: Callable[[], Any], timeout_seconds: float = 60.0) -> Any:
    """Like `wait_until`, without blocking the event loop. `predicate` may be a coroutine."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        result = predicate()
        if result := (await result if inspect.isawaitable(result) else result):
            return result
        assert time.monotonic() < deadline, f"{predicate} stayed false for {timeout_seconds=}"
        await asyncio.sleep(0.01)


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
