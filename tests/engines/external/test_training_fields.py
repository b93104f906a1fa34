"""Routed experts and required tool calls, through a gateway and across a hand-off.

vLLM's CPU build cannot capture experts, so the mock reports them as its source says.
"""

import asyncio
import base64
import io
import json

import numpy
import pytest
from aiohttp import web

from tests.engines.external.test_fleet import start_fleet as start_fleet
from tests.support.cluster import wait_until_async
from tests.support.external_engine import complete_request, start_request
from tests.support.host import install_version, wait_for_serving_version
from tests.support.mock_server import compute_output, create_weights, encode_files
from tests.support.required_calls import PAINT_CHOICE, TOOLS
from weightcast.api.responses import assemble_stream
from weightcast.engines.external.generation import routed_experts
from weightcast.errors import InvalidRequestError

pytestmark = pytest.mark.parametrize("server_type", ["vllm"])

CHAT = {"messages": [{"role": "user", "content": "q"}], "tools": TOOLS}
CALL_TEXT = '<tool_call>\n{"name": "paint", "arguments": {"color": "red"}}\n</tool_call>'


def compute_experts(token_ids):
    return numpy.add.outer(token_ids, [[0, 1], [2, 300]]).astype(numpy.int32)


def enable_experts(server):
    def report_experts(body):
        experts = compute_experts(body["prompt"])[body["routed_experts_prompt_start"] :]
        numpy.save(file := io.BytesIO(), experts)
        return {"choices": [{"routed_experts": base64.b64encode(file.getvalue()).decode()}]}

    server._score_prompt = report_experts


def decode_experts(choice):
    return numpy.load(io.BytesIO(base64.b64decode(choice["routed_experts"])))


@pytest.fixture
async def executor(host, open_executor):
    await install_version(host, 1, encode_files(create_weights(1)))
    async with open_executor() as executor:
        await wait_for_serving_version(executor, 1)
        yield executor


async def test_routed_experts_cover_an_output_that_has_moved(start_fleet, server_type):
    fleet = await start_fleet(2)
    api, prompt = fleet.api, [5, 6, 7]
    await fleet.publish_version(1)
    await api.wait_for_metric("weightcast_gateway_admitting_workers", 2)
    for server in fleet.servers:
        enable_experts(server)
    fields = {"prompt": prompt, "return_routed_experts": True}
    _, group = await api.complete(max_tokens=3, n=2, routed_experts_prompt_start=2, **fields)
    for choice in group["choices"]:
        expected = compute_experts([7, *choice["token_ids"][:-1]])
        numpy.testing.assert_array_equal(decode_experts(choice), expected)
    assert "routed_experts" not in (await api.complete(prompt=prompt))[1]["choices"][0]

    for server in fleet.servers:
        server.step_interval_seconds = 0.05
    stream = await api.open_stream(max_tokens=2000, **fields)
    await stream.read(3)
    (worker,) = await api.find_busy_workers()
    worker.kill()
    for server in fleet.servers:
        server.step_interval_seconds = 0.0
    events = await stream.read()
    assert len({event["worker_id"] for event in events}) == 2
    (choice,) = assemble_stream(events)["choices"]
    assert choice["token_ids"] == compute_output(create_weights(1), prompt, 2000)[0]
    expected = compute_experts(prompt + choice["token_ids"][:-1]).astype(numpy.uint16)
    numpy.testing.assert_array_equal(decode_experts(choice), expected, strict=True)


async def test_routed_experts_end_at_a_stop_string(server, executor):
    enable_experts(server)
    stop = chr(compute_output(create_weights(1), [1], 3)[0][-1])
    sink = await complete_request(executor, [1], 50, stop=stop, return_routed_experts=True)
    assert sink.outcome == "stop"
    experts = numpy.load(io.BytesIO(sink.routed_experts))
    numpy.testing.assert_array_equal(experts, compute_experts([1, *sink.token_ids[:-1]]))


