"""Fields that cannot change the output are accepted, and their effective forms are refused."""

import json

import aiohttp
import pytest

from tests.gateway.test_connections import API_KEY, ScriptedServer
from weightcast.api.requests import (
    MAX_NODE_COUNT,
    decode_request_body,
    parse_completion_request,
    parse_tokenize_request,
)
from weightcast.engines.fields import check_fields
from weightcast.errors import InvalidRequestError

MESSAGE = {"role": "user", "content": "a"}
TOOLS = [{"type": "function", "function": {"name": "search"}}]


def check_chat_fields(fields):
    check_fields({"messages": [MESSAGE]} | fields, {"stop", "tools"}, "the engine")


@pytest.mark.parametrize(
    ("neutral_fields", "change"),
    [
        ({"parallel_tool_calls": False}, {"tools": TOOLS}),
        ({"parallel_tool_calls": False, "tools": []}, {"tools": TOOLS}),
        (
            {"parallel_tool_calls": False, "tools": TOOLS, "tool_choice": "none"},
            {"tool_choice": "auto"},
        ),
        ({"bad_words": []}, {"bad_words": ["a"]}),
        ({"functions": [], "function_call": "auto"}, {"functions": [{"name": "search"}]}),
        ({"structured_outputs": {}}, {"structured_outputs": {"regex": "a"}}),
        ({"include_stop_str_in_output": True}, {"stop": "a"}),
        ({"length_penalty": 2}, {"use_beam_search": True}),
        (
            {"messages": [MESSAGE | {"refusal": "", "provider_specific_fields": {}}]},
            {"messages": [MESSAGE | {"refusal": "no"}]},
        ),
        (
            {"messages": [MESSAGE | {"content": [{"text": "a", "image_url": None}]}]},
            {"messages": [MESSAGE | {"content": [{"text": "a", "image_url": "a"}]}]},
        ),
    ],
)
def test_field_is_refused_only_if_it_can_change_the_output(neutral_fields, change):
    check_chat_fields(neutral_fields)
    with pytest.raises(InvalidRequestError, match="does not support"):
        check_chat_fields(neutral_fields | change)


def test_tokenization_accepts_bookkeeping_and_neutral_fields():
    assert parse_tokenize_request({"prompt": "a", "user": "u", "top_p": 1}).prompt == "a"
    with pytest.raises(InvalidRequestError, match="truncate_prompt_tokens"):
        parse_tokenize_request({"prompt": "a", "truncate_prompt_tokens": 5})


def test_number_of_nested_values_is_limited():
    body = {"prompt": "a", "metadata": [[]] * MAX_NODE_COUNT}
    with pytest.raises(InvalidRequestError, match="arrays, objects and keys"):
        decode_request_body(json.dumps(body).encode())
    with pytest.raises(InvalidRequestError, match="arrays, objects and keys"):
        parse_completion_request(body)
    with pytest.raises(InvalidRequestError, match="n=1024 times the 4003 arrays"):
        parse_completion_request({"prompt": "a", "metadata": [[]] * 4000, "n": 1024})
    body = {"prompt": '\\"[{:' * MAX_NODE_COUNT}
    assert decode_request_body(json.dumps(body).encode()) == body


async def test_every_route_with_a_key_refuses_query_parameters():
    server, headers = ScriptedServer(), {"Authorization": f"Bearer {API_KEY}"}
    async with server.api.listen(server.address), aiohttp.ClientSession(headers=headers) as session:
        response = await session.get(f"http://{server.address}/v1/models?weight_version=3")
        assert response.status == 400 and "?weight_version" in await response.text()
