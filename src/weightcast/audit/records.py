"""Turns a line of an audit file into the claims that it makes, one for each choice."""

import json
from typing import Annotated, Any

import msgspec

from weightcast.api.requests import CompletionRequest, TokenId, parse_completion_request
from weightcast.api.responses import assemble_stream, format_token
from weightcast.config import DEFAULT_MODEL, check_model_name
from weightcast.engines.interface import GenerationRequest, TopLogprobs
from weightcast.engines.tool_calls import ToolCall
from weightcast.errors import ConfigurationError, InvalidRequestError, WeightcastError


class InvalidRecordError(WeightcastError):
    """The line is not an audit record."""


class InconsistentRecordError(WeightcastError):
    """The record contradicts itself, so no version can have produced it."""


class Claim(msgspec.Struct, frozen=True, array_like=True):
    """That `version` of `model` answers `request` with `token_ids`, from `first_token_index` on."""

    line_number: int
    model: str
    version: int
    digest: str | None
    base: tuple[str | None, int | None, str | None]  # An adapter's, as far as the record has it.
    engine_parameters: dict[str, Any]
    request: GenerationRequest
    resumed_token_ids: list[int]  # The start of the output, according to the request.
    first_token_index: int
    token_ids: list[int]
    text: str | None  # Of `token_ids`, like `logprobs`. None if the record has none.
    logprobs: list[float]  # Empty if the record has none.
    finish_reason: str | None  # None for a stream that was aborted or not read to its end.
    top_logprobs: list[TopLogprobs]
    tool_calls: list[ToolCall]
    system_fingerprint: str | None
    prompt_token_ids: list[int] | None
    prompt_logprobs: list[TopLogprobs]
    prompt_token_count: int | None
    usage_difference: str | None  # Reported last: a difference in the tokens names the cause.


_Version = Annotated[int, msgspec.Meta(ge=-(1 << 63), le=(1 << 63) - 1)]
_Logprob = Annotated[float, msgspec.Meta(ge=-1e308, le=1e308)]
_TokenName = Annotated[str, msgspec.Meta(pattern=r"^token_id:[0-9]{1,10}$")]


class _Alternative(msgspec.Struct):
    token: _TokenName
    logprob: _Logprob


class _TokenLogprob(msgspec.Struct):
    logprob: _Logprob
    token: str | None = None
    top_logprobs: list[_Alternative] | None = None


class _Logprobs(msgspec.Struct):
    """A completion has the first three fields, and a chat completion the last."""

    tokens: list[str] | None = None
    token_logprobs: list[_Logprob] | None = None
    top_logprobs: list[dict[_TokenName, _Logprob] | None] | None = None
    content: list[_TokenLogprob] | None = None


class _Function(msgspec.Struct):
    name: str
    arguments: str


class _ToolCall(msgspec.Struct):
    function: _Function


class _Message(msgspec.Struct):
    content: str | None = None
    tool_calls: list[_ToolCall] | None = None
    token_ids: list[TokenId] | None = None


class _SharedFields(msgspec.Struct, kw_only=True):
    """Fields of a response or of one of its choices."""

    seed: int | None = None
    first_token_index: Annotated[int, msgspec.Meta(ge=0, le=1 << 32)] | None = None
    prompt_token_ids: list[TokenId] | None = None
    prompt_logprobs: list[dict[TokenId, _TokenLogprob] | None] | None = None


class _Choice(_SharedFields):
    token_ids: list[TokenId]
    finish_reason: str | None = None
    index: int = 0
    text: str | None = None
    message: _Message | None = None
    delta: _Message | None = None
    logprobs: _Logprobs | None = None


class _Usage(msgspec.Struct):
    prompt_tokens: Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]
    completion_tokens: int
    total_tokens: int


class _Response(_SharedFields):
    weight_version: _Version
    engine_parameters: dict[str, Any]
    choices: Annotated[list[_Choice], msgspec.Meta(min_length=1)]
    weight_model: str = ""
    weight_digest: str | None = None
    base_weight_model: str | None = None
    base_weight_version: _Version | None = None
    base_weight_digest: str | None = None
    system_fingerprint: str | None = None
    created: Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)] | None = None
    usage: _Usage | None = None
    event_count: int | None = None  # Only the result of `assemble_stream` has one.


class _Record(msgspec.Struct):
    request: dict[str, Any] | str  # A string is the body as it was sent.
    response: dict[str, Any] | list[dict[str, Any]] | str  # A list holds the events of a stream.


def _decode_object(value: dict[str, Any] | str) -> dict[str, Any]:
    return msgspec.json.decode(value, type=dict[str, Any]) if isinstance(value, str) else value


def _has_only_error(body: dict[str, Any]) -> bool:
    return body.get("error") is not None and not body.get("choices")


