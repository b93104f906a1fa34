"""The liveness probe of an agent that is starting."""

import asyncio

import aiohttp

from weightcast.agent.host import Host
from weightcast.agent.process import serve_agent
from weightcast.system.tasks import cancel_tasks


async def test_metrics_answer_while_stored_versions_are_verified(start_cluster, monkeypatch):
    async def open_slowly(host):
        is_opening.set()
        await asyncio.Event().wait()

    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    agent = cluster.add_agent(worker_count=0)
    agent.kill()
    is_opening, stop, address = asyncio.Event(), asyncio.Event(), agent.address
    monkeypatch.setattr(Host, "open", open_slowly)
    monkeypatch.setattr("weightcast.agent.process.lower_thread_priority", lambda niceness: None)
    monkeypatch.setattr("weightcast.agent.cpu_load.set_batch_scheduling", lambda is_enabled: None)
    task = asyncio.create_task(
        serve_agent(cluster.config, address, address, agent.data_directory, 3, "", stop)
    )
    try:
        await asyncio.wait_for(is_opening.wait(), 60)
        for route, expected_status in [("metrics", 200), ("health", 503)]:
            async with aiohttp.request("GET", f"http://{address}/{route}") as response:
                assert response.status == expected_status
    finally:
        await cancel_tasks([task])
