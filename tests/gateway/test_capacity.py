"""Work that has a pin, on a real worker at its `--max-concurrent-requests`."""

import asyncio

import pytest

from tests.support.http_api import compute_tokens, get_token_ids, open_http_api


@pytest.fixture
async def api(start_cluster):
    cluster = start_cluster(
        origin_count=1,
        agent_count=1,
        worker_arguments=["--max-concurrent-requests=1", "--step-interval-seconds=0.002"],
        gateway_arguments=["--max-concurrent-requests=8"],
    )
    async with open_http_api(cluster) as api:
        await api.publish(1)
        yield api


async def test_turn_waits_in_the_queue_of_a_full_worker(api):
    worker, name = api.cluster.workers[0], "weightcast_worker_active_requests"
    _, session = await api.call("POST", "/v1/sessions")
    stream = await api.open_stream(prompt="a", max_tokens=1_000_000)
    turn = asyncio.create_task(api.complete(None, session["session_id"], prompt="b", max_tokens=5))
    await api.wait_for_metric(name, 2, worker)
    await asyncio.sleep(1.5)  # It returns to the gateway, and is queued again.
    await api.wait_for_metric(name, 2, worker)
    stream.response.close()
    _, response = await turn
    assert get_token_ids([response]) == compute_tokens(1, "b", 5)
    assert await api.read_metric("weightcast_gateway_resumes_total") == 0


async def test_group_above_a_worker_limit_runs_and_above_a_gateway_limit_is_invalid(api):
    expected = [token for seed in range(5) for token in compute_tokens(1, "a", 3, seed)]
    for server in (*api.cluster.workers, *api.cluster.gateways):
        status, response = await api.complete(server, prompt="a", max_tokens=3, n=5)
        assert (status, get_token_ids([response])) == (200, expected), response
    status, response = await api.complete(prompt="a", n=9)
    assert status == 400
    assert "n=9 exceeds max_concurrent_requests=8" in response["error"]["message"]