async def test_routed_experts_are_reported_whole_or_refused(server, executor, monkeypatch):
    async def get_outcome(**fields):
        return (
            await complete_request(executor, [1], 9, return_routed_experts=True, **fields)
        ).outcome

    with pytest.raises(InvalidRequestError, match="need return_routed_experts"):
        start_request(executor, [1], 2, routed_experts_start_len=1)
    server._score_prompt = lambda body: {"choices": [{"routed_experts": None}]}
    assert await get_outcome() == "invalid_request"
    enable_experts(server)
    assert await get_outcome() == "length"
    assert await get_outcome(routed_experts_prompt_start=1) == "invalid_request"
    report_experts = server._score_prompt
    server._score_prompt = lambda body: report_experts(body | {"routed_experts_prompt_start": 1})
    assert await get_outcome() == "worker_lost"
    enable_experts(server)
    monkeypatch.setattr(routed_experts, "MAX_ROUTED_EXPERT_BYTES", 9 * 4)
    assert await get_outcome() == "invalid_request"


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"tools": []}, "needs `tools`"),
        ({"tool_choice": {"function": {"name": "other"}}}, "needs `tools` with such a function"),
        ({"tool_choice": {"type": "allowed_tools"}}, "invalid `tool_choice`"),
        ({"tool_choice": "any"}, "invalid `tool_choice`"),
        ({"tools": [{"type": "custom"}]}, "each with a name"),
        ({"response_format": {"type": "json_object"}}, "only one of"),
        ({"ignore_eos": True}, "ignore_eos"),
    ],
)
async def test_required_call_that_cannot_be_applied_is_refused(executor, fields, cause):
    with pytest.raises(InvalidRequestError, match=cause):
        start_request(executor, "", 4, **CHAT | {"tool_choice": "required"} | fields)


@pytest.mark.parametrize("content", ["</arg_key>", "<tool_call>\n<function="])
async def test_messages_do_not_select_the_format_of_required_calls(server, executor, content):
    for text in ("q", content):
        chat = CHAT | {"messages": [{"role": "user", "content": text}]}
        await complete_request(executor, "", 4, **chat, tool_choice="required")
    expected, actual = (body["response_format"] for body in server.completion_bodies[-2:])
    assert actual == expected


async def test_required_call_restarts_on_another_worker(start_fleet, server_type):
    async def stream_call(request, body):
        grammars.append(body["response_format"])
        await (response := web.StreamResponse()).prepare(request)
        for index, character in enumerate(CALL_TEXT, 1):
            choice = {"text": character, "token_ids": [ord(character)]}
            choice["finish_reason"] = "stop" if index == len(CALL_TEXT) else None
            await response.write(f"data: {json.dumps({'choices': [choice]})}\n\n".encode())
            if index == 30 and len(grammars) == 1:
                await asyncio.sleep(1.5)  # Tokens that are not withheld would reach the gateway.
                is_interrupted.set()
                await has_ended.wait()
                break
        return response

    fleet, grammars = await start_fleet(2), []
    api, is_interrupted, has_ended = fleet.api, asyncio.Event(), asyncio.Event()
    await fleet.publish_version(1)
    await api.wait_for_metric("weightcast_gateway_admitting_workers", 2)
    for server in fleet.servers:
        server._stream_completion = stream_call
    body = CHAT | {"tool_choice": PAINT_CHOICE, "logprobs": True}
    reply = asyncio.ensure_future(api.call("POST", "/v1/chat/completions", json=body))
    await wait_until_async(is_interrupted.is_set)
    (worker,) = await api.find_busy_workers()
    worker.kill()
    status, response = await reply
    has_ended.set()
    assert (status, response.get("weight_version")) == (200, 1), response
    (choice,) = response["choices"]
    assert choice["message"]["tool_calls"][0]["function"]["arguments"] == '{"color":"red"}'
    assert bytes(choice["token_ids"]).decode() == CALL_TEXT
    assert len(choice["logprobs"]["content"]) == len(CALL_TEXT)
    assert len(grammars) == 2 and grammars[0] == grammars[1]
