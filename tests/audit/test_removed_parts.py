"""A record may omit a whole field, but not a part of one."""

import json

import msgspec
import pytest

from weightcast.audit.comparison import find_difference
from weightcast.audit.records import parse_record
from weightcast.engines.interface import Output, PromptDetails
from weightcast.engines.tool_calls import ToolCall

CALL_TEXT = '<tool_call>{"name": "f"}</tool_call>'
TOP = {1: -0.5, 2: -1.0, 3: -2.0}
OUTPUT = Output(
    [1, 2], [CALL_TEXT, ""], [-0.5, -1.0], "stop", [TOP] * 2, PromptDetails([1, 2], [-1.0], [TOP])
)
REQUEST = {
    "messages": [{"role": "user", "content": "a"}],
    "tools": [{"type": "function", "function": {"name": "f"}}],
}
RESPONSE = {"weight_version": 1, "engine_parameters": {}, "choices": [{"token_ids": [1, 2]}]}
COMPLETE_FIELDS = {
    "finish_reason": "tool_calls",
    "tool_calls": [ToolCall("f", "{}")],
    "top_logprobs": [TOP, TOP],
    "prompt_logprobs": [{}, TOP],
}


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({}, None),
        ({"top_logprobs": [], "prompt_logprobs": []}, None),
        ({"tool_calls": [], "finish_reason": "stop"}, "tool_calls"),
        ({"top_logprobs": [TOP, {2: -1.0, 3: -2.0}]}, "top_logprobs[1] lacks"),
        ({"top_logprobs": [TOP]}, "top_logprobs has 1 positions"),
        ({"prompt_logprobs": [{}]}, "prompt_logprobs has 1 positions"),
        ({"prompt_logprobs": [{}, {2: -1.0}]}, "prompt_logprobs[1] lacks"),
    ],
)
def test_removed_part_of_a_field_is_a_mismatch(changes, cause):
    (claim,) = parse_record(json.dumps({"request": REQUEST, "response": RESPONSE}), 1)
    claim = msgspec.structs.replace(claim, **COMPLETE_FIELDS | changes)
    difference = find_difference(claim, OUTPUT, 0)
    assert difference is None if cause is None else cause in str(difference)
