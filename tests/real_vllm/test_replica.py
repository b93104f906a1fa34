"""One vLLM server whose ranks are on two hosts, which share no file."""

import asyncio
import contextlib
import os
import re
import shutil
import signal

import pytest
import torch
import transformers

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.http_api import get_token_ids
from tests.support.learner import PROMPT, SETTINGS, Learner, read_last_count, wait_for_log
from tests.support.vllm_replica import open_replica_fleet
from weightcast.config import GIB
from weightcast.system.tasks import cancel_tasks

pytestmark = [
    pytest.mark.timeout(900),
    pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("tc"), reason="needs root, iproute2"),
]

REFUSAL_CODES = {"not_ready", "version_unavailable", "version_revoked", "worker_lost"}


class History:
    """Publishes steps, and checks every answer against the version that it claims."""

    def __init__(self, fleet, directory) -> None:
        self.fleet = fleet
        self.learner = Learner(directory, transformers.LlamaConfig(**SETTINGS))
        self.expected_logprobs = []  # By version, from 1.
        self.answers = []

    def save_step(self):
        directory = self.learner.save_step(0.02)
        logits = self.learner.model(torch.tensor([PROMPT])).logits[0].float()
        self.expected_logprobs.append(logits.log_softmax(-1)[range(len(PROMPT) - 1), PROMPT[1:]])
        return directory

    async def roll_back(self, version: int) -> int:
        self.expected_logprobs.append(self.expected_logprobs[version - 1])
        await self.run_command("rollback", str(version))
        return len(self.expected_logprobs)

    async def run_command(self, *arguments: str) -> None:
        result = await asyncio.to_thread(self.fleet.cluster.run_command, *arguments)
        assert result.returncode == 0, result.stderr

    async def read_logprobs(self, server=None) -> list[float] | None:
        """Return None after an explicit refusal. A step in one rank alone exceeds the tolerance."""
        body = {"prompt": PROMPT, "max_tokens": 1, "prompt_logprobs": 0}
        status, response = await self.fleet.api.complete(server, **body)
        if status != 200:
            assert response["error"]["code"] in REFUSAL_CODES, response
            return None
        positions = zip(response["choices"][0]["prompt_logprobs"][1:], PROMPT[1:], strict=True)
        logprobs = [position[str(token_id)]["logprob"] for position, token_id in positions]
        expected = self.expected_logprobs[response["weight_version"] - 1]
        assert (torch.tensor(logprobs) - expected).abs().mean() < 0.03
        self.answers.append((response["worker_id"], response["weight_version"]))
        return logprobs

    @contextlib.asynccontextmanager
    async def send_traffic(self):
        async def send_requests() -> None:
            while True:
                await self.read_logprobs()
                await asyncio.sleep(0.1)

        task = asyncio.create_task(send_requests())
        try:
            yield
            assert not task.done(), task.exception()
        finally:
            await cancel_tasks([task])
        for worker_id in {worker_id for worker_id, _ in self.answers}:  # P3.
            versions = [version for other_id, version in self.answers if other_id == worker_id]
            assert versions == sorted(versions)


@pytest.fixture
async def fleet():
    async with open_replica_fleet() as fleet:
        yield fleet


@pytest.fixture
def history(fleet, tmp_path):
    return History(fleet, tmp_path / "model")


async def test_replica_returns_by_itself_after_a_host_is_killed_in_an_update(fleet, history):
    nodes = await fleet.add_replica("a", 2, "--tensor-parallel-size=2", holds_whole_versions=True)
    other_nodes = await fleet.add_replica("b", 1)
    leader, member = nodes
    await fleet.publish_directory(history.save_step())
    for replica in (nodes, other_nodes):
        await fleet.wait_for_replica(replica, 1)
    fresh_logprobs = await history.read_logprobs(leader.worker)
    assert read_last_count(leader.worker, "written_bytes") == 0

    body = {"prompt": [1], "max_tokens": 1500, "ignore_eos": True}
    streams = []
    while not await fleet.api.read_metric("weightcast_worker_active_requests", leader.worker):
        streams.append(await fleet.api.open_stream(**body))
        await streams[-1].read(1)
    member.worker.restart()
    for stream in streams:
        assert len(get_token_ids(await stream.read())) == 1500
        assert {event["weight_version"] for event in stream.events} == {1}
    assert "member lost" in leader.worker.read_log()
    await fleet.wait_for_replica(nodes, 1)

    async with history.send_traffic():
        version = await fleet.begin_update(nodes, history.save_step(), delay_seconds=600)
        member.host.kill()
        await fleet.wait_for_replica(other_nodes, version)
        assert await history.read_logprobs(leader.worker) is None
        member.restart()
        await fleet.wait_for_replica(nodes, version)
    assert await history.read_logprobs(leader.worker) not in (None, fresh_logprobs)
    await fleet.wait_for_replica(nodes, await history.roll_back(1))
    assert await history.read_logprobs(leader.worker) == fresh_logprobs
    assert read_last_count(leader.worker, "rank_count") == 2
    assert read_last_count(leader.worker, "written_bytes") > 0


