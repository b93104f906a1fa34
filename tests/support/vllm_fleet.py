"""A local cluster whose workers run vLLM's CPU build, and faults for the ranks of such a server."""

import asyncio
import contextlib
import os
import sys
import tempfile
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from unittest import mock

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.http_api import HttpApi, open_http_api
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.devtools.cluster.process import ServerProcess
from weightcast.engines.external.client import UNIX_SOCKET_URL, ServerClient

CHECKOUT_DIRECTORY = Path(__file__).parents[2]
START_TIMEOUT_SECONDS = 280
VLLM_VARIABLES = {
    "DO_NOT_TRACK": "1",
    "GLOO_SOCKET_IFNAME": "lo",
    "HF_HUB_OFFLINE": "1",
    "OMP_NUM_THREADS": "1",
    # With `src`, servers run this checkout even if the environment has another one installed.
    "PYTHONPATH": f"{CHECKOUT_DIRECTORY}:{CHECKOUT_DIRECTORY / 'src'}",
    "TORCH_COMPILE_DISABLE": "1",  # Compiling the sampler takes 40 s.
    "VLLM_CPU_OMP_THREADS_BIND": "nobind",
    "VLLM_CPU_KVCACHE_SPACE": "1",
    "VLLM_HOST_IP": "127.0.0.1",
    "VLLM_NO_USAGE_STATS": "1",
}
# The `vllm` command of the CPU build fails, because its distribution has another name.
VLLM_COMMAND = (sys.executable, "-P", "-m", "vllm.entrypoints.launchers.api_server.entry")
VLLM_ARGUMENTS = ("--enforce-eager", "--max-model-len=2048")
FAULT_ARGUMENT = f"--worker-extension-cls={__name__}.FaultExtension"


class FaultExtension:
    """vLLM adds these methods to each rank. They act on rank 1."""

    def flip_bit(self, name: str) -> None:
        import torch

        if self.rank == 1:
            self.get_model().get_parameter(name).data.view(torch.int16).view(-1)[-1] ^= 1

    def skip_next_patch(self) -> None:
        from weightcast.engines.vllm_plugin.patches import RegionUpdate

        def skip_values(*arguments) -> int:
            patcher.stop()
            return 0

        if self.rank == 1:
            (patcher := mock.patch.object(RegionUpdate, "write_values", skip_values)).start()


class VllmFleet:
    def __init__(self, api: HttpApi, publisher: weightcast.Publisher, directory: Path) -> None:
        self.api, self.cluster = api, api.cluster
        self.servers: list[ServerProcess] = []
        self._publisher, self._directory = publisher, directory

    def get_socket_path(self, index: int = 0) -> str:
        return str(self._directory / f"{index}.sock")

    async def add_worker(self, *arguments: str) -> ServerProcess:
        self.cluster.add_agent()
        worker = self.cluster.workers[-1]
        worker.command += ["--engine=external", "--server-type=vllm", *arguments]
        worker.environment |= VLLM_VARIABLES
        worker.restart()
        await asyncio.to_thread(self.cluster.wait_until_listening, [worker])
        return worker

    def start_server(self, command: Sequence[str], **variables: str) -> None:
        worker, name = self.cluster.workers[-1], f"vllm{len(self.servers)}"
        environment, log_path = os.environ | VLLM_VARIABLES | variables, self._directory / name
        server = ServerProcess(
            name, "", worker.host, list(command), environment, log_path, worker.process_group
        )
        server.start()
        self.servers.append(server)

    async def add_reloading_worker(self, *vllm_arguments: str, **variables: str) -> ServerProcess:
        socket_path = self.get_socket_path(len(self.servers))
        worker = await self.add_worker(f"--server-url=unix:{socket_path}")
        command = [sys.executable, "-m", "weightcast", "vllm", f"--socket={socket_path}"]
        command += [f"--agent-directory={self.cluster.agents[-1].data_directory}"]
        self.start_server([*command, "--", *VLLM_ARGUMENTS, *vllm_arguments], **variables)
        return worker

    async def call_server(self, path: str, body: object = None) -> None:
        client = ServerClient(UNIX_SOCKET_URL, 60, socket_path=self.get_socket_path())
        try:
            await client.run_command(path, body)
        finally:
            await client.close()

    async def publish_directory(self, directory: Path) -> int:
        publish = self._publisher.publish
        return (await asyncio.to_thread(publish, directory, allow_schema_change=True)).version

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
async def open_vllm_fleet() -> AsyncIterator[VllmFleet]:
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(ClusterSpec(origin_count=1, agent_count=0)) as cluster,
        mock.patch.dict(os.environ, cluster.variables),
        weightcast.Publisher() as publisher,
    ):
        async with open_http_api(cluster) as api:
            fleet = VllmFleet(api, publisher, Path(directory))
            try:
                yield fleet
            finally:
                for process in (*fleet.servers, *cluster.workers):
                    print(f"--- {process.name}\n{process.read_log(250)}", file=sys.stderr)
                    process.terminate(10)
