"""Tool calls, from the text formats to the stock client and the audit."""

import json

import openai
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import weightcast
from weightcast.api.tool_call_buffer import ToolCallBuffer
from weightcast.api.trajectory import TokenBatch
from weightcast.engines.tool_calls import (
    ToolCallFormat,
    detect_tool_call_format,
    extract_tool_calls,
)

SCHEMA = {"properties": {"query": {"type": "string"}, "limit": {"type": "integer"}}}
TOOLS = [{"type": "function", "function": {"name": "search", "parameters": SCHEMA}}]
ARGUMENTS = '{"query":"7","limit":7}'
JSON_BODY = f'{{"name": "search", "arguments": {ARGUMENTS}}}'
JSON_CALL = f"<tool_call>\n{JSON_BODY}\n</tool_call>"


@pytest.mark.parametrize(
    ("text", "expected_content", "call_count"),
    [
        (f"Wait.{JSON_CALL}\n{JSON_CALL}\n", "Wait.", 2),
        (f"<tool_call>{JSON_BODY}", "", 1),
        (f"<think>{JSON_CALL}</think>{JSON_CALL} Done.", f"<think>{JSON_CALL}</think> Done.", 1),
        (JSON_BODY.replace("arguments", "parameters"), "", 1),
        (
            "<tool_call>\n<function=search>\n<parameter=query>\n7\n</parameter>\n"
            "<parameter=limit>\n7\n</parameter>\n</function>\n</tool_call>",
            "",
            1,
        ),
        (
            "<tool_call>search\n<arg_key>query</arg_key>\n<arg_value>7</arg_value>\n"
            "<arg_key>limit</arg_key>\n<arg_value>7</arg_value>\n</tool_call>",
            "",
            1,
        ),
    ],
)
def test_each_format_is_parsed(text, expected_content, call_count):
    expected_calls = [("search", ARGUMENTS)] * call_count
    assert extract_tool_calls(text, TOOLS, is_whole=True) == (expected_content, expected_calls)


@pytest.mark.parametrize(
    "text",
    [
        '{"name": "a person"}',
        JSON_CALL + '<tool_call>{"name": 1}</tool_call>',
        "<tool_call><function=search><parameter=query>7</function></tool_call>",
        '<tool_call>{"name": "search", "arguments": {"query": ' + "[" * 5000,
        '<tool_call>{"name": "search", "args": {"query": "7"}}</tool_call>',
        '<tool_call>{"name": "search", "query": "7"}</tool_call>',
        "<tool_call><function=search><parameter=query>7<parameter=limit>7</parameter></function>",
        "<tool_call>search<arg_key>query</arg_key><arg_value>7</arg_value>",
    ],
    ids=range(8),
)
def test_text_with_a_malformed_call_stays_content(text):
    assert extract_tool_calls(text, TOOLS, is_whole=True) == (text, [])


def test_end_of_reasoning_within_an_argument_is_text():
    arguments = '{"query":"</think>"}'
    text = (
        f'<tool_call></think><tool_call>{{"name": "search", "arguments": {arguments}}}</tool_call>'
    )
    expected = ("<tool_call></think>", [("search", arguments)])
    assert extract_tool_calls(text, TOOLS, is_whole=True) == expected


@settings(derandomize=True, deadline=None, database=None, max_examples=200)
@given(
    st.lists(st.sampled_from([JSON_CALL, JSON_BODY, "a", " ", "<tool", "</think>"]), max_size=4),
    st.integers(1, 20),
)
def test_any_batch_size_gives_the_message_of_the_whole_text(pieces, batch_size):
    text, buffer = "".join(pieces), ToolCallBuffer(TOOLS)
    batches = []
    for start in range(0, len(text) + 1, batch_size):
        part = text[start : start + batch_size]
        finish_reason = "stop" if len(part) < batch_size else None
        if batch := buffer.add_batch(
            TokenBatch(start, [*part.encode()], part, None, finish_reason)
        ):
            batches.append(batch)
    assert b"".join(bytes(batch.token_ids) for batch in batches) == text.encode()
    message = "".join(batch.text for batch in batches), batches[-1].tool_calls
    assert message == extract_tool_calls(text, TOOLS, is_whole=True)


