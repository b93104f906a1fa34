"""Checks of a required or named `tool_choice` on a real server with a random model."""

import json

import pytest

from tests.support.tiny_model import CHAT_TEMPLATE

# `chat_template_kwargs` select the format of calls, and whether the prompt opens the reasoning.
TOOL_TEMPLATE = (
    "{% if tools %}{{ instruction }}{{ tools | length }}{% endif %}"
    + CHAT_TEMPLATE
    + "{{ ending }}"
)
INSTRUCTIONS = {  # By the start of an output.
    '<tool_call>\n{"name": "': "<tool_call>",
    "<tool_call>\n<function=": "<tool_call>\n<function=example>",
    "<tool_call>": "<tool_call>name<arg_key>key</arg_key>",
    '{"name": "': '{"name": function name, "parameters": dictionary',
}
COLORS = ["red", "green"]
PAINT_SCHEMA = {
    "type": "object",
    "properties": {"color": {"enum": COLORS}, "is_wet": {"type": "boolean"}},
    "required": ["color", "is_wet"],
}
TOOLS = [
    {"type": "function", "function": {"name": "paint", "parameters": PAINT_SCHEMA}},
    {"type": "function", "function": {"name": "stop"}},
]
PAINT_CHOICE = {"type": "function", "function": {"name": "paint"}}


async def request_calls(api, instruction="<tool_call>", ending="", **fields):
    """A random model would never end its reasoning, so a bias keeps it from starting any."""
    _, tokenized = await api.call("POST", "/tokenize", json={"prompt": "h"})
    body = {
        "messages": [{"role": "user", "content": "q"}],
        "tools": TOOLS,
        "chat_template_kwargs": {"instruction": instruction, "ending": ending},
        "logit_bias": {str(tokenized["tokens"][0]): -100},
        "max_tokens": 1000,
        "seed": 0,
        "return_token_ids": True,
    }
    return await api.call("POST", "/v1/chat/completions", json=body | fields)


def list_called_names(choice) -> list[str]:
    assert choice["finish_reason"] == "tool_calls", choice
    functions = [call["function"] for call in choice["message"]["tool_calls"]]
    for function in functions:
        arguments = json.loads(function["arguments"])
        if function["name"] == "paint":
            assert arguments.pop("color") in COLORS, function
            assert isinstance(arguments.pop("is_wet"), bool), function
        assert arguments == {}
    return [function["name"] for function in functions]


async def check_required_calls(api, decode_tokens) -> None:
    for output_start, instruction in INSTRUCTIONS.items():
        _, named = await request_calls(api, instruction, tool_choice=PAINT_CHOICE, n=4)
        for choice in named["choices"]:
            assert list_called_names(choice) == ["paint"]
            assert decode_tokens(choice["token_ids"]).lstrip().startswith(output_start)
        _, single = await request_calls(
            api, instruction, tool_choice="required", parallel_tool_calls=False, n=16
        )
        assert {(*list_called_names(c),) for c in single["choices"]} == {("paint",), ("stop",)}
    _, several = await request_calls(api, tool_choice="required", n=16)
    choices = [choice for choice in several["choices"] if choice["finish_reason"] != "length"]
    assert max(len(list_called_names(choice)) for choice in choices) > 1

    _, reasoning = await request_calls(api, ending="<think>", tool_choice="required", max_tokens=20)
    assert reasoning["choices"][0]["finish_reason"] == "length"
    assert "tool_call" not in reasoning["choices"][0]["message"]["content"]
    status, refusal = await request_calls(api, tool_choice=PAINT_CHOICE, stop="color")
    assert (status, refusal["error"]["code"]) == (410, "generation_failed")

    _, scored = await request_calls(api, tool_choice=PAINT_CHOICE, logprobs=True, top_logprobs=2)
    token_ids, entries = (
        (choice := scored["choices"][0])["token_ids"],
        choice["logprobs"]["content"],
    )
    assert [len(entry["top_logprobs"]) for entry in entries] == [2] * len(token_ids)
    prompt = scored["prompt_token_ids"] + token_ids
    _, plain = await api.complete(prompt=prompt, max_tokens=1, prompt_logprobs=0)
    positions = zip(
        plain["choices"][0]["prompt_logprobs"][-len(token_ids) :], token_ids, strict=True
    )
    expected = [position[str(token_id)]["logprob"] for position, token_id in positions]
    assert [entry["logprob"] for entry in entries] == pytest.approx(expected, abs=0.05)
    assert max(expected) < -0.1  # A mask would make most of them 0.
