"""The bound in bytes on a server's requests, and the estimates behind it."""

import asyncio
import json
import tracemalloc
from contextlib import closing
from http.client import HTTPResponse
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest

from tests.gateway.test_connections import API_KEY, ScriptedServer
from tests.support.cluster import wait_until_async
from tests.support.http_api import open_http_api
from weightcast.api.memory_budget import MemoryBudget
from weightcast.api.memory_estimates import estimate_body_bytes
from weightcast.api.requests import decode_request_body, parse_completion_request
from weightcast.api.sample_group import SampleGroup
from weightcast.config import MIB
from weightcast.engines.interface import GenerationRequest, PromptDetails
from weightcast.gateway.shared_state import SharedState, create_state_file
from weightcast.transport.websocket import LinkChannel
from weightcast.worker.gateway_protocol import Start, gateway_frame_decoder


@pytest.fixture
def budget():
    return MemoryBudget(32 * MIB)


@pytest.fixture
async def server(budget):
    server = ScriptedServer(memory=budget)
    async with server.api.listen(server.address):
        yield server
        await wait_until_async(lambda: budget.add_bytes(0) == 0)


async def post_completion(server, **body):
    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {API_KEY}"}) as session:
        response = await session.post(f"http://{server.address}/v1/completions", json=body)
        return response.status, await response.json()


async def test_prompts_beyond_the_limit_are_refused_until_memory_is_free(server):
    prompt, tasks, trajectories = "a" * 800_000, [], []
    for _ in range(10):
        tasks.append(asyncio.create_task(post_completion(server, prompt=prompt)))
        trajectories.append(await server.trajectories.get())
    status, body = await post_completion(server, prompt=prompt)
    assert (status, body["error"]["code"]) == (503, "overloaded")
    status, body = await post_completion(server, prompt="{" * 200_000)
    assert (status, body["error"]["code"]) == (413, "request_too_large")
    for trajectory in trajectories:
        trajectory.finish("length", 1)
    assert [status for status, _ in await asyncio.gather(*tasks)] == [200] * 10
    task = asyncio.create_task(post_completion(server, prompt=prompt))
    (await server.trajectories.get()).finish("length", 1)
    assert (await task)[0] == 200


@pytest.mark.parametrize("fields", [{}, {"stream": True}, {"stream": True, "tools": [{}]}])
async def test_largest_unread_output_is_aborted_alone(server, budget, fields):
    small_task = asyncio.create_task(post_completion(server, prompt="a"))
    small = await server.trajectories.get()
    small.add_tokens([7], "x", None)
    client_socket, large = await server.send_request(max_tokens=1 << 20, **fields)
    for _ in range(1000):
        large.add_tokens([1] * 512, "{" * 100_000, None)
        assert budget.add_bytes(0) <= budget.limit_bytes
        await asyncio.sleep(0)
    assert large.is_done and not large.has_unread_tokens
    small.finish("length", 1)
    assert (await small_task)[1]["choices"][0]["token_ids"] == [7]
    with client_socket, closing(HTTPResponse(client_socket)) as response:
        await asyncio.to_thread(response.begin)
        content = await asyncio.to_thread(response.read)
    assert json.loads(content.rpartition(b"data: ")[2])["error"]["code"] == "memory_limit_exceeded"


async def test_response_that_would_not_fit_is_not_formatted(server):
    task = asyncio.create_task(post_completion(server, prompt="a", max_tokens=100_000))
    trajectory = await server.trajectories.get()
    trajectory.add_tokens([1] * 100_000, "x", [-1.0] * 100_000)
    assert not trajectory.is_done
    trajectory.finish("length", 1)
    status, body = await task
    assert (status, body["error"]["code"]) == (410, "memory_limit_exceeded")


async def test_stream_that_is_read_may_exceed_the_limit_in_total(server):
    client_socket, trajectory = await server.send_request(stream=True, max_tokens=1000)
    with client_socket, closing(HTTPResponse(client_socket)) as response:
        for index in range(48):
            trajectory.add_tokens([index], "x" * MIB, None)
            await asyncio.to_thread(response.begin)
            assert len(await asyncio.to_thread(response.readline)) > MIB
            await asyncio.to_thread(response.readline)
        trajectory.finish("length", 1)
        assert (await asyncio.to_thread(response.read)).endswith(b"[DONE]\n\n")


async def test_gateway_aborts_a_large_output_and_keeps_serving(start_cluster):
    cluster = await asyncio.to_thread(
        start_cluster,
        origin_count=1,
        agent_count=1,
        gateway_arguments=[f"--max-request-memory-bytes={MIB}"],
    )
    async with open_http_api(cluster) as api:
        await api.publish(1)
        status, body = await api.complete(prompt="a", max_tokens=1 << 20, logprobs=1)
        assert (status, body["error"]["code"]) == (410, "memory_limit_exceeded")
        await api.wait_for_metric("weightcast_worker_active_requests", 0, cluster.workers[0])
        assert (await api.complete(prompt="a"))[0] == 200


