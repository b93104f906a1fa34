"""A child process of host_scale.py: light hosts whose agent and worker ports use TLS."""

import asyncio
import gc
import logging
import os
import socket
import time

import msgspec
from aiohttp import web
from msgspec.structs import replace

from benchmarks.control_plane.light_host import HostCounts, LightHost, LightWorker
from weightcast.agent.log_follower import LogDivergedError
from weightcast.config import ClusterConfig, load_config
from weightcast.devtools.bench.child_process import serve_calls
from weightcast.log.entry import LogEntry
from weightcast.timeline.host_recorder import HostRecorder
from weightcast.timeline.messages import ReadTimeline
from weightcast.transport.router import Router
from weightcast.transport.server import Server
from weightcast.transport.websocket import LinkCredentials, accept_link
from weightcast.versions.state import HostState

FIRST_PORT = 1100
NICENESS = 5
START_BATCH_COUNT = 10
START_INTERVAL_SECONDS = 0.002


class StartHosts(msgspec.Struct, tag=True):
    ip_address: str
    count: int
    worker_count: int
    curve: str | None


class SetEngineError(msgspec.Struct, tag=True):
    length: int


class ReadReport(msgspec.Struct, tag=True):
    pass


Message = StartHosts | SetEngineError | ReadReport


class Report(msgspec.Struct):
    counts: HostCounts
    host_count: int
    admitting_count: int
    connection_counts: list[int]  # To each origin's log, then to each planner.
    min_version: int
    max_loop_delay_seconds: float


class RecordingHost(LightHost):
    """It answers `explain`, and its lease names its address, as an agent's does."""

    def __init__(
        self, config: ClusterConfig, index: int, addresses: list[str], counts: HostCounts
    ) -> None:
        address, *worker_addresses = addresses
        super().__init__(config, index, worker_addresses, counts)
        self.engine_error = ""
        self._reporter._address = address
        self._follower._holder_id += address
        self._recorder = recorder = HostRecorder()
        self._server = Server(config, address, router := Router())
        zone = self._reporter._zone
        router.add(ReadTimeline, lambda _, message: recorder.read_timeline(message.version, zone))

    async def run(self) -> None:
        async with self._server:
            await super().run()

    def get_state(self) -> HostState:
        state = super().get_state()
        if not self.engine_error:
            return state
        workers = (replace(worker, engine_error=self.engine_error) for worker in state.workers)
        return replace(state, workers=tuple(workers))

    def list_connection_states(self) -> list[bool]:
        origins = [*self._follower._origins, *self._reporter._planners]
        return [origin.connection is not None for origin in origins]

    def _record_head(self, entry: LogEntry) -> None:
        self._recorder.record_notice(entry)
        super()._record_head(entry)

    def _wake_workers(self) -> None:
        if self.current_version:
            self._recorder.record_activation(self.current_version)
        super()._wake_workers()


class Driver:
    def __init__(self, config: ClusterConfig) -> None:
        self._config = config
        self._counts = HostCounts()
        self._hosts: list[RecordingHost] = []
        self._workers: dict[str, LightWorker] = {}
        self._tasks: list[asyncio.Task[None]] = []
        self._credentials = LinkCredentials(config)
        self._max_delay_seconds = 0.0

    async def handle_message(self, message: Message) -> Report:
        if isinstance(message, StartHosts):
            await self._start_hosts(message)
        elif isinstance(message, SetEngineError):
            for host in self._hosts:
                host.engine_error = "e" * message.length
        for task in self._tasks:
            if task.done() and not isinstance(task.exception(), LogDivergedError):
                task.result()
        states = [host.list_connection_states() for host in self._hosts]
        delay_seconds, self._max_delay_seconds = self._max_delay_seconds, 0.0
        return Report(
            self._counts,
            len(self._hosts),
            sum(host.is_admitting() for host in self._hosts),
            [sum(column) for column in zip(*states, strict=False)],
            min(host.current_version for host in self._hosts),
            delay_seconds,
        )

    async def _measure_loop_delay(self) -> None:
        while True:
            start_seconds = time.monotonic()
            await asyncio.sleep(0.1)
            delay_seconds = time.monotonic() - start_seconds - 0.1
            self._max_delay_seconds = max(self._max_delay_seconds, delay_seconds)

    async def _start_hosts(self, message: StartHosts) -> None:
        server, loop = web.Server(self._accept_link), asyncio.get_running_loop()
        tls_context = self._config.tls.server_context if self._config.tls else None
        if message.curve and self._config.tls:
            self._config.tls.client_context.set_ecdh_curve(message.curve)
        self._tasks.append(asyncio.create_task(self._measure_loop_delay()))
        for index in range(message.count):
            first_port = FIRST_PORT + index * (1 + message.worker_count)
            ports = range(first_port, first_port + 1 + message.worker_count)
            for port in ports[1:]:
                listener = socket.create_server((message.ip_address, port))
                await loop.create_server(server, sock=listener, ssl=tls_context)
            addresses = [f"{message.ip_address}:{port}" for port in ports]
            self._hosts.append(host := RecordingHost(self._config, index, addresses, self._counts))
            self._workers |= {worker.address: worker for worker in host.workers}
            self._tasks.append(asyncio.create_task(host.run()))
            if index % START_BATCH_COUNT == 0:
                await asyncio.sleep(START_INTERVAL_SECONDS)

    async def _accept_link(self, request: web.BaseRequest) -> web.StreamResponse:
        return await accept_link(request, self._credentials, self._workers[request.host].serve_link)


if __name__ == "__main__":
    logging.disable(logging.CRITICAL)
    os.nice(NICENESS)
    gc.set_threshold(200_000, 100, 100)  # A pause would stand for hundreds of hosts at once.
    serve_calls(Message, Driver(load_config()).handle_message)
