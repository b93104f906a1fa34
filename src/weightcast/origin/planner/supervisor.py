"""Runs an origin's planner on the origin's loop, and in a child process once the fleet is large.

A thread would share the log's GIL. The origin accepts every socket, and passes on those that begin
with PLANNER_MARKER before any other byte is read. The planner's state comes from heartbeats, so a
new planner needs nothing from the last one. See journal/control-plane-scale.md.
"""

import asyncio
import contextlib
import logging
import math
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import asdict

import msgspec

from weightcast.config import ClusterConfig, TlsConfig
from weightcast.origin.planner.messages import PROCESS_TOKEN
from weightcast.origin.planner.server import PlannerServer
from weightcast.system.descriptors import is_descriptor_reserved
from weightcast.system.runtime import run_until_stopped
from weightcast.system.tasks import run_all
from weightcast.transport.tls_copies import copy_tls_files

logger = logging.getLogger(__name__)

# Of hosts and followers. That many cost the log's loop about a tenth of a core.
MAX_SHARED_CONNECTION_COUNT = 200
# Added per index in the origin list, so that a growing fleet always has a settled planner.
CONNECTION_COUNT_STEP = 50
MAX_QUEUED_SOCKET_COUNT = 4096
MAX_QUEUED_RESERVED_COUNT = 8  # A hung planner must leave reserved descriptors for `/health`.
SEND_RETRY_SECONDS = 0.005
PING_INTERVAL_SECONDS = 1.0
MAX_MISSED_PING_COUNT = 20  # Counted, so a pause of the origin does not count against the child.
UNHEALTHY_MISSED_PING_COUNT = 3
MIN_RESTART_INTERVAL_SECONDS = 1.0
EXIT_TIMEOUT_SECONDS = 1.0


class ChildArguments(msgspec.Struct, frozen=True):
    """The child reads the rest of its configuration, secrets included, from the environment."""

    origins: tuple[str, ...]
    address: str
    process_token: str
    channel_descriptor: int
    tls_descriptors: dict[str, int]


class PlannerSupervisor:
    def __init__(self, config: ClusterConfig, address: str) -> None:
        self.error = ""  # From a hang or an exit of the child until the next ping.
        self._config = config
        self._address = address
        self._sockets = asyncio.Queue[tuple[socket.socket, str]](MAX_QUEUED_SOCKET_COUNT)

    def add_socket(self, accepted_socket: socket.socket, peer: str) -> None:
        is_reserved = is_descriptor_reserved(accepted_socket.fileno())
        max_count = MAX_QUEUED_RESERVED_COUNT if is_reserved else MAX_QUEUED_SOCKET_COUNT
        if self._sockets.qsize() < max_count:
            self._sockets.put_nowait((accepted_socket, peer))
        else:
            accepted_socket.close()  # The peer dials again.

    async def run(self) -> None:
        with copy_tls_files(self._config.tls) as tls_descriptors, contextlib.ExitStack() as stack:
            stack.callback(self._close_sockets)
            await self._serve_small_fleet(self._select_max_shared_count(tls_descriptors))
            while True:
                start_seconds = time.monotonic()
                try:
                    await self._run_child(tls_descriptors)
                except OSError as error:
                    self.error = f"the planner process is being replaced: {error}"
                    logger.warning("planner process failed: error=%r", str(error))
                await asyncio.sleep(start_seconds + MIN_RESTART_INTERVAL_SECONDS - time.monotonic())

    def _select_max_shared_count(self, tls_descriptors: dict[str, int]) -> float:
        for name, path in asdict(self._config.tls or TlsConfig()).items():
            if path and name not in tls_descriptors:
                logger.warning(
                    "the planner cannot move to its own process, because a TLS file is not a "
                    "regular file: path=%s",
                    path,
                )
                return math.inf
        origin_index = self._config.origins.index(self._address)
        return MAX_SHARED_CONNECTION_COUNT + CONNECTION_COUNT_STEP * origin_index

    async def _serve_small_fleet(self, max_count: float) -> None:
        server = PlannerServer(self._config, self._address, PROCESS_TOKEN)
        is_large = asyncio.Event()

        async def add_sockets() -> None:
            while server.connection_count < max_count:
                server.add_socket(*await self._sockets.get())
            is_large.set()

        await run_until_stopped(is_large, server.run(), add_sockets())

    async def _run_child(self, tls_descriptors: dict[str, int]) -> None:
        """Raise an OSError once the child has exited or hangs."""
        channel, child_channel = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with channel:
            with child_channel:
                arguments = ChildArguments(
                    self._config.origins,
                    self._address,
                    PROCESS_TOKEN,
                    child_channel.fileno(),
                    tls_descriptors,
                )
                command = [sys.executable, "-P", "-m", "weightcast.origin.planner.child"]
                child = subprocess.Popen(
                    [*command, msgspec.json.encode(arguments).decode()],
                    stdin=subprocess.DEVNULL,
                    pass_fds=(child_channel.fileno(), *tls_descriptors.values()),
                )
            logger.info("planner process started: process_id=%d", child.pid)
            channel.setblocking(False)
            try:
                await run_all([self._send_sockets(channel), self._watch_pings(channel, child.poll)])
            finally:
                child.kill()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    child.wait(EXIT_TIMEOUT_SECONDS)

    async def _send_sockets(self, channel: socket.socket) -> None:
        while True:
            accepted_socket, peer = await self._sockets.get()
            with accepted_socket:
                while not _try_sending_socket(channel, accepted_socket, peer):
                    await asyncio.sleep(SEND_RETRY_SECONDS)

    async def _watch_pings(
        self, channel: socket.socket, get_exit_code: Callable[[], int | None]
    ) -> None:
        missed_count = 0
        while missed_count < MAX_MISSED_PING_COUNT:
            if missed_count >= UNHEALTHY_MISSED_PING_COUNT:
                self.error = f"the planner process has missed {missed_count} pings"
            missed_count += 1
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PING_INTERVAL_SECONDS):
                    if not await asyncio.get_running_loop().sock_recv(channel, 1):
                        raise ChildProcessError(f"it has ended: exit_code={get_exit_code()}")
                missed_count, self.error = 0, ""
        raise ChildProcessError(f"it has missed {MAX_MISSED_PING_COUNT} pings")

    def _close_sockets(self) -> None:
        while not self._sockets.empty():
            self._sockets.get_nowait()[0].close()


def _try_sending_socket(channel: socket.socket, accepted_socket: socket.socket, peer: str) -> bool:
    try:
        socket.send_fds(channel, [peer.encode()], [accepted_socket.fileno()])
    except BlockingIOError:
        return False
    return True
