"""Splits a request's fields into those that the engine interprets and those that it passes on."""

import hashlib
from typing import Annotated, Any, NamedTuple

import msgspec

from weightcast.engines.external.server_api import CHAT_FIELDS, ServerApi
from weightcast.engines.interface import GenerationRequest
from weightcast.errors import InvalidRequestError

_MAX_STOP_COUNT = 16
_SEED_LIMIT = 1 << 31  # Every server takes these, and none reads one as "random".
# Values with which a field changes nothing. 0 and False compare equal, as do 1 and True.
_NEUTRAL_VALUES: dict[str, object] = {
    "best_of": 1,
    "repetition_penalty": 1,
    "response_format": {"type": "text"},
}

_StopText = Annotated[str, msgspec.Meta(min_length=1, max_length=256)]


class _Options(msgspec.Struct, frozen=True):
    stop: _StopText | Annotated[list[_StopText], msgspec.Meta(max_length=_MAX_STOP_COUNT)] = []
    include_stop_str_in_output: bool = False
    logprobs: bool | int = False  # Any integer asks for the sampled tokens' logprobs.
    cache_salt: str = ""
    add_special_tokens: bool = True


class ParsedRequest(NamedTuple):
    stop_texts: list[str]
    includes_stop_text: bool
    has_logprobs: bool
    cache_salt: str
    add_special_tokens: bool
    chat: dict[str, Any] | None  # The input of the chat template.
    parameters: dict[str, Any]  # For the server.
    stateful_fields: list[str]  # Those that prevent a resumption.


def derive_seed(seed: int, token_count: int) -> int:
    """Return the seed for the tokens after the first `token_count`.

    A server restarts its random sequence with each request, so a continuation with the same seed
    would repeat the draws of the first tokens.
    """
    if token_count == 0 and seed < _SEED_LIMIT:
        return seed
    digest = hashlib.sha256(f"{seed} {token_count}".encode()).digest()
    return int.from_bytes(digest[:4], "little") % _SEED_LIMIT


def _find_active_fields(parameters: dict[str, Any], names: frozenset[str]) -> list[str]:
    return sorted(
        name
        for name in names.intersection(parameters)
        if parameters[name] not in (_NEUTRAL_VALUES.get(name, False), "")
    )


def _check_text_only(messages: list[dict[str, Any]]) -> None:
    for message in messages:
        content = message.get("content")
        for part in content if isinstance(content, list) else ():
            if (part_type := part.get("type")) != "text":
                raise InvalidRequestError(f"a message has content of type={part_type!r}, not text")


def parse_request(request: GenerationRequest, api: ServerApi) -> ParsedRequest:
    fields = request.parameters
    if reserved_fields := _find_active_fields(fields, api.reserved_fields):
        raise InvalidRequestError(f"the external engine does not support {reserved_fields}")
    try:
        options = msgspec.convert(fields, _Options)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid parameter: {error}") from error
    consumed_fields = {*_Options.__struct_fields__, *CHAT_FIELDS, *api.reserved_fields}
    parameters = {name: value for name, value in fields.items() if name not in consumed_fields}
    if isinstance(min_tokens := parameters.get("min_tokens"), int):
        parameters["min_tokens"] = max(0, min_tokens - len(request.token_ids))
    chat = None
    if "messages" in fields:
        _check_text_only(fields["messages"])
        chat = {name: fields[name] for name in CHAT_FIELDS if name in fields}
    return ParsedRequest(
        stop_texts=[options.stop] if isinstance(options.stop, str) else options.stop,
        includes_stop_text=options.include_stop_str_in_output,
        has_logprobs=options.logprobs is not False,
        cache_salt=options.cache_salt,
        add_special_tokens=options.add_special_tokens,
        chat=chat,
        parameters=parameters,
        stateful_fields=_find_active_fields(parameters, api.stateful_fields),
    )