@pytest.fixture
def trace_memory():
    yield tracemalloc.start
    tracemalloc.stop()


@pytest.mark.parametrize(
    "fields",
    [
        {"prompt": [999] * 20_000},
        {"messages": [{"role": "user", "content": "a" * 200_000}]},
        {"messages": [{"role": "user", "content": "a" * 200_000 + "\U0001f600"}]},
        {"messages": [{"role": "user", "content": "ab"}] * 5000},
        {"prompt": "a", "metadata": [[[]], {"": "ab"}] * 5000},
        {"prompt": "a", "metadata": {str(index): 0.5 for index in range(20_000)}},
    ],
    ids=["token_ids", "text", "wide_text", "messages", "containers", "keys"],
)
def test_estimate_covers_a_parsed_body(trace_memory, fields):
    data = msgspec.json.encode(fields)
    trace_memory()
    body = decode_request_body(data)
    request = parse_completion_request(body)
    assert tracemalloc.get_traced_memory()[0] <= estimate_body_bytes(data), type(request)


@pytest.mark.parametrize("top_count", [None, 0, 1, 20])
@pytest.mark.parametrize("piece_length", [1, 100])
@pytest.mark.parametrize("fields", [{"prompt": "a"}, {"messages": [{"role": "user"}]}])
async def test_estimates_cover_an_output(trace_memory, top_count, piece_length, fields):
    group = SampleGroup(parse_completion_request(fields | {"max_tokens": 1000}), b"key")
    (trajectory,), changes = group.trajectories, [0, 0]  # The sum, and its maximum.

    def add_output_bytes(byte_count):
        changes[0] += byte_count
        changes[1] = max(changes)

    trajectory.add_output_bytes = add_output_bytes
    trajectory.set_source(1, "ab" * 32, {"engine": "scripted"})
    trace_memory()
    for start_index in range(1000, 2000, piece_length):
        ids = list(range(start_index, start_index + piece_length))
        logprobs = None if top_count is None else [-1 / index for index in ids]
        tops = [{i + k: -1 / (i + k) for k in range(top_count)} for i in ids] if top_count else []
        trajectory.add_tokens(ids, "".join(map(str, ids)), logprobs, tops)
    assert tracemalloc.get_traced_memory()[0] <= changes[0]
    trajectory.finish("length", 1)
    msgspec.json.encode(await group.read_response())
    assert changes[0] == 0 and tracemalloc.get_traced_memory()[1] <= changes[1]


async def test_link_encodes_one_frame_at_a_time(trace_memory):
    """The choices of a group share a prompt, which each of their messages repeats."""
    request, attempt_ids = GenerationRequest("a" * 400_000, 1), []

    async def send_bytes(frame):
        attempt_ids.extend(item.attempt_id for item in gateway_frame_decoder.decode(frame[16:]))

    channel = LinkChannel(SimpleNamespace(send_bytes=send_bytes), b"k" * 32, b"k" * 32)
    trace_memory()
    await channel.send_messages([Start(index, request, False, 0.0) for index in range(100)])
    assert attempt_ids == list(range(100)) and tracemalloc.get_traced_memory()[1] < 10 * MIB


@pytest.mark.parametrize("is_other_process_paused", [False, True])
async def test_process_leaves_the_abort_to_the_one_with_the_largest_output(is_other_process_paused):
    with create_state_file() as descriptor:
        budgets = [MemoryBudget(1000, SharedState(descriptor, index)) for index in (0, 1)]
    small_errors, large_errors = [], []
    with budgets[0].open_account() as small, budgets[1].open_account() as large:
        small.on_discard, large.on_discard = small_errors.append, large_errors.append
        large.add_output_bytes(990)
        small.add_output_bytes(20)
        assert not small_errors
        if is_other_process_paused:
            small.add_output_bytes(300)
            assert small_errors and not large_errors
        else:
            task = asyncio.create_task(budgets[1].run())
            await wait_until_async(lambda: large_errors)
            task.cancel()
            assert not small_errors and budgets[0].add_bytes(0) == 20


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_prompt_details_count_for_each_choice(server, is_streamed):
    body = {"prompt": "a", "n": 64, "return_token_ids": True, "stream": is_streamed}
    task = asyncio.create_task(post_completion(server, **body))
    trajectories = [await server.trajectories.get() for _ in range(64)]
    trajectories[0].set_prompt_details(PromptDetails([100_000] * 100_000))
    for trajectory in trajectories:
        trajectory.finish("length", 1)
    status, body = await task
    assert (status, body["error"]["code"]) == (410, "memory_limit_exceeded")
