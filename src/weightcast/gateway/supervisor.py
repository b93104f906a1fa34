"""Starts a gateway's child processes as its fleet or its load grows, and replaces those that exit.

A child inherits the listening socket, so the port has one owner and one accept queue.
"""

import asyncio
import logging
import math
import os
import subprocess
import sys
from contextlib import suppress
from dataclasses import dataclass

import msgspec

from weightcast.api.server import SHUTDOWN_TIMEOUT_SECONDS
from weightcast.config import KIB, MIB
from weightcast.gateway.dispatcher_pool import DispatcherPool
from weightcast.gateway.limits import MAX_PROCESS_COUNT, RoutingLimits
from weightcast.gateway.shared_metrics import clear_gauges
from weightcast.gateway.shared_state import SharedState
from weightcast.system.available_memory import read_available_memory_bytes
from weightcast.system.control_group import get_core_count

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 1.0
# A process takes seconds to start and to dial, so the fleet's size must predict a burst.
WORKERS_PER_PROCESS = 250
REQUESTS_PER_PROCESS = 2000
_PROCESS_BYTES = 64 * MIB
_WORKER_LINK_BYTES = 32 * KIB


@dataclass(frozen=True)
class ChildArguments:
    """A child reads the rest of its configuration, secrets included, from the environment."""

    origins: tuple[str, ...]
    listen_address: str
    limits: RoutingLimits
    drain_timeout_seconds: float
    max_request_memory_bytes: int
    listener_descriptor: int
    state_descriptor: int
    tls_descriptors: dict[str, int]  # By field of TlsConfig.


def compute_process_count(worker_count: int, request_count: int, child_count: int) -> int:
    """Return how many processes are useful and fit, given `child_count` running children."""
    process_count = math.ceil(
        max(worker_count / WORKERS_PER_PROCESS, request_count / REQUESTS_PER_PROCESS)
    )
    if process_count <= 1 + child_count:
        return 1 + child_count
    child_bytes = _PROCESS_BYTES + worker_count * _WORKER_LINK_BYTES
    try:
        available_bytes = read_available_memory_bytes()
    except OSError:  # At the descriptor limit, no child could start either.
        return 1 + child_count
    # Children leave at least half of the memory to requests.
    max_child_count = (available_bytes // child_bytes + child_count) // 2
    return min(process_count, 1 + max_child_count, get_core_count(), MAX_PROCESS_COUNT)


class Supervisor:
    """With `process_count=None`, the count follows `compute_process_count`."""

    def __init__(
        self, arguments: ChildArguments, state: SharedState, process_count: int | None
    ) -> None:
        self.has_started_child = asyncio.Event()
        self._arguments = arguments
        self._state = state
        self._process_count = process_count
        self._children: dict[int, subprocess.Popen[bytes]] = {}  # By process index.
        self._is_stopping = False

    async def run(self, pool: DispatcherPool) -> None:
        process_count = 1  # It never decreases, so a child that exits is replaced.
        while not self._is_stopping:
            self._remove_exited_children()
            useful_count = self._process_count or compute_process_count(
                pool.worker_count, self._state.request_count, len(self._children)
            )
            process_count = max(process_count, useful_count)
            for process_index in range(1, process_count):
                if process_index not in self._children and 1 + len(self._children) < process_count:
                    self._start_child(process_index)
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    async def drain_children(self) -> None:
        self._is_stopping = True
        for child in self._children.values():
            child.terminate()
        timeout_seconds = self._arguments.drain_timeout_seconds + 2 * SHUTDOWN_TIMEOUT_SECONDS
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while self._children:
                    await asyncio.sleep(0.02)
                    self._remove_exited_children()

    def close(self) -> None:
        for child in self._children.values():
            child.kill()
        for child in self._children.values():
            with suppress(subprocess.TimeoutExpired):
                child.wait(SHUTDOWN_TIMEOUT_SECONDS)

    def _start_child(self, process_index: int) -> None:
        arguments = self._arguments
        command = [sys.executable, "-P", "-m", "weightcast.gateway.child", str(os.getpid())]
        encoded_arguments = msgspec.msgpack.encode(arguments).hex()  # JSON has no infinity.
        try:
            child = self._children[process_index] = subprocess.Popen(
                [*command, str(process_index), encoded_arguments],
                pass_fds=(
                    arguments.listener_descriptor,
                    arguments.state_descriptor,
                    *arguments.tls_descriptors.values(),
                ),
            )
        except OSError as error:
            logger.warning("cannot start a gateway process: error=%r", str(error))
            return
        logger.info("gateway process started: process_id=%d", child.pid)
        self.has_started_child.set()

    def _remove_exited_children(self) -> None:
        for process_index, child in list(self._children.items()):
            if (exit_code := child.poll()) is None:
                continue
            if not self._is_stopping:
                logger.warning(
                    "gateway process exited: process_id=%d exit_code=%d", child.pid, exit_code
                )
            del self._children[process_index]
            self._state.clear_counts(process_index)
            clear_gauges(self._state, process_index)
