"""Turns a line of an audit file into the claim that it makes, and compares it with an output."""

import json
from typing import Annotated, Any

import msgspec

from weightcast.api.requests import TokenId, parse_completion_request
from weightcast.api.responses import assemble_stream
from weightcast.engines.interface import GenerationRequest, Output
from weightcast.errors import InvalidRequestError, WeightcastError


class InvalidRecordError(WeightcastError):
    """The line is not an audit record."""


class InconsistentRecordError(WeightcastError):
    """The record contradicts itself, so no version can have produced it."""


class Claim(msgspec.Struct, frozen=True, array_like=True):
    """That `version` answers `request` with `token_ids`, from `first_token_index` on."""

    line_number: int
    version: int
    digest: str | None
    engine_parameters: dict[str, Any]
    request: GenerationRequest
    first_token_index: int
    token_ids: list[int]
    text: str | None  # None unless it is the text of the whole output.
    logprobs: list[float] | None  # Of the last tokens of `token_ids`.
    finish_reason: str | None  # None for a stream that the caller stopped reading.


_Logprob = Annotated[float, msgspec.Meta(ge=-1e308, le=1e308)]


class _TokenLogprob(msgspec.Struct):
    logprob: _Logprob


class _Logprobs(msgspec.Struct):
    token_logprobs: list[_Logprob] | None = None
    content: list[_TokenLogprob] | None = None


class _Message(msgspec.Struct):
    content: str | None = None


class _Choice(msgspec.Struct):
    token_ids: list[TokenId]
    finish_reason: str | None
    text: str | None = None
    message: _Message | None = None
    logprobs: _Logprobs | None = None


class _Response(msgspec.Struct):
    weight_version: Annotated[int, msgspec.Meta(ge=-(1 << 63), le=(1 << 63) - 1)]
    engine_parameters: dict[str, Any]
    choices: Annotated[list[_Choice], msgspec.Meta(min_length=1, max_length=1)]
    weight_digest: str | None = None
    first_token_index: Annotated[int, msgspec.Meta(ge=0, le=1 << 32)] | None = None


class _Record(msgspec.Struct):
    request: dict[str, Any] | str  # A string is the body as it was sent.
    response: dict[str, Any] | list[dict[str, Any]] | str  # A list holds the events of a stream.


def _decode_object(value: dict[str, Any] | str) -> dict[str, Any]:
    return msgspec.json.decode(value, type=dict[str, Any]) if isinstance(value, str) else value


def _join_events(events: list[dict[str, Any]]) -> dict[str, Any]:
    if not events:
        raise InvalidRecordError("`response` is an empty list of events")
    try:
        return assemble_stream(events)
    except InvalidRequestError as error:
        raise InconsistentRecordError(str(error)) from error
    except (KeyError, TypeError, AttributeError) as error:
        raise InvalidRecordError(f"an event lacks a field or has a wrong type: {error}") from error


def parse_record(line: str, line_number: int) -> Claim | None:
    """Return None for a refusal, an abort, or a stream that was stopped before its first token."""
    try:
        # Unlike msgspec, `json` reads the NaN that Python writes for a field such as a reward.
        record = msgspec.convert(json.loads(line), _Record)
        if isinstance(record.response, list):
            body = _join_events(record.response)
        else:
            body = _decode_object(record.response)
        if body.get("error") is not None and not body.get("choices"):
            return None
        response = msgspec.convert(body, _Response)
        request_body = _decode_object(record.request)
        if request_body.get("seed") is None:  # Release 0.1 returned no seed, and used 0.
            request_body = request_body | {"seed": body.get("seed") or 0}
        request = parse_completion_request(request_body)
        msgspec.json.encode(response)  # Raises for a string that is not valid Unicode.
    except (ValueError, InvalidRequestError, RecursionError) as error:
        raise InvalidRecordError(
            f'{error}; expected {{"request": BODY, "response": BODY}} on one line'
        ) from error
    choice = response.choices[0]
    if not choice.token_ids and choice.finish_reason is None:
        return None
    resumed_token_ids = request.resume.token_ids if request.resume else []
    first_token_index, token_ids = response.first_token_index, choice.token_ids
    text = choice.message.content if choice.message else choice.text
    if first_token_index is None:
        first_token_index = len(resumed_token_ids)
    if first_token_index or choice.finish_reason is None:
        text = None
    if first_token_index == len(resumed_token_ids):
        first_token_index, token_ids = 0, resumed_token_ids + token_ids
    generation = request.create_generation_request()
    if choice.finish_reason is None:
        max_tokens = min(request.max_tokens, first_token_index + len(token_ids))
        generation = msgspec.structs.replace(generation, max_tokens=max_tokens)
    logprobs = choice.logprobs or _Logprobs()
    return Claim(
        line_number=line_number,
        version=response.weight_version,
        digest=response.weight_digest,
        engine_parameters=response.engine_parameters,
        request=generation,
        first_token_index=first_token_index,
        token_ids=token_ids,
        text=text,
        logprobs=logprobs.token_logprobs or [item.logprob for item in logprobs.content or ()],
        finish_reason=choice.finish_reason,
    )


def find_difference(claim: Claim, output: Output, logprob_tolerance: float) -> str | None:
    """Describe the first way in which `claim` differs from the recomputed `output`."""
    start = claim.first_token_index
    expected_token_ids = output.token_ids[start:]
    pairs = zip(claim.token_ids, expected_token_ids, strict=False)
    for token_index, (actual, expected) in enumerate(pairs, start):
        if actual != expected:
            return f"token_index={token_index} is {actual}, expected {expected}"
    if (token_count := start + len(claim.token_ids)) != len(output.token_ids):
        return f"{token_count=}, expected {len(output.token_ids)}"
    if claim.finish_reason not in (None, output.finish_reason):
        return f"finish_reason={claim.finish_reason!r}, expected {output.finish_reason!r}"
    if claim.text not in (None, "".join(output.token_texts)):
        return "the text does not match the token IDs"
    if not claim.logprobs:
        return None
    if output.logprobs is None or len(claim.logprobs) > len(output.logprobs):
        return "the response has logprobs that the engine does not produce"
    first_index = len(output.logprobs) - len(claim.logprobs)
    for token_index, logprob in enumerate(claim.logprobs, first_index):
        if not abs(logprob - output.logprobs[token_index]) <= logprob_tolerance:
            return f"{token_index=} has {logprob=}, expected {output.logprobs[token_index]}"
    return None