def write_tool_calling_model(directory):
    """After token i it generates token i + 1. A prompt consists of token 0."""
    import tokenizers
    import torch
    import transformers

    tokens = ["<unk>", "Wait.", "<tool_call>", JSON_BODY, "</tool_call>", "<eos>"]
    vocabulary = {token: index for index, token in enumerate(tokens)}
    backend = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, unk_token="<unk>"))
    backend.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    backend.decoder = tokenizers.decoders.Fuse()
    template = "{% if tools %}Use <tool_call>{{ body }}{% endif %}{{ messages[0].content }}"
    transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend, eos_token="<eos>", chat_template=template
    ).save_pretrained(directory)
    sizes = {"vocab_size": 6, "hidden_size": 6, "intermediate_size": 6, "num_hidden_layers": 1}
    config = transformers.LlamaConfig(num_attention_heads=1, eos_token_id=5, **sizes)
    model = transformers.LlamaForCausalLM(config)
    model.model.embed_tokens.weight.data = torch.eye(6)
    model.lm_head.weight.data = 20 * torch.eye(6).roll(1, 0)
    model.save_pretrained(directory)
    return directory


def test_stock_client_gets_tool_calls_that_the_audit_verifies(start_cluster, tmp_path):
    cluster = start_cluster(
        origin_count=1,
        agent_count=1,
        worker_arguments=["--engine", "transformers"],
        environment={"OMP_NUM_THREADS": "1"},
    )
    with weightcast.Publisher() as publisher:
        publisher.publish(write_tool_calling_model(tmp_path / "model"))
    cluster.wait_until_serving()
    body = {"model": "m", "messages": [{"role": "user", "content": "a"}], "tools": TOOLS, "n": 2}
    body |= {"logprobs": True, "top_logprobs": 2}
    extra_body = {"prompt_logprobs": 1}
    with openai.OpenAI(
        base_url=f"{cluster.gateway_url}/v1", api_key=cluster.config.api_key
    ) as client:
        completion = client.chat.completions.create(**body, extra_body=extra_body)
        with client.chat.completions.stream(**body, extra_body=extra_body) as helper:
            events = [event.chunk.to_dict() for event in helper if event.type == "chunk"]
            streamed = helper.get_final_completion()
        next_turn = body | {"messages": [*body["messages"], streamed.choices[0].message]}
        unparsed = client.chat.completions.create(**next_turn, tool_choice="none")
        other_fields = {"chat_template_kwargs": {"body": "<function=NAME>"}}
        other_format = client.chat.completions.create(**body, extra_body=other_fields)
    for choice in (unparsed.choices[0], *other_format.choices):
        assert choice.message.content == f"Wait.<tool_call>{JSON_BODY}</tool_call>"
        assert (choice.message.tool_calls, choice.finish_reason) == (None, "stop")
    for choice in completion.choices + streamed.choices:
        (call,) = choice.message.tool_calls
        assert (call.function.name, call.function.arguments) == ("search", ARGUMENTS)
        assert (choice.message.content, choice.finish_reason) == ("Wait.", "tool_calls")

    forgeries = [completion.to_dict() for _ in range(5)]
    forgeries[0]["choices"][1]["message"]["tool_calls"][0]["function"]["arguments"] = "{}"
    forgeries[1]["choices"][1]["logprobs"]["content"][0]["top_logprobs"][1]["logprob"] += 1
    forgeries[2]["prompt_token_ids"][0] += 1
    forgeries[3]["prompt_logprobs"][1]["0"]["logprob"] += 1
    forgeries[4]["system_fingerprint"] = "default:2:0a1b"
    lines = [
        json.dumps({"request": body | extra_body, "response": response})
        for response in (completion.model_dump(), events, *forgeries)
    ]
    lines.append(json.dumps({"request": body | other_fields, "response": other_format.to_dict()}))
    (path := tmp_path / "records.jsonl").write_text("\n".join(lines))
    report = json.loads(cluster.run_command("audit", path, "--json").stdout)
    assert (report["verified_count"], report["mismatched_count"]) == (8, 8), report


