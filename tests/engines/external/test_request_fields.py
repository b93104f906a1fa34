"""A request field is applied by vLLM's mock, or refused by name. SGLang has tests/real_sglang."""

import math
from pathlib import Path
from unittest import mock

import pytest

from tests.support import mock_server
from tests.support.cluster import wait_until_async
from tests.support.external_engine import complete_request, start_request, wait_for_engine_error
from tests.support.host import RecordingSink, install_version, wait_for_serving_version
from tests.support.mock_server import (
    GENERATION_CONFIG,
    VOCABULARY_SIZE,
    compute_output,
    create_weights,
    encode_files,
    list_alternatives,
    tokenize_text,
)
from weightcast.engines.external.generation.request import parse_request
from weightcast.engines.external.servers.sglang.api import SglangApi
from weightcast.engines.external.servers.vllm.api import VllmApi
from weightcast.engines.interface import GenerationRequest, PromptDetails
from weightcast.engines.vllm_plugin.protocol import CHAT_ARGUMENT
from weightcast.errors import InvalidRequestError

QUESTION = [{"role": "user", "content": "q"}]
REPLY = [*QUESTION, {"role": "assistant", "content": "r"}]


@pytest.fixture
async def executor(host, open_executor):
    await install_version(host, 1, encode_files(create_weights(1)))
    async with open_executor() as executor:
        await wait_for_serving_version(executor, 1)
        yield executor


async def test_omitted_sampling_fields_are_neutral(server, executor):
    executor.start(GenerationRequest([1], 2), sink := RecordingSink())
    assert await sink.wait_for_outcome() == "length"
    expected = {"temperature": 1, "top_k": -1, "top_p": 1, "repetition_penalty": 1}
    assert {name: server.sampling_parameters[name] for name in GENERATION_CONFIG} == expected
    assert (await complete_request(executor, [1], 2, top_k=0, top_p=0.5)).outcome == "length"
    assert server.sampling_parameters["top_p"] == 0.5


@pytest.mark.parametrize("server_type", ["vllm", "sglang"])
async def test_server_that_reports_logprobs_after_temperature_is_refused(
    host, server, server_type, open_executor
):
    server.reports_original_logprobs = False
    await install_version(host, 1, encode_files(create_weights(1)))
    async with open_executor() as executor:
        setting = "--logprobs-mode" if server_type == "vllm" else "RETURN_ORIGINAL_LOGPROB=1"
        await wait_for_engine_error(executor, setting)
        assert executor.get_refusal() is not None


async def test_fields_that_the_server_would_ignore_are_refused(server, executor):
    unsupported = {
        "tool_choice": {"type": "function", "function": {"name": "search"}},
        "prompt_logprobs": -1,
        "top_logprobs": 21,
        "lora_path": "other",
        "temprature": 0.5,
        "add_special_tokens": True,
        "continue_final_message": True,
        "regex": [1],
    }
    for name, value in unsupported.items():
        with pytest.raises(InvalidRequestError, match=name):
            start_request(executor, "", 4, messages=QUESTION, **{name: value})


async def test_nested_keys_that_the_server_would_ignore_are_refused(server, executor):
    schema = {"type": "object", "properties": {"a": {"type": "integer"}}}
    described = {"name": "n", "description": "d", "strict": True, "schema": schema}
    json_format = {"type": "json_schema", "json_schema": described}
    structure = {"begin": "<", "schema": schema, "end": ">"}
    tag_format = {"type": "structural_tag", "structures": [structure], "triggers": ["<"]}
    constraint = {"json": schema, "disable_any_whitespace": False}
    cases = [
        ("response_format", {"type": "json_object", "json_schema": None}, {"schema": schema}),
        ("response_format", {"type": "json_object"}, {"json_schema": described}),
        ("response_format", json_format, {"json_schema": described | {"regex": "a"}}),
        ("response_format", tag_format, {"structures": [structure | {"shema": schema}]}),
        ("response_format", json_format, {"schema": schema}),
        ("structured_outputs", constraint, {"disable_any_whitespace": True}),
        ("structured_outputs", constraint, {"whitespace_pattern": ""}),
        ("repetition_detection", {"min_count": 2}, {"max_size": 2}),
    ]
    for name, applied, ignored in cases:
        with pytest.raises(InvalidRequestError, match=f"{name}.{next(iter(ignored))}"):
            start_request(executor, [1], 2, logprobs=False, **{name: applied | ignored})
        sink = await complete_request(executor, [1], 2, logprobs=False, **{name: applied})
        assert sink.outcome == "length"


async def test_grammar_is_refused_beside_logprobs(executor):
    with pytest.raises(InvalidRequestError, match=r"with logprobs.*response_format"):
        start_request(executor, [1], 2, response_format={"type": "json_object"})


