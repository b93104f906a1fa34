"""Splits a request's fields into those that the engine interprets and those that it passes on."""

import hashlib
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta

from weightcast.engines.chat import normalize_messages
from weightcast.engines.external.generation.required_calls import (
    RequiredCalls,
    parse_required_calls,
)
from weightcast.engines.external.nested_fields import find_unapplied_keys
from weightcast.engines.external.server_api import ReloadableServerApi, ServerApi
from weightcast.engines.fields import (
    CHAT_TEMPLATE_FIELDS,
    check_fields,
    parse_options,
    refuse_fields,
    select_active_fields,
)
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.logprobs import parse_logprob_options
from weightcast.engines.stop_tokens import (
    SpecialTokens,
    list_stop_token_ids,
    may_overlap_special_token,
)
from weightcast.errors import InvalidRequestError

_MAX_STOP_COUNT = 16
_SEED_LIMIT = 1 << 31  # Every server takes these, and none reads one as "random".

# vLLM and SGLang have different names for the start.
_ROUTED_EXPERT_FIELDS = (
    "return_routed_experts",
    "routed_experts_prompt_start",
    "routed_experts_start_len",
)

_StopText = Annotated[str, Meta(min_length=1, max_length=256)]
_TokenIdText = Annotated[str, Meta(pattern=r"^[0-9]{1,20}\Z")]


class _Options(msgspec.Struct, frozen=True):
    """The fields that the engine applies for every server."""

    stop: _StopText | Annotated[list[_StopText], Meta(max_length=_MAX_STOP_COUNT)] = []
    include_stop_str_in_output: bool = False
    cache_salt: str = ""
    add_special_tokens: bool = True


class _CheckedOptions(_Options, frozen=True):
    """llama.cpp replaces a value of the wrong type or range with its default, without an error."""

    temperature: Annotated[float, Meta(ge=0)] = 1.0
    top_k: Annotated[int, Meta(ge=0, lt=1 << 31)] = 0
    top_p: Annotated[float, Meta(gt=0, le=1)] = 1.0
    min_p: Annotated[float, Meta(ge=0, le=1)] = 0.0
    repetition_penalty: Annotated[float, Meta(gt=0)] = 1.0
    presence_penalty: float = 0.0
    frequency_penalty: float = 0.0
    logit_bias: dict[_TokenIdText, Annotated[float, Meta(le=1e30)]] = {}  # More could overflow.
    allowed_token_ids: list[Annotated[int, Meta(ge=0)]] = []
    stop_token_ids: list[Annotated[int, Meta(ge=0)]] = []
    ignore_eos: bool = False
    min_tokens: Annotated[int, Meta(ge=0)] = 0
    grammar: str = ""
    add_generation_prompt: bool = True
    continue_final_message: bool = False
    chat_template_kwargs: dict[str, Any] = {}
    return_routed_experts: bool = False
    routed_experts_prompt_start: Annotated[int, Meta(ge=0)] = 0
    routed_experts_start_len: Annotated[int, Meta(ge=0)] = 0


class ParsedRequest(NamedTuple):
    stop_texts: list[str]
    includes_stop_text: bool
    has_logprobs: bool
    cache_salt: str
    add_special_tokens: bool
    chat: dict[str, Any] | None  # The input of the chat template.
    parameters: dict[str, Any]  # For the server.
    stateful_fields: list[str]  # Those that prevent a resumption.
    top_logprob_count: int = 0
    prompt_top_logprob_count: int | None = None
    routed_expert_start: int | None = None  # The index of the first token, if they are requested.
    # With them, the whole output is withheld until it ends, so that another worker can restart it.
    required_calls: RequiredCalls | None = None


def derive_seed(seed: int, token_count: int) -> int:
    """Return the seed for the tokens after the first `token_count`.

    A server restarts its random sequence with each request, so a continuation with the same seed
    would repeat the draws of the first tokens.
    """
    if token_count == 0 and seed < _SEED_LIMIT:
        return seed
    digest = hashlib.sha256(f"{seed} {token_count}".encode()).digest()
    return int.from_bytes(digest[:4], "little") % _SEED_LIMIT