@pytest.mark.parametrize(
    ("schema", "expected"),
    [
        ({"$ref": "#/$defs/Release"}, "3.10"),
        ({"allOf": [{"$ref": "#/definitions/Release"}]}, "3.10"),
        ({"$ref": "#/properties/b~1c/anyOf/0"}, "3.10"),
        ({"$ref": "#/properties/b~1c/anyOf/x"}, 3.1),
        ({"enum": ["3.10"]}, "3.10"),
        ({"const": "3.10"}, "3.10"),
        ({"type": ["null", "string"]}, "3.10"),
        ({"enum": [3.1, "latest"]}, 3.1),
        ({"anyOf": [{"type": "string", "enum": ["latest"]}, {"type": "number"}]}, 3.1),
        ({"anyOf": [{"type": "string", "const": "latest"}, {"type": "number"}]}, 3.1),
        ({"$ref": "#/$defs/Cycle"}, 3.1),
        ({"type": "string", "enum": ["latest"]}, "3.10"),
    ],
)
def test_string_type_is_found_behind_references_and_enumerations(schema, expected):
    definitions = {"Release": {"type": "string"}, "Cycle": {"anyOf": [{"$ref": "#/$defs/Cycle"}]}}
    parameters = {"properties": {"a": schema}, "$defs": definitions, "definitions": definitions}
    parameters["properties"]["b/c"] = {"anyOf": [{"type": "string"}]}
    text = "<tool_call><function=run><parameter=a>3.10</parameter></function></tool_call>"
    _, (call,) = extract_tool_calls(
        text, [{"name": "run", "parameters": parameters}], is_whole=True
    )
    assert json.loads(call.arguments) == {"a": expected}


@pytest.mark.parametrize(("schema", "expected"), [({"type": "integer"}, 7), ({"title": "A"}, "7")])
def test_top_level_property_narrows_that_of_a_base_schema(schema, expected):
    base = {"properties": {"a": {"type": ["string", "integer"]}}}
    parameters = {"properties": {"a": schema}, "allOf": [base]}
    text = "<tool_call><function=run><parameter=a>7</parameter></function></tool_call>"
    tools = [{"name": "run", "parameters": parameters}]
    _, (call,) = extract_tool_calls(text, tools, is_whole=True)
    assert json.loads(call.arguments) == {"a": expected}


@pytest.mark.parametrize("root", [{"$ref": "#/$defs/Node"}, {"allOf": [{"$ref": "#/$defs/Node"}]}])
def test_argument_types_are_found_behind_a_top_level_reference(root):
    properties = {"a": {"type": "integer"}, "b": {"type": "string"}, "c": root}
    parameters = root | {"$defs": {"Node": {"properties": properties}}}
    arguments = "<parameter=a>3</parameter><parameter=b>3</parameter><parameter=c>{}</parameter>"
    text = f"<tool_call><function=run>{arguments}</function></tool_call>"
    tools = [{"name": "run", "parameters": parameters}]
    _, (call,) = extract_tool_calls(text, tools, is_whole=True)
    assert json.loads(call.arguments) == {"a": 3, "b": "3", "c": {}}


CALLS_BY_INSTRUCTION = {
    "<tool_call>{}</tool_call>": JSON_CALL,
    "<tool_call>\n<function=f>": "<tool_call><function=search></function></tool_call>",
    "<tool_call>f\n<arg_key>a</arg_key>": "<tool_call>search</tool_call>",
    '{"name": function name, "parameters": dictionary': JSON_BODY,
}


@pytest.mark.parametrize("instruction", CALLS_BY_INSTRUCTION)
def test_only_the_format_of_the_template_is_parsed(instruction):
    call_format = detect_tool_call_format(instruction)
    for text in CALLS_BY_INSTRUCTION.values():
        content, calls = extract_tool_calls(text, TOOLS, is_whole=True, call_format=call_format)
        is_expected = text == CALLS_BY_INSTRUCTION[instruction]
        assert (content, len(calls)) == (("", 1) if is_expected else (text, 0))


