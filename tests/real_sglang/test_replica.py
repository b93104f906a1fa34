"""One SGLang server whose ranks are on two hosts, which share no file."""

import os
import shutil

import pytest

from tests.support.cluster import wait_until_async
from tests.support.learner import read_last_count
from tests.support.server_fleet import open_fleet
from tests.support.sglang_fleet import SglangFleet, create_launch_command
from tests.support.vllm_replica import SUPERVISOR, Node, ReplicaFleet

pytestmark = [
    pytest.mark.timeout(900),
    pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("tc"), reason="needs root, iproute2"),
]

SOCKET_PATH = "/dev/shm/node/sglang.sock"  # SGLang requires the same model path on every host.


class SglangReplicaFleet(SglangFleet, ReplicaFleet):
    async def add_node(self, index: int) -> Node:
        options = [f"--partition={index}/2", "--replica=a", "--whole-versions"]
        worker = await self.add_worker(f"--server-url=unix:{SOCKET_PATH}", agent_arguments=options)
        agent, leader_address = self.cluster.agents[-1], self.cluster.workers[0].host.ip_address
        arguments = ("--tp-size=2", f"--dist-init-addr={leader_address}:20000")
        command = create_launch_command(agent.data_directory, SOCKET_PATH, *arguments)
        variables = {"SGLANG_HOST_IP": worker.host.ip_address, "GLOO_SOCKET_IFNAME": "eth0"}
        self.start_server([*SUPERVISOR, *command], **variables)
        return Node(worker.host, agent, worker, self.servers[-1], "")


async def test_replica_is_updated_and_returns_after_a_host_is_killed(learner):
    async with open_fleet(SglangReplicaFleet, link_mbit=10_000) as fleet:
        leader, member = nodes = [await fleet.add_node(index) for index in range(2)]
        for _ in range(3):
            version = await fleet.publish_directory(learner.save_step(0.02))
            await fleet.wait_for_replica(nodes, version)
            logprobs = await learner.check_logprobs(fleet)
        assert read_last_count(leader.worker, "rank_count") == 2
        assert read_last_count(leader.worker, "written_bytes") > 0
        member.host.kill()
        member.restart()
        await wait_until_async(lambda: "server exited" in leader.server.read_log(), 120)
        await fleet.wait_for_replica(nodes, version)
        assert await learner.check_logprobs(fleet) == logprobs