def _join_events(events: list[dict[str, Any]]) -> dict[str, Any]:
    """Ignore errors: the tokens before an abort are an output too."""
    if not events:
        raise InvalidRecordError("`response` is an empty list of events")
    output_events = [
        {name: value for name, value in event.items() if name != "error"}
        for event in events
        if not _has_only_error(event)
    ]
    try:
        return assemble_stream(output_events) if output_events else events[-1]
    except InvalidRequestError as error:
        raise InconsistentRecordError(str(error)) from error
    except (KeyError, TypeError, AttributeError) as error:
        raise InvalidRecordError(f"an event lacks a field or has a wrong type: {error}") from error


def _parse_request(body: dict[str, Any], response_seed: int | None) -> CompletionRequest:
    if body.get("seed") is None:
        body = body | {"seed": response_seed or 0}  # Records of format 1 have no seed for 0.
    request = parse_completion_request(body)
    if response_seed is not None and (request.seed - response_seed) % (1 << 64):
        raise InconsistentRecordError(f"seed={response_seed}, expected {request.seed} as requested")
    return request


def _extract_token_ids(choice: _Choice) -> list[int]:
    """In the result of OpenAI's stream helper, only `message` has them."""
    token_ids = choice.token_ids
    for message in filter(None, (choice.message, choice.delta)):
        token_ids = token_ids or message.token_ids or []
        if message.token_ids not in (None, token_ids):
            raise InconsistentRecordError("a choice and its message have different `token_ids`")
    return token_ids


def _extract_text(choice: _Choice) -> str | None:
    messages = [message for message in (choice.message, choice.delta) if message is not None]
    texts = {choice.text, *(message.content for message in messages)} - {None}
    if len(texts) > 1:
        raise InconsistentRecordError("`text`, `message` and `delta` have different texts")
    return next(iter(texts), None)


def _extract_logprobs(choice: _Choice) -> list[float]:
    logprobs = choice.logprobs or _Logprobs()
    items = logprobs.content or []
    values = [*(logprobs.token_logprobs or ()), *(item.logprob for item in items)]
    tokens = [*(logprobs.tokens or ()), *(item.token for item in items if item.token is not None)]
    if values and len(values) != len(choice.token_ids):
        raise InconsistentRecordError(f"{len(values)} logprobs for {len(choice.token_ids)} tokens")
    if tokens and tokens != list(map(format_token, choice.token_ids)):
        raise InconsistentRecordError("the tokens in `logprobs` differ from `token_ids`")
    return values


def _extract_top_logprobs(choice: _Choice) -> list[TopLogprobs]:
    logprobs = choice.logprobs or _Logprobs()
    positions = [position or {} for position in logprobs.top_logprobs or ()]
    positions += [
        {alternative.token: alternative.logprob for alternative in item.top_logprobs or ()}
        for item in logprobs.content or ()
    ]
    return [
        {int(token.partition(":")[2]): logprob for token, logprob in position.items()}
        for position in (positions if any(positions) else ())
    ]


def _extract_tool_calls(choice: _Choice) -> list[ToolCall]:
    messages = filter(None, (choice.message, choice.delta))
    functions = [call.function for message in messages for call in message.tool_calls or ()]
    return [ToolCall(function.name, function.arguments) for function in functions]


def _limit_generation(request: GenerationRequest, token_count: int) -> GenerationRequest:
    """Return a shorter request with the same first `token_count` tokens and texts."""
    min_tokens = request.parameters.get("min_tokens")
    # One more token, because the last one's text includes what the engine had held back.
    max_tokens = max(token_count + 1, min_tokens if isinstance(min_tokens, int) else 0)
    return msgspec.structs.replace(request, max_tokens=min(request.max_tokens, max_tokens))


def parse_record(line: str, line_number: int, default_model: str = DEFAULT_MODEL) -> list[Claim]:
    """The result is empty without tokens: for a refusal, an abort or an empty part of a stream."""
    try:
        # Unlike msgspec, `json` reads the NaN that Python writes for a field such as a reward.
        record = msgspec.convert(json.loads(line), _Record)
        if isinstance(record.response, list):
            body = _join_events(record.response)
        else:
            body = _decode_object(record.response)
        if _has_only_error(body):
            return []
        response = msgspec.convert(body, _Response, str_keys=True)
        request = _parse_request(_decode_object(record.request), response.seed)
        msgspec.json.encode(response)  # Raises for a string that is not valid Unicode.
    except (ValueError, InvalidRequestError, RecursionError) as error:
        raise InvalidRecordError(
            f'{error}; expected {{"request": BODY, "response": BODY}} on one line'
        ) from error
    response.weight_model = _identify_model(request, response, default_model)
    for choice in response.choices:
        choice.token_ids = _extract_token_ids(choice)
    _check_choice_indexes(request, response)
    if conflict := request.constraint.describe_conflict(response.weight_version):
        raise InconsistentRecordError(
            f"weight_version={response.weight_version}, but the request has {conflict}"
        )
    difference = _compare_usage(request, response)
    claims = (
        _create_claim(
            line_number, request.select_sample(choice.index), response, choice, difference
        )
        for choice in response.choices
    )
    return list(filter(None, claims))


