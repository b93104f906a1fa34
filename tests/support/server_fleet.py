"""A local cluster whose workers run real inference servers."""

import asyncio
import contextlib
import os
import sys
import tempfile
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import ClassVar
from unittest import mock

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.http_api import HttpApi, open_http_api
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.devtools.cluster.process import ServerProcess
from weightcast.engines.external.client import UNIX_SOCKET_URL, ServerClient

CHECKOUT_DIRECTORY = Path(__file__).parents[2]
START_TIMEOUT_SECONDS = 280
SERVER_VARIABLES = {
    "DO_NOT_TRACK": "1",
    "GLOO_SOCKET_IFNAME": "lo",
    "HF_HUB_OFFLINE": "1",
    "OMP_NUM_THREADS": "1",
    # With `src`, servers run this checkout even if the environment has another one installed.
    "PYTHONPATH": f"{CHECKOUT_DIRECTORY}:{CHECKOUT_DIRECTORY / 'src'}",
    "TORCH_COMPILE_DISABLE": "1",  # Compiling the sampler takes 40 s.
}


class ServerFleet:
    server_type: ClassVar[str]
    server_variables: ClassVar[dict[str, str]]

    def __init__(self, api: HttpApi, publisher: weightcast.Publisher, directory: Path) -> None:
        self.api, self.cluster = api, api.cluster
        self.servers: list[ServerProcess] = []
        self.publish_options = {"allow_schema_change": True}
        self.worker_arguments: list[str] = []
        self._publisher, self._directory = publisher, directory

    def get_socket_path(self, index: int = 0) -> str:
        return str(self._directory / f"{index}.sock")

    async def add_worker(
        self, *arguments: str, agent_arguments: Sequence[str] = ()
    ) -> ServerProcess:
        self.cluster.add_agent(*agent_arguments)
        worker = self.cluster.workers[-1]
        worker.command += ["--engine=external", f"--server-type={self.server_type}", *arguments]
        worker.command += self.worker_arguments
        worker.environment |= self.server_variables
        worker.restart()
        await asyncio.to_thread(self.cluster.wait_until_listening, [worker])
        return worker

    def start_server(self, command: Sequence[str], **variables: str) -> None:
        worker, name = self.cluster.workers[-1], f"{self.server_type}{len(self.servers)}"
        environment, log_path = (
            os.environ | self.server_variables | variables,
            self._directory / name,
        )
        server = ServerProcess(
            name, "", worker.host, list(command), environment, log_path, worker.process_group
        )
        server.start()
        self.servers.append(server)

    async def call_server(self, path: str, body: object = None) -> None:
        client = ServerClient(UNIX_SOCKET_URL, 60, socket_path=self.get_socket_path())
        try:
            await client.run_command(path, body)
        finally:
            await client.close()

    async def publish_directory(self, directory: Path) -> int:
        publish = self._publisher.publish
        return (await asyncio.to_thread(publish, directory, **self.publish_options)).version

    async def serve_directory(self, directory: Path) -> None:
        await self.wait_for_version(await self.publish_directory(directory))

    async def wait_for_version(self, version: int) -> None:
        async def is_served() -> bool:
            assert all(server.is_running for server in self.servers), "a server has ended"
            await asyncio.sleep(0.2)
            processes = [*self.cluster.workers, *self.cluster.gateways]
            replies = [await self.api.complete(p, prompt=[1], max_tokens=1) for p in processes]
            return all(response.get("weight_version") == version for _, response in replies)

        await wait_until_async(is_served, START_TIMEOUT_SECONDS)


@contextlib.asynccontextmanager
async def open_fleet(
    fleet_class: type[ServerFleet], link_mbit: float | None = None
) -> AsyncIterator[ServerFleet]:
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(ClusterSpec(origin_count=1, agent_count=0, link_mbit=link_mbit)) as cluster,
        mock.patch.dict(os.environ, cluster.variables),
        weightcast.Publisher() as publisher,
    ):
        async with open_http_api(cluster) as api:
            fleet = fleet_class(api, publisher, Path(directory))
            try:
                yield fleet
            finally:
                for process in (*fleet.servers, *cluster.workers):
                    print(f"--- {process.name}\n{process.read_log(250)}", file=sys.stderr)
                    process.terminate(10)