async def test_token_id_beyond_the_vocabulary_never_reaches_the_server(server, executor):
    body_count = len(server.completion_bodies)
    for fields in ({}, {"prompt_logprobs": 0, "needs_prompt_details": True}):
        sink = await complete_request(executor, [1, VOCABULARY_SIZE], 2, **fields)
        assert sink.outcome == "invalid_request"
    for fields in (
        {"token_ids": (VOCABULARY_SIZE,), "version": 1},
        {"stop_token_ids": [VOCABULARY_SIZE]},
        {"stop_token_ids": [-1]},
        {"allowed_token_ids": [VOCABULARY_SIZE]},
        {"logit_bias": {str(VOCABULARY_SIZE): 1}},
    ):
        with pytest.raises(InvalidRequestError, match=r"token_id"):
            start_request(executor, [1], 2, logprobs=False, **fields)
    assert len(server.completion_bodies) == body_count and not server.is_crashed
    assert (await complete_request(executor, [VOCABULARY_SIZE - 1], 2)).outcome == "length"


@pytest.mark.parametrize("logprob", [math.nan, None])
async def test_weights_that_give_nan_are_named(host, open_executor, monkeypatch, logprob):
    def encode_nan_event(body, token_ids, _logprobs, finish_reason):
        return encode_event(body, token_ids, [logprob], finish_reason)

    encode_event = mock_server._encode_event
    monkeypatch.setattr(mock_server, "_encode_event", encode_nan_event)
    await install_version(host, 1, encode_files(create_weights(1)))
    async with open_executor() as executor:
        await wait_for_engine_error(executor, "NaN as a logprob")


async def test_ignore_eos_is_refused_beside_a_grammar(executor):
    fields = {"response_format": {"type": "json_object"}, "logprobs": False}
    with pytest.raises(InvalidRequestError, match="ignore_eos"):
        start_request(executor, [1], 2, ignore_eos=True, **fields)
    assert (
        await complete_request(executor, [1], 2, ignore_eos=False, **fields)
    ).outcome == "length"


async def test_tool_arguments_that_vllm_would_replace_are_refused(executor):
    for arguments in ('{"city": "Oslo"', "[1]"):
        call = {"type": "function", "function": {"name": "f", "arguments": arguments}}
        with pytest.raises(InvalidRequestError, match="arguments"):
            start_request(executor, "", 4, messages=[{"role": "assistant", "tool_calls": [call]}])


async def test_chat_template_gets_the_requested_conversation(server, executor):
    parts = [{"role": "developer", "content": [{"type": "text", "text": "q"}]}]
    for fields, expected_prompt in [
        ({"messages": REPLY}, "<user>q<assistant>r."),
        ({"messages": REPLY, "continue_final_message": True}, "<user>q<assistant>r"),
        (
            {"messages": REPLY, "continue_final_message": True, "add_generation_prompt": False},
            "<user>q<assistant>r",
        ),
        ({"messages": QUESTION, "reasoning_effort": "low"}, "low<user>q"),
        ({"messages": parts}, "<system>q"),
    ]:
        assert (await complete_request(executor, "", 1, **fields)).outcome == "length"
        assert server.completion_bodies[-1]["prompt"] == tokenize_text(expected_prompt)


async def test_server_is_told_to_stop_at_a_stop_string_and_to_keep_it(server, executor):
    await complete_request(executor, [1], 4, stop="end")
    body = server.completion_bodies[-1]
    assert (body["stop"], body["include_stop_str_in_output"]) == (["end"], True)


async def test_tools_need_a_chat_template_that_renders_them_in_a_known_format(server, executor):
    fields = {"messages": QUESTION, "tools": [{"type": "function", "function": {"name": "search"}}]}
    for instructions, tool_choice, expected_outcome in [
        ("<tool_call>", "auto", "length"),
        ("[CALL]", "auto", "invalid_request"),
        ("[CALL]", "none", "length"),
        ("", "none", "invalid_request"),
    ]:
        server.tool_instructions = instructions
        sink = await complete_request(executor, "", 1, tool_choice=tool_choice, **fields)
        assert sink.outcome == expected_outcome


def test_tool_keys_that_the_server_omits_from_the_prompt_are_refused():
    def parse_tool(function_keys, tool_keys):
        schema = {"type": "object", "x-any": 1}
        function = {"name": "f", "description": "d", "parameters": schema, "strict": True}
        tool = {"type": "function", "function": function | function_keys} | tool_keys
        request = GenerationRequest("", 1, parameters={"messages": QUESTION, "tools": [tool]})
        return parse_request(request, SglangApi(mock.Mock(socket_path="/unused")), {})

    assert parse_tool({}, {"cache_control": {"type": "ephemeral"}}).chat["tools"]
    with pytest.raises(InvalidRequestError, match=r"'tools\.function\.return'"):
        parse_tool({"return": {"type": "string"}}, {})
    with pytest.raises(InvalidRequestError, match=r"'tools\.examples'"):
        parse_tool({}, {"examples": ["f()"]})


