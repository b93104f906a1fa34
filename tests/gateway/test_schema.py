"""Request validation, resume tokens and stream assembly, without sockets."""

import base64
import contextlib
import json
import random
import time

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from weightcast.api.requests import decode_request_body, parse_completion_request
from weightcast.api.responses import ResponseFormatter, assemble_stream
from weightcast.api.resume_token import ResumeTokenSigner, verify_resume_token
from weightcast.api.trajectory import TokenBatch, Trajectory
from weightcast.audit.records import parse_record
from weightcast.errors import InvalidRequestError, RequestAbortedError, RequestRefusedError

KEY = b"k" * 32
DIGEST = "ab" * 32
BODY = {"prompt": "hello", "seed": 7, "max_tokens": 4, "temperature": 0.5, "top_p": 0.9}


def create_trajectory(body=BODY):
    request = parse_completion_request(body)
    trajectory = Trajectory(request, verify_resume_token(KEY, request))
    trajectory.set_source(5, DIGEST, {"engine": "standin"})
    return trajectory


async def create_events(batches, finish_reason=None, body=BODY):
    trajectory = create_trajectory(body)
    formatter = ResponseFormatter(trajectory, KEY)
    for token_ids in batches:
        trajectory.add_tokens(token_ids, "x" * len(token_ids), [-0.5] * len(token_ids))
    if finish_reason:
        trajectory.finish(finish_reason, 1)
    return [formatter.format_event(trajectory.pop_batch(1)) for _ in batches]


def add_resume(body, event, token_ids):
    return body | {"resume": {"resume_token": event["resume_token"], "token_ids": token_ids}}


@pytest.mark.parametrize(
    ("body", "expected_text"),
    [
        (b"", "not a JSON object"),
        (b"[]", "not a JSON object"),
        (b'{"prompt": "\xff"}', "not a JSON object"),
        (b'{"prompt": "\\ud800"}', "not a JSON object"),
        (b'{"prompt": "a", "x":' + b"[" * 100_000, "not a JSON object"),
        (b'{"prompt": "a", "x":' + b"[" * 100 + b"]" * 100 + b"}", "nested"),
        (b"{}", "needs `prompt`"),
        (b'{"prompt": 3}', "prompt"),
        (b'{"prompt": []}', "empty"),
        (b'{"prompt": ["a", "b"]}', "one string"),
        (b'{"prompt": [1, -2]}', "token IDs"),
        (b'{"prompt": "a", "max_tokens": 0}', "max_tokens"),
        (b'{"prompt": "a", "max_tokens": 2000000}', "1048576"),
        (b'{"prompt": "a", "max_tokens": true}', "max_tokens"),
        (b'{"prompt": "a", "seed": 18446744073709551616}', "8 bytes"),
        (b'{"prompt": "a", "n": 0}', r"\$\.n"),
        (b'{"prompt": "a", "x": 99999999999999999999999}', "cannot be encoded"),
        (b'{"prompt": "a", "resume": {"token_ids": []}}', "resume_token"),
        (b'{"messages": []}', "messages"),
    ],
    ids=lambda value: repr(value)[:50],
)
def test_invalid_body_is_rejected_with_its_cause(body, expected_text):
    with pytest.raises(InvalidRequestError, match=expected_text):
        parse_completion_request(decode_request_body(body))


FIELD_NAMES = st.sampled_from(
    ["prompt", "messages", "max_tokens", "seed", "resume", "resume_token", "token_ids", "role", "x"]
)
JSON_VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(max_size=8),
    lambda values: st.lists(values, max_size=3) | st.dictionaries(FIELD_NAMES, values, max_size=3),
    max_leaves=8,
)


@settings(derandomize=True, deadline=None, database=None, max_examples=200)
@given(st.dictionaries(FIELD_NAMES, JSON_VALUES, max_size=3))
def test_any_body_is_usable_or_rejected(fields):
    with contextlib.suppress(InvalidRequestError):
        trajectory = create_trajectory({"prompt": "a"} | fields)
        assert 1 <= trajectory.create_generation_request(can_hand_off=True).max_tokens <= 1 << 20


def test_unknown_fields_and_token_ids_reach_the_engine_unchanged():
    body = {"prompt": [[9, 0, 9]], "model": "m", "logprobs": 1, "vendor": {"a": [1]}, "stop": None}
    request = parse_completion_request(body).create_generation_request()
    assert (request.prompt, request.max_tokens) == ([9, 0, 9], 16)
    assert request.parameters == {"logprobs": 1, "vendor": {"a": [1]}}


