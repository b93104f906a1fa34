"""Replicas whose vLLM ranks run on isolated hosts, with the commands of docs/replicas.md."""

import asyncio
import sys
import time
from typing import NamedTuple
from unittest import mock

from tests.support.cluster import wait_until_async
from tests.support.isolated_hosts import IsolatedHost, isolate_new_hosts
from tests.support.server_fleet import START_TIMEOUT_SECONDS, open_fleet
from tests.support.vllm_fleet import VLLM_ARGUMENTS, VllmFleet
from weightcast.devtools.cluster.process import ServerProcess
from weightcast.engines.external.client import UNIX_SOCKET_URL, ServerClient

SUPERVISOR = ("sh", "-c", 'while :; do "$@"; echo "server exited: $?"; sleep 1; done', "-")
DELAY_MESSAGE = "the last rank delays its update"


class DelayExtension:
    """vLLM adds this method to each rank."""

    def delay_next_update(self, seconds: str) -> None:
        """The other ranks have the new version meanwhile, and the last one the old."""
        engine = self.weight_transfer_engine

        def receive_later(update_info) -> None:
            patcher.stop()
            print(DELAY_MESSAGE, flush=True)
            time.sleep(float(seconds))
            engine.receive_weights(update_info)

        if self.rank == self.parallel_config.world_size - 1:
            (patcher := mock.patch.object(engine, "receive_weights", receive_later)).start()


class Node(NamedTuple):
    host: IsolatedHost
    agent: ServerProcess
    worker: ServerProcess
    server: ServerProcess
    socket_name: str

    def restart(self) -> None:
        for process in (self.agent, self.worker, self.server):
            process.restart()


class ReplicaFleet(VllmFleet):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        isolate_new_hosts(self.cluster)

    async def add_replica(self, name, host_count, *vllm_arguments, holds_whole_versions=False):
        options = ["--whole-versions"] * holds_whole_versions
        nodes = []
        for index in range(host_count):
            socket_name = f"{name}{index}/vllm.sock"  # No path is valid on two hosts.
            worker = await self.add_worker(
                f"--server-url=unix:/dev/shm/{socket_name}",
                agent_arguments=[
                    f"--partition={index}/{host_count}",
                    f"--replica={name}",
                    *options,
                ],
            )
            agent, host = self.cluster.agents[-1], worker.host
            leader_host = nodes[0].host if nodes else host
            command = [*SUPERVISOR, sys.executable, "-m", "weightcast", "vllm"]
            command += [f"--agent-directory={agent.data_directory}"]
            command += [f"--socket=/dev/shm/{socket_name}", "--", *VLLM_ARGUMENTS, *vllm_arguments]
            command += [f"--master-addr={leader_host.ip_address}"]
            command += [f"--worker-extension-cls={__name__}.DelayExtension"]
            self.start_server(command, VLLM_HOST_IP=host.ip_address, GLOO_SOCKET_IFNAME="eth0")
            nodes.append(Node(host, agent, worker, self.servers[-1], socket_name))
        return nodes

    async def wait_for_replica(self, nodes, version: int) -> None:
        async def is_served() -> bool:
            await asyncio.sleep(0.2)
            processes = [nodes[0].worker, *self.cluster.gateways]
            replies = [await self.api.complete(p, prompt=[1], max_tokens=1) for p in processes]
            return all(response.get("weight_version") == version for _, response in replies)

        await asyncio.to_thread(self.cluster.wait_until_listening, [nodes[0].worker])
        await wait_until_async(is_served, START_TIMEOUT_SECONDS)

    async def begin_update(self, nodes, directory, delay_seconds: float) -> int:
        """Publish, and return the version once the replica's last rank alone lacks it."""
        socket_path = nodes[0].host.memory_directory / nodes[0].socket_name
        client = ServerClient(UNIX_SOCKET_URL, 60, socket_path=str(socket_path))
        try:
            body = {"method": "delay_next_update", "args": [str(delay_seconds)]}
            await client.run_command("/collective_rpc", body)
        finally:
            await client.close()
        count = nodes[-1].server.read_log().count(DELAY_MESSAGE)
        version = await self.publish_directory(directory)
        await wait_until_async(lambda: nodes[-1].server.read_log().count(DELAY_MESSAGE) > count)
        return version


def open_replica_fleet():
    return open_fleet(ReplicaFleet, link_mbit=10_000)
