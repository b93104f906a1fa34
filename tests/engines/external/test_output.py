"""Where an output may be cut, and which streams are rejected."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.host import RecordingSink
from weightcast.engines.external.client import ServerError
from weightcast.engines.external.generation.output import OutputBuffer
from weightcast.engines.external.generation.request import ParsedRequest
from weightcast.engines.external.server_api import Delta, ServerApi, ServerRequest
from weightcast.engines.external.servers.sglang.api import SglangApi
from weightcast.errors import InvalidRequestError


def create_buffer(stop_texts=(), has_logprobs=False, max_tokens=100, **parameters):
    sink = RecordingSink()
    request = ParsedRequest(list(stop_texts), False, has_logprobs, "", True, None, parameters, [])
    return OutputBuffer(sink, request, max_tokens), sink


def run_buffer(pieces, stop_texts, start_index=0, end_index=None):
    """Token i has the text `pieces[i]`. With `end_index`, the server is lost before that token."""
    output, sink = create_buffer(stop_texts)
    for index in range(start_index, len(pieces) if end_index is None else end_index):
        is_last = index == len(pieces) - 1
        output.add_deltas([Delta([index], pieces[index], None, "length" if is_last else None)])
        if output.has_stop_text or is_last:
            output.finish(1)
            break
    return sink


@settings(derandomize=True, deadline=None, database=None)
@given(
    pieces=st.lists(st.text("ab", max_size=3), min_size=1, max_size=12),
    stop_texts=st.lists(st.text("ab", min_size=2, max_size=5), max_size=2),
    cut_index=st.integers(0, 12),
)
def test_resumption_at_any_point_gives_the_same_output(pieces, stop_texts, cut_index):
    expected = run_buffer(pieces, stop_texts)
    assert "".join(pieces).startswith(expected.text)
    assert not any(stop in expected.text for stop in stop_texts)
    first = run_buffer(pieces, stop_texts, end_index=min(cut_index, len(pieces)))
    rest = (
        RecordingSink() if first.outcome else run_buffer(pieces, stop_texts, len(first.token_ids))
    )
    assert first.token_ids + rest.token_ids == expected.token_ids
    assert first.text + rest.text == expected.text
    assert (first.outcome or rest.outcome) == expected.outcome


def test_token_inside_a_character_waits_for_its_text():
    output, sink = create_buffer()
    output.add_deltas([Delta([1], "a"), Delta([2], "")])
    assert sink.token_ids == [1]
    output.add_deltas([Delta([3], "\u00e9")])
    assert (sink.token_ids, sink.text) == ([1, 2, 3], "a\u00e9")


class ByteApi(ServerApi):
    async def detokenize_prompt(self, prompt_ids):
        return bytes(prompt_ids).decode(errors="replace")


async def test_merged_event_that_ends_inside_a_character_waits():
    api, (output, sink) = ByteApi(None), create_buffer()
    for data, text, expected in (
        (b"ab", "ab", b"ab"),
        (b"c\xc3", "c", b"ab"),
        (b"\xa9d", "\u00e9d", b"abc\xc3\xa9d"),
    ):
        await api.mark_partial_endings(deltas := [Delta(list(data), text)])
        output.add_deltas(deltas)
        assert (bytes(sink.token_ids), sink.text) == (expected, expected.decode())


@pytest.mark.parametrize("texts", [["a..b.c"], ["a.", ".b.c"], ["a", ".."]])
async def test_tokens_of_a_merged_event_end_at_the_stop_string(texts):
    output, sink = create_buffer([".."], has_logprobs=True)
    for text in texts:
        output.add_deltas([Delta(list(text.encode()), text, [-1.0] * len(text))])
    await output.remove_tokens_after_stop(list(b"."), ByteApi(None).detokenize_prompt)
    output.finish(1)
    assert (bytes(sink.token_ids), sink.text, len(sink.logprobs)) == (b"a..", "a", 3)


def test_stop_string_within_min_tokens_does_not_end_the_output():
    output, sink = create_buffer(["b"], min_tokens=3)
    output.add_deltas([Delta([index], text) for index, text in enumerate("abbcbd")])
    output.finish(1)
    assert (sink.token_ids, sink.text, sink.outcome) == ([0, 1, 2, 3, 4], "abbc", "stop")


@pytest.mark.parametrize(
    ("texts", "stop_text", "expected_data", "expected_text"),
    [
        (["a.bcd", "e."], ".", b"a.bcde.", "a.bcde"),
        (["a", ".bc.d."], ".", b"a.bc.", "a.bc"),
        (["a....b"], "..", b"a...", "a."),
    ],
)
async def test_merged_event_stops_only_after_min_tokens(
    texts, stop_text, expected_data, expected_text
):
    output, sink = create_buffer([stop_text], min_tokens=3)
    deltas = [Delta(list(text.encode()), text) for text in texts]
    await output.count_stops_after_min_tokens(deltas, list(b"."), ByteApi(None).detokenize_prompt)
    output.add_deltas(deltas)
    await output.remove_tokens_after_stop(list(b"."), ByteApi(None).detokenize_prompt)
    output.finish(1)
    assert (bytes(sink.token_ids), sink.text) == (expected_data, expected_text)


@pytest.mark.parametrize(("stop_reason", "expected_text"), [(None, "a"), (36, "a"), ("$", "a$")])
async def test_stop_field_does_not_add_the_text_of_an_eos_token(stop_reason, expected_text):
    class Client:
        async def stream_events(self, path, body, decoder, on_response):
            choice = {"text": "a$", "token_ids": list(b"a$"), "finish_reason": "stop"}
            yield [decoder.decode(json.dumps({"choices": [choice | {"stop_reason": stop_reason}]}))]

    completion = ServerRequest(None, [1], 9, 0, False, "", {"include_stop_str_in_output": True})
    batches = [batch async for batch in ByteApi(Client()).stream_completion(completion, None)]
    assert batches[0][0].text == expected_text


async def test_withheld_stop_string_does_not_select_one_before_min_tokens():
    async def detokenize(token_ids):
        return "".join(["a", " ", " \ufffd"][token_id] for token_id in token_ids)

    output, _ = create_buffer([" "], min_tokens=3)
    deltas = [Delta([0, 1, 0, 2], "a a")]
    await output.count_stops_after_min_tokens(deltas, [0], detokenize)
    output.add_deltas(deltas)
    assert not output.has_stop_text


async def test_sglang_token_ids_wait_for_their_text_and_logprobs():
    class Client:
        socket_path = "server.sock"

        async def stream_events(self, path, body, decoder, on_response):
            for data, text, count in ((b"abc", "a", 1), (b"", "b", 2), (b"d", "cd", 4)):
                logprobs = {"token_logprobs": [-1.0] * len(text)}
                event = {"choices": [{"text": text, "token_ids": list(data), "logprobs": logprobs}]}
                if body.get("stream_options", {}).get("continuous_usage_stats"):
                    event["usage"] = {"completion_tokens": count}
                yield [decoder.decode(json.dumps(event))]

    stream = SglangApi(Client()).stream_completion(
        ServerRequest(None, [1], 9, 0, True, "", {}), None
    )
    deltas = [
        (bytes(x.token_ids), x.text, len(x.logprobs)) async for batch in stream for x in batch
    ]
    assert deltas == [(b"a", "a", 1), (b"b", "b", 1), (b"cd", "cd", 2)]


def test_detected_repetition_finishes_the_output():
    output, sink = create_buffer()
    output.add_deltas([Delta([1], "a", None, "repetition")])
    output.finish(1)
    assert (sink.token_ids, sink.outcome) == ([1], "stop")


@pytest.mark.parametrize(
    ("delta", "cause"),
    [
        (Delta([1], "a", [-1.0], "abort"), "finish_reason='abort'"),
        (Delta([1], "a", [-1.0]), "without a finish_reason"),
        (Delta([1, 2], "a", [-1.0], "stop"), "one logprob per token"),
        (Delta([1, 2, 3], "a", [-1.0] * 3, "stop"), "more than max_tokens"),
    ],
)
def test_incomplete_stream_is_never_a_finished_output(delta, cause):
    output, sink = create_buffer(has_logprobs=True, max_tokens=2)
    with pytest.raises(ServerError, match=cause):
        output.add_deltas([delta])
        output.finish(1)
    assert sink.outcome is None


@pytest.mark.parametrize("min_tokens", [3, 4])
def test_stop_before_min_tokens_is_an_error(min_tokens):
    output, sink = create_buffer(min_tokens=min_tokens)
    output.add_deltas([Delta([1, 2, 0], "ab", None, "stop")])
    if min_tokens == 3:
        output.finish(1)
        assert sink.outcome == "stop"
    else:
        with pytest.raises(InvalidRequestError, match="min_tokens"):
            output.finish(1)