def test_random_seeds_do_not_follow_the_callers_random_state():
    state, seeds = random.getstate(), set()
    for body in ({"prompt": "a"}, {"prompt": "a"}, {"prompt": "a", "seed": None}):
        random.setstate(state)
        seeds.add(parse_completion_request(body).seed)
    assert len(seeds) == 3


FORMAT_1_TOKENS = {
    0: (
        "AQAFAAAAAAAAAAIAAADPbsRChzfKUR6UnzgYFqRId8ZV0QTnkeFSX4hAq6ur"
        "q6urq6urq6urq6urq6urq6urq6urq6urq6urq6sjtNF7z_qIDKphPkU4RcG9"
    ),
    7: (
        "AQAFAAAAAAAAAAIAAADPbsRChzfKUYQ1KjgYFqRId8ZV0TlCATlTX4hAq6ur"
        "q6urq6urq6urq6urq6urq6urq6urq6urq6urq6vJlaArKKgoyHeOeNQ7KqtJ"
    ),
}


@pytest.mark.parametrize(("body", "seed"), [({"prompt": "hello", "user": "u"}, 0), (BODY, 7)])
def test_resume_token_of_format_1_opens(body, seed):
    trajectory = create_trajectory(
        add_resume(body, {"resume_token": FORMAT_1_TOKENS[seed]}, [1, 2])
    )
    assert (trajectory.pin.version, trajectory.pin.digest) == (5, DIGEST)
    assert trajectory.request.seed == seed


@pytest.mark.parametrize(
    "token",
    [
        "AgAFAAAAAAAAAAIAAADPbsRChzfKUR8dcTjjBgUrPsovxMCTxeYnqIRAq6urq6urq6urq6urq6urq6urq6urq6ur"
        "q6urq6urq6sHAAAAAAAAANu8QWtL3Pfd1yzpcYECyadcozOg",
        "AwAFAAAAAAAAAAIAAADPbsRChzfKUXANcjrkK8jDwa-8lXd9Gd4AnslAq6urq6urq6urq6urq6urq6urq6urq6ur"
        "q6urq6urq6sHAAAAAAAAAHxQQ2sAAAAAAAAAAAA-mJ3WMwPNvqs1c0zdBsOH",
    ],
    ids=["format_2", "format_3"],
)
def test_resume_token_of_format_2_or_3_opens(token):
    trajectory = create_trajectory(add_resume(BODY, {"resume_token": token}, [1, 2]))
    assert (trajectory.pin.version, trajectory.pin.digest) == (5, DIGEST)


@pytest.mark.parametrize(
    ("token_ids", "finish_reason", "invalid_max_tokens"),
    [([1, 2, 3, 4], "length", 5), ([1, 2, 3, 4], None, 5), ([1, 2], None, 2)],
)
async def test_resumption_cannot_move_the_end_across_the_received_tokens(
    token_ids, finish_reason, invalid_max_tokens
):
    (event,) = await create_events([token_ids], finish_reason)
    body = add_resume(BODY, event, token_ids)
    assert list(create_trajectory(body).token_ids) == token_ids
    with pytest.raises(InvalidRequestError, match=f"max_tokens={invalid_max_tokens}") as raised:
        create_trajectory(body | {"max_tokens": invalid_max_tokens})
    assert raised.value.code == "invalid_resume_token"


async def test_resumption_and_audit_get_the_time_of_the_first_request(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: 86_400.0)
        (event,) = await create_events([[1]])
    body = add_resume(BODY, event, [1])
    resumed = create_trajectory(body).create_generation_request(can_hand_off=True)
    (claim,) = parse_record(json.dumps({"request": BODY, "response": event}), 1)
    assert resumed.created_unix_seconds == claim.request.created_unix_seconds == 86_400


async def test_resume_token_binds_the_key_order_that_a_template_can_print():
    function = {"name": "search", "description": "Search."}
    body = {"messages": [{"role": "user", "content": "a"}], "tools": [{"function": function}]}
    trajectory = Trajectory(parse_completion_request(body, is_chat=True))
    trajectory.set_source(5, DIGEST, {"engine": "transformers"})
    token = ResumeTokenSigner(KEY, trajectory).sign_batch(TokenBatch(0, [1], "", None, None))
    body["resume"] = {"resume_token": token, "token_ids": [1]}
    assert verify_resume_token(KEY, parse_completion_request(body, is_chat=True)).version == 5
    sorted_body = json.loads(json.dumps(body, sort_keys=True))
    with pytest.raises(InvalidRequestError, match="key order"):
        verify_resume_token(KEY, parse_completion_request(sorted_body, is_chat=True))