@pytest.mark.parametrize("value", ["</tool_call>", "<tool_call>", f'\\"{JSON_CALL}</think>'])
@pytest.mark.parametrize(
    ("call_format", "pattern"),
    [
        (ToolCallFormat.TAGGED_JSON, "<tool_call>\n{}\n</tool_call>"),
        (ToolCallFormat.UNTAGGED_JSON, "{}"),
    ],
)
def test_json_string_may_contain_tags(call_format, pattern, value):
    text = pattern.format(json.dumps({"name": "search", "arguments": {"query": value}}))
    content, (call,) = extract_tool_calls(text, TOOLS, is_whole=True, call_format=call_format)
    assert (content, json.loads(call.arguments)) == ("", {"query": value})


@pytest.mark.parametrize(
    ("start", "end"),
    [
        ("<tool_call><function=search><parameter=query>", "</parameter></function></tool_call>"),
        ("<tool_call>search<arg_key>query</arg_key><arg_value>", "</arg_value></tool_call>"),
    ],
)
def test_argument_that_quotes_the_end_of_its_call_is_not_truncated(start, end):
    for ending in (end, end.removesuffix("</tool_call>")):
        text = f"{start}first{end}last{ending}"
        assert extract_tool_calls(text, TOOLS, is_whole=True) == (text, [])


@pytest.mark.parametrize(
    ("schema", "value", "expected"),
    [
        ({"type": "array"}, "['a', None]", '{"a":["a",null]}'),
        ({"type": "object"}, "{'b': False}", '{"a":{"b":false}}'),
        ({"type": "boolean"}, "True", '{"a":true}'),
        ({"type": "integer"}, "7.0", '{"a":7.0}'),
        ({"type": "integer", "nullable": True}, "None", '{"a":null}'),
        ({"type": "int"}, "7", '{"a":7}'),
        ({"anyOf": [{}, {"type": "null"}]}, "[7]", '{"a":[7]}'),  # Pydantic's `Any | None`.
        ({"anyOf": [{}, {"type": "null"}]}, "seven", '{"a":"seven"}'),
        ({"oneOf": [{"required": ["b"]}, {"type": "null"}]}, '{"b": 7}', '{"a":{"b":7}}'),
        ({"anyOf": [{"type": "integer"}, {"type": "null"}]}, "seven", None),
        ({"type": "integer", "anyOf": [{"minimum": 1}, {"maximum": -1}]}, "seven", None),
        ({"type": "integer"}, "seven", None),
        ({"type": "integer"}, "true", None),
        ({"type": "number"}, "1e999", None),
        ({"type": "array"}, "[{1, 2}]", None),
        ({"type": "array"}, "[1j]", None),
        ({"type": "array"}, "[open('a')]", None),
        ({"type": "object"}, "{1: 2}", None),
    ],
)
def test_argument_has_a_type_of_its_schema_or_stays_content(schema, value, expected):
    text = f"<tool_call><function=run><parameter=a>{value}</parameter></function></tool_call>"
    tools = [{"name": "run", "parameters": {"properties": {"a": schema}}}]
    message = extract_tool_calls(text, tools, is_whole=True)
    assert message == (("", [("run", expected)]) if expected else (text, []))


@pytest.mark.parametrize(("other_schema", "call_count"), [({}, 1), ({"type": "null"}, 0)])
def test_top_level_alternative_without_a_type_allows_any_argument(other_schema, call_count):
    text = "<tool_call><function=run><parameter=a>[7]</parameter></function></tool_call>"
    alternatives = [{"properties": {"a": schema}} for schema in ({"type": "integer"}, other_schema)]
    parameters = {"properties": {"a": {"description": "?"}}, "anyOf": alternatives}
    _, calls = extract_tool_calls(text, [{"name": "run", "parameters": parameters}], is_whole=True)
    assert calls == [("run", '{"a":[7]}')] * call_count