def _create_chat(fields: dict[str, Any], api: ServerApi) -> dict[str, Any]:
    if "add_special_tokens" in fields:
        raise InvalidRequestError("a chat request does not support 'add_special_tokens'")
    chat = {name: fields[name] for name in CHAT_TEMPLATE_FIELDS if name in fields}
    chat["messages"] = normalize_messages(fields["messages"])
    ends_with_reply = chat["messages"][-1]["role"] == "assistant"
    if "continue_final_message" in chat and not ends_with_reply:
        raise InvalidRequestError("continue_final_message needs a last message with role=assistant")
    return api.adapt_chat(chat, ends_with_reply)


def _parse_expert_start(options: _CheckedOptions) -> int | None:
    starts = {options.routed_experts_prompt_start, options.routed_experts_start_len} - {0}
    if len(starts) > options.return_routed_experts:
        raise InvalidRequestError(
            "routed_experts_prompt_start and routed_experts_start_len need "
            "return_routed_experts=true, and must not differ"
        )
    return max(starts, default=0) if options.return_routed_experts else None


def parse_request(
    request: GenerationRequest, api: ServerApi, special_tokens: SpecialTokens
) -> ParsedRequest:
    applied_fields = {*_Options.__struct_fields__, *CHAT_TEMPLATE_FIELDS, *api.passed_fields}
    fields, required_calls = select_active_fields(request.parameters), None
    if isinstance(api, ReloadableServerApi):
        applied_fields |= {"prompt_logprobs", *_ROUTED_EXPERT_FIELDS}
        if required_calls := parse_required_calls(fields):
            applied_fields |= {"parallel_tool_calls", "tool_choice"}
    check_fields(request.parameters, applied_fields, api.server_name)
    options = parse_options(fields, _CheckedOptions)
    parameters = {name: value for name, value in fields.items() if name in api.passed_fields}
    stop_texts = [options.stop] if isinstance(options.stop, str) else options.stop
    if parameters.get("skip_special_tokens", True) and (
        token_ids := list_stop_token_ids(stop_texts, special_tokens)
    ):
        parameters["stop_token_ids"] = options.stop_token_ids + token_ids
    parameters = api.adapt_parameters(parameters)
    for name, value in (*parameters.items(), ("tools", fields.get("tools"))):
        refuse_fields(list(find_unapplied_keys(name, value, api.nested_keys)), api.server_name)
    has_logprobs, top_count, prompt_top_count = parse_logprob_options(fields)
    if has_logprobs and not required_calls:  # Otherwise a later request computes them.
        names = sorted(api.logprob_changing_fields.intersection(parameters))
        refuse_fields(names, f"with logprobs, {api.server_name}")
    names = sorted(api.grammar_fields.intersection(parameters)) + ["tool_choice"] * bool(
        required_calls
    )
    if len(names) > 1:
        raise InvalidRequestError(f"{api.server_name} applies only one of {names}")
    if names and options.ignore_eos:  # A server would apply only one of them at the grammar's end.
        refuse_fields(["ignore_eos"], f"with a grammar, {api.server_name}")
    if options.min_tokens:
        parameters["min_tokens"] = max(0, options.min_tokens - len(request.token_ids))
    stateful_fields = sorted(api.stateful_fields.intersection(parameters)) + names
    may_stop_early = api.matches_stops_in_special_tokens and any(
        may_overlap_special_token(text, special_tokens) for text in stop_texts
    )
    if stop_texts and not may_stop_early:
        parameters |= api.create_stop_fields(stop_texts, parameters)
    return ParsedRequest(
        stop_texts=stop_texts,
        includes_stop_text=options.include_stop_str_in_output,
        has_logprobs=has_logprobs,
        cache_salt=options.cache_salt,
        add_special_tokens=options.add_special_tokens,
        chat=_create_chat(fields, api) if "messages" in fields else None,
        parameters=parameters,
        stateful_fields=stateful_fields,
        top_logprob_count=top_count,
        prompt_top_logprob_count=prompt_top_count,
        routed_expert_start=_parse_expert_start(options),
        required_calls=required_calls,
    )