def test_only_a_released_format_is_signed_without_the_key_order(monkeypatch):
    function = {"name": "search", "description": "Search."}
    body = {"messages": [{"role": "user", "content": "a"}], "tools": [{"function": function}]}

    def verify_token(token):
        resumed_body = add_resume(body, {"resume_token": token}, [1])
        return verify_resume_token(KEY, parse_completion_request(resumed_body, is_chat=True))

    format_2_token = (
        "AgAFAAAAAAAAAAEAAAAC208SjYEVp6MjIjhSByEjLZgtKkjeGEYd_8lAq6urq6urq6urq6urq6urq6urq6urq6ur"
        "q6urq6urq6sxJl4mAAAAAJIVQmuF31mY-Swoh4TYT_6XOzMK"
    )
    assert verify_token(format_2_token).version == 5
    trajectory = Trajectory(parse_completion_request(body, is_chat=True))
    trajectory.set_source(5, DIGEST, {"engine": "transformers"})
    with monkeypatch.context() as patch:
        patch.setattr("weightcast.api.resume_token._hash_key_order", lambda request: b"")
        signer = ResumeTokenSigner(KEY, trajectory)
    with pytest.raises(InvalidRequestError, match="key order"):
        verify_token(signer.sign_batch(TokenBatch(0, [1], "", None, None)))


async def test_resume_token_restores_the_pin_whatever_the_field_order():
    events = await create_events([[1], [2, 3]])
    body = add_resume(dict(reversed(BODY.items())), events[1], [1, 2, 3])
    pin = verify_resume_token(KEY, parse_completion_request(body))
    assert (pin.version, pin.digest) == (5, DIGEST)


@pytest.mark.parametrize(
    ("changes", "token_ids"),
    [
        ({"prompt": "hellp"}, [1, 2]),
        ({"seed": 8}, [1, 2]),
        ({"temperature": 1}, [1, 2]),
        ({}, [1]),
        ({}, [2, 1]),
        ({}, [1, 2, 3]),
    ],
)
async def test_resume_token_rejects_a_caller_mistake(changes, token_ids):
    (event,) = await create_events([[1, 2]])
    with pytest.raises(InvalidRequestError) as raised:
        create_trajectory(add_resume(BODY | changes, event, token_ids))
    assert raised.value.code == "invalid_resume_token"


async def test_every_byte_of_a_resume_token_is_checked():
    (event,) = await create_events([[1, 2]])
    data = base64.urlsafe_b64decode(event["resume_token"])
    altered = [data[:i] + bytes([data[i] ^ 1]) + data[i + 1 :] for i in range(len(data))]
    for token in ["", "é", "abc", *(base64.urlsafe_b64encode(item).decode() for item in altered)]:
        with pytest.raises(InvalidRequestError, match="resume_token"):
            create_trajectory(add_resume(BODY, {"resume_token": token}, [1, 2]))


async def test_stopped_output_cannot_be_resumed():
    (event,) = await create_events([[1, 2]], "stop")
    with pytest.raises(InvalidRequestError, match="already stopped"):
        create_trajectory(add_resume(BODY, event, [1, 2]))


@pytest.mark.parametrize(
    "source",
    [(6, DIGEST, {"engine": "standin"}), (5, "cd" * 32, {"engine": "standin"}), (5, DIGEST, {})],
)
def test_trajectory_refuses_another_version_digest_or_engine(source):
    with pytest.raises(RequestRefusedError):
        create_trajectory().set_source(*source)


async def test_tokens_before_an_abort_are_read_before_it():
    trajectory = create_trajectory()
    trajectory.add_tokens([1], "a", None)
    trajectory.abort("version_evicted", "evicted")
    trajectory.finish("length", 1)
    batch = trajectory.pop_batch(10)
    assert (batch.token_ids, batch.finish_reason) == ([1], None)
    with pytest.raises(RequestAbortedError):
        trajectory.pop_batch(10)


async def test_assembled_stream_spans_a_resumption():
    first = await create_events([[1], [2]])
    second = await create_events([[3], [4]], "length", add_resume(BODY, first[-1], [1, 2]))
    abort = {"error": {"code": "gateway_lost", "message": ""}}
    (choice,) = assemble_stream([*first, abort, *second])["choices"]
    assert (choice["token_ids"], choice["text"]) == ([1, 2, 3, 4], "xxxx")
    assert (choice["finish_reason"], choice["logprobs"]["token_logprobs"]) == ("length", [-0.5] * 4)
    assert assemble_stream([*first, abort]) == abort
    for events in (
        [first[0], *second],
        [*first, *first],
        [first[0], first[1] | {"weight_version": 6}],
        [first[0], first[1] | {"seed": 8}],
    ):
        with pytest.raises(InvalidRequestError, match="not one output"):
            assemble_stream(events)