@pytest.mark.parametrize(
    "tool",
    [
        {"type": "function", "function": {"name": "f", "return": {"type": "string"}}},
        {"type": "function", "function": {"name": "f"}, "examples": ["f()"]},
        {"function": {"parameters": {}, "name": "f"}, "type": "function"},  # It would reorder them.
    ],
)
async def test_template_of_vllm_gets_the_tool_keys_that_the_server_drops(tool):
    client = mock.Mock(socket_path="/unused")
    client.post = mock.AsyncMock(side_effect=[mock.Mock(tokens=[1, 2]), mock.Mock(tokens=[2])])
    api, arguments = VllmApi(client), {"enable_thinking": False}
    fields = {"messages": QUESTION, "tools": [tool], "chat_template_kwargs": arguments}
    chat = parse_request(GenerationRequest("", 1, parameters=fields), api, {}).chat
    assert await api.tokenize_chat(chat) == [1, 2]
    expected = {"enable_thinking": False, CHAT_ARGUMENT: {"variables": {}, "tool_calls": []}}
    assert [call.args[1]["chat_template_kwargs"] for call in client.post.call_args_list] == [
        expected | {"tools": [tool]},
        expected,  # The prompt without tools, for comparison.
    ]


async def test_format_of_calls_is_that_of_the_template_and_not_of_a_message(server, executor):
    messages = [{"role": "user", "content": "<tool_call>\n<function="}]
    fields = {"messages": messages, "tools": [{"type": "function", "function": {"name": "f"}}]}
    assert (await complete_request(executor, "", 1, **fields)).tool_call_format == "tagged_json"
    server.tool_instructions = "[CALL]"
    assert (await complete_request(executor, "", 1, **fields)).outcome == "invalid_request"


async def test_alternatives_and_prompt_logprobs(host, open_executor):
    token_ids, logprobs = compute_output(create_weights(1), [1], 6)
    tops = [list_alternatives(*item, 3) for item in zip(token_ids, logprobs, strict=True)]
    await install_version(host, 1, encode_files(create_weights(1)))
    async with open_executor() as executor:
        await wait_for_serving_version(executor, 1)
        prompt_ids = [1, *token_ids[:2]]
        fields = {"top_logprobs": 3, "prompt_logprobs": 3, "needs_prompt_details": True}
        sink = await complete_request(executor, prompt_ids, 4, **fields)
    assert (sink.token_ids, sink.text) == (token_ids[2:], bytes(token_ids[2:]).decode())
    assert (sink.logprobs, sink.top_logprobs) == (logprobs[2:], tops[2:])
    assert sink.prompt_details == PromptDetails(prompt_ids, logprobs[:2], tops[:2])


async def test_tokenization_generates_nothing(server, executor):
    server.completion_bodies.clear()
    sink = await complete_request(executor, "", 0, messages=QUESTION, needs_prompt_details=True)
    assert sink.prompt_details.token_ids == tokenize_text("<user>q")
    assert (sink.outcome, server.completion_bodies) == ("length", [])


@pytest.mark.parametrize("server_type", ["vllm", "sglang"])
async def test_samples_of_a_group_wait_for_the_first_prefill(server, executor):
    server.step_gate.clear()
    sinks = [start_request(executor, [1] * 32, 2, group_id="a", seed=i)[1] for i in range(3)]
    start_request(executor, [2], 2, group_id="b")
    await wait_until_async(lambda: [2] in [body["prompt"] for body in server.completion_bodies])
    assert len(server.running_requests) <= 2
    server.step_gate.set()
    assert [await sink.wait_for_outcome() for sink in sinks] == ["length"] * 3


@pytest.mark.parametrize("server_type", ["vllm", "sglang"])
@pytest.mark.parametrize(
    ("file_name", "content"),
    [
        ("tokenizer.json", '{"added_tokens": [{"id": 7, "content": "</a>", "special": true}]}'),
        (
            "tokenizer_config.json",
            '{"model_max_length": Infinity, '
            '"added_tokens_decoder": {"7": {"content": "</a>", "special": true}}}',
        ),
    ],
    ids=["tokenizer", "configuration"],
)
async def test_stop_string_that_is_a_special_token_is_matched_by_its_id(
    host, server, open_executor, file_name, content
):
    Path(server.checkpoint, file_name).write_text(content)
    await install_version(host, 1, encode_files(create_weights(1)))
    async with open_executor() as executor:
        await wait_for_serving_version(executor, 1)
        await complete_request(executor, [1], 2, stop=["</a>", "</b>"], stop_token_ids=[5])
        assert server.sampling_parameters["stop_token_ids"] == [5, 7]
        with pytest.raises(InvalidRequestError, match="special token '</a>'"):
            start_request(executor, [1], 2, stop="</a>\n")
        await complete_request(executor, [1], 2, stop="</a>\n", skip_special_tokens=False)
        assert "stop_token_ids" not in server.sampling_parameters


@pytest.mark.parametrize("server_type", ["sglang"])
async def test_stop_tokens_that_ignore_eos_would_disable_are_refused(executor):
    with pytest.raises(InvalidRequestError, match="stop_token_ids"):
        start_request(executor, [1], 2, stop_token_ids=[5], ignore_eos=True)
