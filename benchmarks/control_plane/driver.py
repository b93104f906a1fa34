"""A child process of the benchmark. It runs light hosts, light gateways or HTTP clients."""

import asyncio
import gc
import logging
import os
import random
import socket

import msgspec
from aiohttp import web

from benchmarks.control_plane.light_host import HostCounts, LightHost, LightWorker
from benchmarks.control_plane.session_load import (
    GatewayClient,
    LightGateway,
    SessionLoad,
    SessionOutcomes,
)
from weightcast.config import ClusterConfig, load_config
from weightcast.devtools.bench.child_process import serve_calls
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role
from weightcast.transport.websocket import LinkCredentials, accept_link

WORKERS_PER_HOST = 2
NICENESS = 10


class StartHosts(msgspec.Struct, tag=True):
    first_index: int
    count: int


class StartLightGateways(msgspec.Struct, tag=True):
    count: int
    sessions_per_second: float  # Of each.


class StartSessions(msgspec.Struct, tag=True):
    gateway_addresses: list[str]
    sessions_per_second: float


class ReadReport(msgspec.Struct, tag=True):
    takes_outcomes: bool = False


class DriverReport(msgspec.Struct):
    hosts: HostCounts
    sessions: SessionOutcomes


Message = StartHosts | StartLightGateways | StartSessions | ReadReport


class Driver:
    def __init__(self, config: ClusterConfig) -> None:
        self._config = config
        self._counts = HostCounts()
        self._load = SessionLoad()
        self._workers: dict[str, LightWorker] = {}  # By address.
        self._tasks: list[asyncio.Task[None]] = []
        self._credentials = LinkCredentials(config)

    async def handle_message(self, message: Message) -> DriverReport:
        if isinstance(message, StartHosts):
            await self._start_hosts(range(message.first_index, message.first_index + message.count))
        elif isinstance(message, StartLightGateways):
            gateways = [
                LightGateway(OriginConnections(self._config, Role.FLEET), version=1)
                for _ in range(message.count)
            ]
            rate = message.count * message.sessions_per_second
            load = self._load.run(rate, lambda: random.choice(gateways).run_session())
            self._tasks += map(asyncio.create_task, [load, *(item.run() for item in gateways)])
        elif isinstance(message, StartSessions):
            client = GatewayClient(message.gateway_addresses, self._config.api_key)
            load = self._load.run(message.sessions_per_second, client.run_session)
            self._tasks.append(asyncio.create_task(load))
        for task in self._tasks:
            if task.done():
                task.result()
        takes_outcomes = isinstance(message, ReadReport) and message.takes_outcomes
        outcomes = self._load.take_outcomes() if takes_outcomes else SessionOutcomes()
        return DriverReport(self._counts, outcomes)

    async def _start_hosts(self, indexes: range) -> None:
        server, loop = web.Server(self._accept_link), asyncio.get_running_loop()
        for index in indexes:
            ip_address = f"127.201.{index // 250}.{index % 250 + 1}"
            listeners = [socket.create_server((ip_address, 0)) for _ in range(WORKERS_PER_HOST)]
            addresses = [f"{ip_address}:{listener.getsockname()[1]}" for listener in listeners]
            for listener in listeners:
                await loop.create_server(server, sock=listener)
            host = LightHost(self._config, index, addresses, self._counts)
            self._workers |= {worker.address: worker for worker in host.workers}
            self._tasks.append(asyncio.create_task(host.run()))

    async def _accept_link(self, request: web.BaseRequest) -> web.StreamResponse:
        return await accept_link(request, self._credentials, self._workers[request.host].serve_link)


if __name__ == "__main__":
    logging.getLogger("aiohttp").setLevel(logging.CRITICAL)  # A gateway may abandon a dial.
    os.nice(NICENESS)
    gc.set_threshold(200_000, 100, 100)  # A pause would stand for hundreds of hosts at once.
    serve_calls(Message, Driver(load_config()).handle_message)
