"""A local cluster whose workers run vLLM's CPU build, and faults for the ranks of such a server."""

import sys
from unittest import mock

import aiohttp

from tests.support.server_fleet import SERVER_VARIABLES, ServerFleet, open_fleet
from weightcast.devtools.cluster.process import ServerProcess
from weightcast.engines.external.client import UNIX_SOCKET_URL

VLLM_VARIABLES = SERVER_VARIABLES | {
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

    def copy_parameter(self) -> None:
        if self.rank == 1:
            layer = self.get_model().model.norm
            layer.merged_weight = layer.weight.float()

    def skip_next_patch(self) -> None:
        if self.rank == 1:
            name = "weightcast.patcher.patcher.Patcher._write_blocks"
            (patcher := mock.patch(name, lambda *arguments: patcher.stop() or 0)).start()


class VllmFleet(ServerFleet):
    server_type, server_variables = "vllm", VLLM_VARIABLES

    async def add_reloading_worker(self, *vllm_arguments: str, **variables: str) -> ServerProcess:
        socket_path = self.get_socket_path(len(self.servers))
        worker = await self.add_worker(f"--server-url=unix:{socket_path}")
        command = [sys.executable, "-m", "weightcast", "vllm", f"--socket={socket_path}"]
        command += [f"--agent-directory={self.cluster.agents[-1].data_directory}"]
        self.start_server([*command, "--", *VLLM_ARGUMENTS, *vllm_arguments], **variables)
        return worker

    async def read_server_metrics(self) -> str:
        connector = aiohttp.UnixConnector(self.get_socket_path())
        async with aiohttp.request(
            "GET", f"{UNIX_SOCKET_URL}/metrics", connector=connector
        ) as reply:
            text = await reply.text()
        await connector.close()
        return text


def open_vllm_fleet():
    return open_fleet(VllmFleet)
