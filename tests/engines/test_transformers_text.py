"""Chat prompts and output text of the transformers engine, with small hand-made tokenizers."""

import json

import pytest
import tokenizers
import transformers
from hypothesis import example, given, settings
from hypothesis import strategies as st

from weightcast.engines.interface import GenerationRequest
from weightcast.engines.transformers.text import Detokenizer, check_tool_support, tokenize_prompt
from weightcast.errors import InvalidRequestError

CHAT_TEMPLATE = (
    "{% if tools %}[{{ tools[0].name }}]{% endif %}"
    "{% for message in messages %}{{ '<' + message.role + '>' + message.content }}"
    "{% for call in message.tool_calls or [] %}{{ call.function.arguments.x }}{% endfor %};"
    "{% endfor %}"
    "{% if add_generation_prompt %}<assistant>{{ mode }}{{ reasoning_effort }}{% endif %}"
)
USER = {"role": "user", "content": "hi"}
WORD, SPACE, SPECIAL = 256, 257, 258


@pytest.fixture(scope="module")
def tokenizer():
    """Has byte fallback and strips a leading space, as the tokenizer of Llama 2 does."""
    vocabulary = {f"<0x{byte:02X}>": byte for byte in range(256)}
    vocabulary |= {"▁word": WORD, "▁": SPACE, "</s>": SPECIAL}
    backend = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, [], byte_fallback=True))
    decoders = tokenizers.decoders
    backend.decoder = decoders.Sequence(
        [
            decoders.Replace("▁", " "),
            decoders.ByteFallback(),
            decoders.Fuse(),
            decoders.Strip(" ", 1),
        ]
    )
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend, eos_token="</s>", chat_template=CHAT_TEMPLATE
    )


def create_tool_turn(arguments):
    call = {"id": "1", "type": "function", "function": {"name": "f", "arguments": arguments}}
    return {"role": "assistant", "content": None, "refusal": None, "tool_calls": [call]}


def render_chat(tokenizer, fields):
    request = GenerationRequest("", 1, parameters={"messages": [USER]} | fields)
    return tokenizer.decode(tokenize_prompt(tokenizer, request))


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, "<user>hi;<assistant>"),
        ({"add_generation_prompt": False}, "<user>hi;"),
        ({"add_generation_prompt": False, "continue_final_message": True}, "<user>hi"),
        ({"chat_template_kwargs": {"mode": "fast"}}, "<user>hi;<assistant>fast"),
        ({"reasoning_effort": "low"}, "<user>hi;<assistant>low"),
        ({"tools": [{"name": "f"}]}, "[f]<user>hi;<assistant>"),
        ({"messages": [USER | {"role": "developer"}]}, "<system>hi;<assistant>"),
        (
            {"messages": [USER | {"content": [{"type": "text", "text": "a"}] * 2}]},
            "<user>aa;<assistant>",
        ),
        ({"messages": [create_tool_turn(json.dumps({"x": 3}))]}, "<assistant>3;<assistant>"),
    ],
)
def test_chat_fields_reach_the_template(tokenizer, fields, expected):
    assert render_chat(tokenizer, fields) == expected


def test_template_gets_the_date_of_the_request(tokenizer, monkeypatch):
    template = (
        "  {% if strftime_now is defined %}{% set today = strftime_now('%-d/%b/%Y') %}{% endif %}"
        "{% macro get_day() %}{{ strftime_now('%d') | int + 1 }}{% endmacro %}"
        "{{ '<' + today + '>' + get_day() }}"
    )
    monkeypatch.setattr(tokenizer, "chat_template", template)
    request = GenerationRequest("", 1, 0, {"messages": [USER]}, created_unix_seconds=86_400)
    assert tokenizer.decode(tokenize_prompt(tokenizer, request)) == "<2/Jan/1970>3"


@pytest.mark.parametrize(
    ("fields", "name"),
    [
        ({"continue_final_message": True}, "add_generation_prompt"),
        ({"chat_template_kwargs": {"chat_template": "a"}}, "kwargs.chat_template"),
        ({"messages": [create_tool_turn("{")]}, "arguments"),
    ],
)
def test_invalid_chat_fields_are_named(tokenizer, fields, name):
    with pytest.raises(InvalidRequestError, match=name):
        render_chat(tokenizer, fields)


TOKEN_GROUPS = st.sampled_from(
    [[WORD], [SPACE], [SPECIAL], [999], [0x80], [0xF0], [0x0A], [*"😀".encode()], [*"€".encode()]]
)


@settings(derandomize=True, deadline=None, database=None, max_examples=200)
@given(st.lists(TOKEN_GROUPS, min_size=1, max_size=8))
@example([[*"😀😀😀".encode()]])
@example([[SPECIAL] * 6, [WORD]])
def test_text_equals_the_decoded_tokens(tokenizer, groups):
    token_ids = [token_id for group in groups for token_id in group]
    detokenizer = Detokenizer(tokenizer, [WORD, *"😀😀".encode()], [])
    texts = [
        detokenizer.add_token(token_id, is_last=count == len(token_ids))[0]
        for count, token_id in enumerate(token_ids, 1)
    ]
    assert "word" + "".join(texts) == tokenizer.decode([WORD, *token_ids], skip_special_tokens=True)


def test_stop_string_of_byte_tokens_stops_at_once(tokenizer):
    detokenizer = Detokenizer(tokenizer, [WORD], ["\n"])
    results = [detokenizer.add_token(token_id, is_last=False) for token_id in b"a\n"]
    assert results == [("", False), ("a", True)]


def create_tool_request(**fields):
    return GenerationRequest("", 1, 0, {"messages": [USER], "tools": [{"name": "f"}]} | fields)


def test_tools_are_refused_if_the_template_ignores_them(tokenizer, monkeypatch):
    monkeypatch.setattr(tokenizer, "chat_template", "{# no tools #}{{ messages[0].content }}")
    with pytest.raises(InvalidRequestError, match="does not support 'tools'"):
        check_tool_support(tokenizer, create_tool_request())


def test_unknown_tool_call_format_needs_tool_choice_none(tokenizer):
    check_tool_support(tokenizer, create_tool_request(tool_choice="none"))
    with pytest.raises(InvalidRequestError, match="unknown format"):
        check_tool_support(tokenizer, create_tool_request())


def test_messages_and_tools_do_not_select_the_format_of_calls(tokenizer, monkeypatch):
    monkeypatch.setattr(tokenizer, "chat_template", "{{ tools }}{{ messages[0].content }}")
    quote = "<tool_call>"
    for fields in ({"messages": [USER | {"content": quote}]}, {"tools": [{"name": quote}]}):
        with pytest.raises(InvalidRequestError, match="unknown format"):
            check_tool_support(tokenizer, create_tool_request(**fields))