def _identify_model(request: CompletionRequest, response: _Response, default_model: str) -> str:
    *fingerprint_parts, _ = (response.system_fingerprint or "").split(":")
    model = response.weight_model or next(iter(fingerprint_parts), default_model)
    try:
        check_model_name(model)
    except ConfigurationError as error:
        raise InvalidRecordError(f"weight_model is invalid: {error}") from error
    # A cluster with only the default model accepts any name.
    if model != DEFAULT_MODEL and request.requested_model not in ("", model):
        raise InconsistentRecordError(
            f"weight_model={model!r}, but the request has model={request.requested_model!r:.100}"
        )
    return model


def _check_choice_indexes(request: CompletionRequest, response: _Response) -> None:
    indexes = [choice.index for choice in response.choices]
    if len(set(indexes).intersection(range(request.sample_count))) != len(indexes):
        raise InconsistentRecordError(f"the choices have {indexes=}, but n={request.sample_count}")
    # One event has one choice, and so does each record of `Client`.
    is_whole = len(indexes) > 1 or response.event_count is not None
    missing_indexes = sorted(set(request.resumes or range(request.sample_count)) - set(indexes))
    if is_whole and missing_indexes:
        raise InvalidRecordError(f"the response lacks choices: {missing_indexes=!s:.200}")


def _get_first_token_index(request: CompletionRequest, response: _Response, choice: _Choice) -> int:
    resume = request.resumes.get(choice.index)
    resumed_token_count = len(resume.token_ids) if resume else 0
    token_indexes = (choice.first_token_index, response.first_token_index, resumed_token_count)
    return next(index for index in token_indexes if index is not None)


def _compare_usage(request: CompletionRequest, response: _Response) -> str | None:
    if (usage := response.usage) is None:
        return None
    if usage.total_tokens != usage.prompt_tokens + usage.completion_tokens:
        return f"usage has total_tokens={usage.total_tokens}, which is not the sum of its parts"
    expected = sum(
        _get_first_token_index(request, response, choice) + len(choice.token_ids)
        for choice in response.choices
    )
    # A resumed stream counts only the choices that it continues; `assemble_stream` checks that.
    may_be_partial = request.is_streamed and request.sample_count > 1
    if usage.completion_tokens == expected or (
        may_be_partial and usage.completion_tokens < expected
    ):
        return None
    return f"usage has completion_tokens={usage.completion_tokens}, {expected=}"


def _create_claim(
    line_number: int,
    request: CompletionRequest,
    response: _Response,
    choice: _Choice,
    usage_difference: str | None,
) -> Claim | None:
    if choice.seed not in (None, request.seed):
        raise InconsistentRecordError(f"a choice has seed={choice.seed}, expected {request.seed}")
    tool_calls = _extract_tool_calls(choice)
    text, logprobs = _extract_text(choice), _extract_logprobs(choice)
    resumed_token_ids = request.resume.token_ids if request.resume else []
    first_token_index = _get_first_token_index(request, response, choice)
    if not choice.token_ids:
        if text or tool_calls:
            raise InconsistentRecordError("the response has text but no token IDs")
        if not resumed_token_ids and (first_token_index or choice.finish_reason is None):
            return None
    is_single_event = request.is_streamed and response.event_count is None
    if first_token_index > len(resumed_token_ids) and not is_single_event:
        raise InconsistentRecordError(
            f"the record lacks the tokens from {len(resumed_token_ids)} to {first_token_index=}"
        )
    if response.created is not None:
        request = msgspec.structs.replace(request, created_unix_seconds=response.created)
    generation = request.create_generation_request()
    if choice.finish_reason is None:
        token_count = max(len(resumed_token_ids), first_token_index + len(choice.token_ids))
        generation = _limit_generation(generation, token_count)
    fingerprint_digest = (response.system_fingerprint or "").rpartition(":")[2] or None
    return Claim(
        line_number=line_number,
        model=response.weight_model,
        version=response.weight_version,
        base=(
            response.base_weight_model,
            response.base_weight_version,
            response.base_weight_digest,
        ),
        digest=fingerprint_digest if response.weight_digest is None else response.weight_digest,
        engine_parameters=response.engine_parameters,
        request=generation,
        resumed_token_ids=resumed_token_ids,
        first_token_index=first_token_index,
        token_ids=choice.token_ids,
        text=text,
        logprobs=logprobs,
        finish_reason=choice.finish_reason,
        top_logprobs=_extract_top_logprobs(choice),
        tool_calls=tool_calls,
        system_fingerprint=response.system_fingerprint,
        prompt_token_ids=choice.prompt_token_ids or response.prompt_token_ids,
        prompt_logprobs=[
            {token_id: item.logprob for token_id, item in (position or {}).items()}
            for position in choice.prompt_logprobs or response.prompt_logprobs or ()
        ],
        prompt_token_count=response.usage.prompt_tokens if response.usage else None,
        usage_difference=usage_difference,
    )
