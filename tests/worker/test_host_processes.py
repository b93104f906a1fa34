"""One host's agent and workers as real processes, restarted and paused in every order."""

import asyncio

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.http_api import (
    compute_tokens,
    create_weights,
    get_token_ids,
    open_http_api,
    publish_version,
)

ENDLESS_TOKEN_COUNT = 1_000_000


def start_host(start_cluster, slot_count: int):
    return start_cluster(
        origin_count=1,
        agent_count=1,
        workers_per_agent=2,
        gateway_count=0,
        agent_arguments=["--max-resident-versions", str(slot_count)],
        worker_arguments=["--step-interval-seconds", "0.01"],
    )


async def wait_for_output(api, worker, version: int) -> None:
    """The worker may refuse at first, but its first output must be from `version`."""

    async def try_completion():
        status, body = await api.complete(worker, prompt="a", max_tokens=2)
        assert status == 200 or body["error"]["code"] == "not_ready"
        return status == 200 and body

    body = await wait_until_async(try_completion)
    assert body["weight_version"] == version
    assert get_token_ids([body]) == compute_tokens(version, "a", 2)


async def test_agent_and_worker_restart_in_either_order(start_cluster):
    cluster = start_host(start_cluster, slot_count=4)
    agent, (steady_worker, worker) = cluster.agents[0], cluster.workers
    async with open_http_api(cluster) as api:
        await api.publish(1)
        stream = await api.open_stream(steady_worker, prompt="s", max_tokens=ENDLESS_TOKEN_COUNT)
        for version, start_order in ((2, (agent, worker)), (3, (worker, agent))):
            agent.kill()
            worker.kill()
            await asyncio.to_thread(publish_version, version)
            for process in start_order:
                process.start()
                await asyncio.to_thread(cluster.wait_until_listening, [process])
            await wait_for_output(api, worker, version)
        step_count = await api.read_metric("weightcast_worker_steps_total", steady_worker)
        token_ids = get_token_ids(await stream.read(step_count + 20))
        assert {event.get("weight_version") for event in stream.events} == {1}
        assert token_ids == compute_tokens(1, "s", len(token_ids))


async def test_paused_worker_neither_blocks_its_host_nor_mixes_versions(start_cluster):
    cluster = start_host(start_cluster, slot_count=2)
    directory = cluster.memory_directory / "agent0"
    healthy_worker, paused_worker = cluster.workers
    async with open_http_api(cluster) as api:
        await api.publish(1)
        stream = await api.open_stream(paused_worker, prompt="s", max_tokens=ENDLESS_TOKEN_COUNT)
        await stream.read(10)
        paused_worker.pause()
        with weightcast.LocalVersions(directory) as versions:
            for version in range(2, 7):
                await asyncio.to_thread(publish_version, version)
                await asyncio.to_thread(versions.wait_for_version, version)
                with versions.pin_current_version() as pin:
                    assert pin.load_tensors()["weight"].data == create_weights(version)
                await wait_for_output(api, healthy_worker, version)
        assert len(list(directory.rglob("*.safetensors"))) <= 2
        paused_worker.resume()
        await wait_for_output(api, paused_worker, 6)
        events = await stream.read()
        assert events[-1]["error"]["code"] == "version_evicted"
        token_ids = get_token_ids(events)
        assert token_ids == compute_tokens(1, "s", len(token_ids))
