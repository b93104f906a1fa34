"""Fields that vLLM or SGLang alone would apply differently from the other engines."""

import json
from unittest import mock

import pytest

from weightcast.engines.external.generation.request import parse_request
from weightcast.engines.external.server_api import ServerRequest
from weightcast.engines.external.servers.sglang.api import SglangApi
from weightcast.engines.external.servers.vllm.api import VllmApi
from weightcast.engines.interface import GenerationRequest
from weightcast.errors import InvalidRequestError


def parse_fields(api_class, **fields):
    request = GenerationRequest([1], 4, parameters=fields)
    return parse_request(request, api_class(mock.Mock(socket_path="/unused")), {"<|sep|>": 3})


async def read_vllm_deltas(tokens: list[bytes], events, has_byte_fallback=False, **parameters):
    """`events` has the token IDs and the text of each event. The prompt is token 0."""

    async def stream_events(path, body, decoder, on_response):
        for index, (token_ids, text) in enumerate(events, 1):
            reason = "length" if index == len(events) else None
            choice = {"token_ids": token_ids, "text": text, "finish_reason": reason}
            yield [decoder.decode(json.dumps({"choices": [choice]}))]

    async def detokenize_prompt(token_ids):
        text = b"".join(tokens[token_id] for token_id in token_ids).decode(errors="replace")
        return "\ufffd" * len(token_ids) if has_byte_fallback and "\ufffd" in text else text

    api = VllmApi(mock.Mock(socket_path="/unused", stream_events=stream_events))
    api.detokenize_prompt = detokenize_prompt
    stream = api.stream_completion(ServerRequest(None, [0], 9, 0, False, "", parameters), None)
    return [delta async for deltas in stream for delta in deltas]


async def read_vllm_text(tokens: list[bytes], events, **options) -> str:
    return "".join(delta.text for delta in await read_vllm_deltas(tokens, events, **options))


@pytest.mark.parametrize("stop", ["|", "sep", "a<", ">\n", ["end", "<|"]])
def test_sglang_gets_no_stop_string_that_could_match_in_a_special_token(stop):
    parsed = parse_fields(SglangApi, stop=stop)
    assert parsed.stop_texts and "stop" not in parsed.parameters
    assert parse_fields(SglangApi, stop="</answer>").parameters["stop"] == ["</answer>"]


@pytest.mark.parametrize("name", ["frequency_penalty", "presence_penalty"])
def test_sglang_refuses_penalties_that_need_different_histories(name):
    with pytest.raises(InvalidRequestError, match=f"{name}.*repetition_penalty"):
        parse_fields(SglangApi, repetition_penalty=1.1, **{name: 0.5})
    parse_fields(SglangApi, repetition_penalty=1.0, **{name: 0.5})
    parse_fields(SglangApi, repetition_penalty=1.1, **{name: 0.0})


def test_vllm_gets_at_most_four_stop_strings():
    assert parse_fields(VllmApi, stop=list("abcd")).parameters["stop"] == list("abcd")
    parsed = parse_fields(VllmApi, stop=list("abcde"))
    assert (parsed.stop_texts, parsed.parameters) == (list("abcde"), {})


@pytest.mark.parametrize("sign", [1, -1])
def test_logit_bias_that_vllm_would_clamp_is_refused(sign):
    parse_fields(VllmApi, logit_bias={"5": sign * 100})
    with pytest.raises(InvalidRequestError, match="logit_bias"):
        parse_fields(VllmApi, logit_bias={"5": sign * 101})


async def test_token_outside_allowed_token_ids_is_never_returned():
    tokens = [b"p", b"a"]
    assert await read_vllm_text(tokens, [([1], "a")], allowed_token_ids=[1]) == "a"
    with pytest.raises(InvalidRequestError, match="allowed_token_ids"):
        await read_vllm_text(tokens, [([0], "p")], allowed_token_ids=[1], min_tokens=1)


@pytest.mark.parametrize(
    ("events", "expected_text"),
    [
        ([([2], "")], " "),
        ([([1], "a"), ([2], "")], "a "),
        ([([1, 1, 2], "aa")], "aa "),
        ([([1], "a"), ([2], ""), *[([3], "")] * 5], "a ééééé"),
        ([([2], ""), ([4], " é")], " é"),
        ([([1, 2, 4], "a é")], "a é"),
    ],
)
async def test_complete_characters_of_vllms_last_tokens_are_kept(events, expected_text):
    tokens = [b"p", b"a", b" \xc3", b"\xa9\xc3", b"\xa9"]
    assert await read_vllm_text(tokens, events) == expected_text


@pytest.mark.parametrize("byte_count", [7, 8])
async def test_text_of_byte_fallback_tokens_is_not_repeated(byte_count):
    tokens = [bytes([byte]) for byte in "pa日本語".encode()]
    events = [(list(range(1, byte_count + 1)), "a日本")]
    assert await read_vllm_text(tokens, events, has_byte_fallback=True) == "a日本"
