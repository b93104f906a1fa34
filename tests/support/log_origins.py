"""Log services on real sockets and disks in the test's event loop, without an archive."""

import asyncio
import contextlib
import shutil
from collections.abc import AsyncIterator
from pathlib import Path

from tests.support.cluster import wait_until_async
from weightcast.config import ClusterConfig
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.log.bootstrap import initialize_cluster
from weightcast.log.client import LogClient
from weightcast.log.driver import run_operation
from weightcast.log.entry import ClusterSettings, LogEntry
from weightcast.log.lease_file import consume_leases
from weightcast.origin.log.service import LogService
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router
from weightcast.transport.server import Server


class LogOrigins:
    def __init__(self, directory: Path, origin_count: int) -> None:
        network = LoopbackNetwork()
        addresses = [network.allocate_address(network.add_host()) for _ in range(origin_count)]
        self.config = ClusterConfig(tuple(addresses), "fleet-token-0123", "publish-token-0123")
        self.directories = [directory / f"origin{index}" for index in range(origin_count)]
        self.services: dict[int, LogService] = {}
        self.indexes_without_content: set[int] = set()
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._connections: list[OriginConnections] = []

    @property
    def running_indexes(self) -> list[int]:
        return list(self._tasks)

    def connect(self, role: Role = Role.PUBLISH, config: ClusterConfig | None = None):
        self._connections.append(OriginConnections(config or self.config, role))
        return self._connections[-1]

    async def start_origin(self, index: int) -> LogService:
        started = asyncio.Event()
        self._tasks[index] = asyncio.create_task(self._serve(index, started))
        await asyncio.wait_for(started.wait(), 30)
        return self.services[index]

    async def stop_origin(self, index: int, erase_data: bool = False) -> None:
        task = self._tasks.pop(index)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        if erase_data:
            shutil.rmtree(self.directories[index])

    async def close(self) -> None:
        for connections in self._connections:
            connections.close()
        for index in list(self._tasks):
            await self.stop_origin(index)

    async def _serve(self, index: int, started: asyncio.Event) -> None:
        address, router = self.config.origins[index], Router()
        self.directories[index].mkdir(exist_ok=True)
        async with OriginConnections(self.config, Role.PUBLISH) as peers:
            service = LogService(
                address,
                self.directories[index],
                router,
                peers,
                lambda _: index not in self.indexes_without_content,
            )
            self.services[index] = service
            with contextlib.closing(service):
                async with Server(self.config, address, router):
                    started.set()
                    await service.run()


@contextlib.asynccontextmanager
async def run_log_origins(
    directory: Path,
    origin_count: int = 3,
    lease_seconds: float = 600.0,
    min_lease_seconds: float = 600.0,
) -> AsyncIterator[LogOrigins]:
    """With the default durations, a test that waits for a lease to expire times out."""
    origins = LogOrigins(directory, origin_count)
    try:
        for index in range(origin_count):
            await origins.start_origin(index)
        settings = ClusterSettings("cluster", lease_seconds, 900.0, origin_count, min_lease_seconds)
        await run_operation(origins.connect(), initialize_cluster(settings), "initialize", 60)
        yield origins
    finally:
        await origins.close()
        for origin_directory in origins.directories:
            consume_leases(origin_directory)  # Removes its marker.


class Appender:
    """A publisher without weights."""

    def __init__(self, origins: LogOrigins) -> None:
        self.client = LogClient(origins.connect())
        self.epoch = 0
        self.head: LogEntry | None = None

    async def take_over(self) -> "Appender":
        self.epoch = await self.client.acquire_epoch()
        self.head = await self.client.read_head()
        return self

    async def append(self, request_id: str, metadata=None, timeout_seconds=60.0) -> LogEntry:
        entry = await self.client.append(
            epoch=self.epoch,
            expected_head=self.head,
            digest=f"digest-{request_id}",
            update_id=request_id,
            request_id=request_id,
            metadata=metadata,
            timeout_seconds=timeout_seconds,
        )
        if self.head is None or entry.version > self.head.version:
            self.head = entry
        return entry

    async def append_until(self, version: int) -> None:
        while (next_version := self.head.version + 1 if self.head else 1) <= version:
            await self.append(f"request{next_version}")


async def start_origins(origins: LogOrigins, *indexes: int) -> None:
    services = [await origins.start_origin(index) for index in indexes]
    await wait_until_async(lambda: all(service.is_active for service in services))


async def stop_origins(origins: LogOrigins, *indexes: int) -> None:
    for index in indexes:
        await origins.stop_origin(index)


async def append_everywhere(origins: LogOrigins, *request_ids: str) -> Appender:
    appender = await Appender(origins).take_over()
    for request_id in request_ids:
        await appender.append(request_id)
    await wait_until_async(lambda: all(s.head == appender.head for s in origins.services.values()))
    return appender