async def test_faults_in_an_update_need_no_restart_of_the_server(fleet, history):
    nodes = await fleet.add_replica("a", 2, "--tensor-parallel-size=2", holds_whole_versions=True)
    leader, member = nodes
    await fleet.publish_directory(history.save_step())
    await fleet.wait_for_replica(nodes, 1)
    fresh_logprobs = await history.read_logprobs(leader.worker)

    async def wait_for_lost_link(begin_fault, end_fault) -> None:
        count = leader.worker.read_log().count("member lost")
        begin_fault()
        await wait_until_async(lambda: leader.worker.read_log().count("member lost") > count)
        end_fault()

    async def restart_agent(version):
        member.agent.restart(erase_data=False)

    async def restart_leader(version):
        leader.worker.restart()

    async def pause_member(version):
        send_signal = member.host.send_signal
        await wait_for_lost_link(
            lambda: send_signal(signal.SIGSTOP), lambda: send_signal(signal.SIGCONT)
        )

    async def disconnect_member(version):
        set_connected = member.host.set_connected
        await wait_for_lost_link(lambda: set_connected(False), lambda: set_connected(True))

    async def revoke_version(version):
        await history.roll_back(1)
        await history.run_command("revoke", str(version))

    faults = (restart_agent, restart_leader, pause_member, disconnect_member, revoke_version)
    async with history.send_traffic():
        for run_fault in faults:
            await run_fault(await fleet.begin_update(nodes, history.save_step(), delay_seconds=5))
            await fleet.wait_for_replica(nodes, len(history.expected_logprobs))
            assert await history.read_logprobs(leader.worker)
    assert await history.read_logprobs(leader.worker) == fresh_logprobs
    assert not any("server exited" in node.server.read_log() for node in nodes)


async def test_each_pipeline_stage_holds_only_its_partition(fleet, history):
    # With a fixed KV cache size, the CPU build skips the warm-up that allocates a stage's inputs.
    fleet.server_variables = dict(fleet.server_variables)
    del fleet.server_variables["VLLM_CPU_KVCACHE_SPACE"]
    memory_share = 3 * GIB / (os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"))
    arguments = ["--pipeline-parallel-size=2", f"--gpu-memory-utilization={memory_share}"]
    nodes = await fleet.add_replica("a", 2, *arguments)
    leader = nodes[0].worker

    async def publish_stages(first_stage_pattern: str) -> int:
        def get_stage(name: str) -> int:
            return 0 if re.search(first_stage_pattern, name) else 1

        with weightcast.Publisher(partition_of=get_stage) as publisher:
            return (await asyncio.to_thread(publisher.publish, history.save_step())).version

    first_stage_pattern = r"embed_tokens|layers\.0\."
    await fleet.wait_for_replica(nodes, await publish_stages(first_stage_pattern))
    fresh_logprobs = await history.read_logprobs(leader)
    for version in (await publish_stages(first_stage_pattern), None):
        await fleet.wait_for_replica(nodes, version or await history.roll_back(1))
        assert (await history.read_logprobs(leader) == fresh_logprobs) == (version is None)
    await publish_stages(first_stage_pattern + r"|model\.norm")
    await wait_for_log(leader, r"lacks all or part of the server's tensors model\.norm\.weight")
    await fleet.wait_for_replica(nodes, 3)
    assert await history.read_logprobs(leader) == fresh_logprobs
    for node in nodes:  # Each restart ends the link, while the hosts' version cannot load.
        node.worker.restart()
        await fleet.wait_for_replica(nodes, 3)
