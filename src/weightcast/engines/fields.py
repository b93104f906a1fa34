"""The rule that every engine follows: a request field is applied, or refused by name."""

from collections.abc import Collection, Mapping
from typing import Any, TypeVar

import msgspec

from weightcast.engines.logprobs import parse_logprob_options
from weightcast.errors import InvalidRequestError

OptionsT = TypeVar("OptionsT")

_MAX_REPORTED_NAME_COUNT = 16
_MAX_REPORTED_NAME_LENGTH = 100
# Bookkeeping and cache hints, which no value can turn into a change of the output.
_INERT_FIELDS = frozenset(
    {
        "cache_salt",
        "metadata",
        "prediction",
        "prompt_cache_key",
        "prompt_cache_retention",
        "request_id",
        "safety_identifier",
        "service_tier",
        "user",
    }
)
_COMMON_FIELDS = frozenset({"logprobs", "messages", "return_token_ids", "top_logprobs"})
# The values that ask for what every engine does without the field. Stock clients send them.
_NEUTRAL_VALUES: dict[str, tuple[object, ...]] = {
    "add_generation_prompt": (True,),
    "bad_words": ([],),
    "best_of": (1,),
    "chat_template_kwargs": ({},),
    "continue_final_message": (False,),
    "documents": ([],),
    "early_stopping": (False,),
    "ebnf": ("",),
    "echo": (False,),
    "frequency_penalty": (0,),
    "function_call": ("auto", "none"),
    "functions": ([],),
    "grammar": ("",),
    "ignore_eos": (False,),
    "include_reasoning": (True,),
    "include_stop_str_in_output": (False,),
    "length_penalty": (1,),
    "logit_bias": ({},),
    "min_p": (0,),
    "min_tokens": (0,),
    "mm_processor_kwargs": ({},),
    "modalities": (["text"],),
    "no_stop_trim": (False,),
    "parallel_tool_calls": (True,),
    "presence_penalty": (0,),
    "priority": (0,),
    "regex": ("",),
    "repetition_penalty": (1,),
    "response_format": ({"type": "text"},),
    "return_hidden_states": (False,),
    "return_routed_experts": (False,),
    "return_tokens_as_token_ids": (True,),
    "routed_experts_prompt_start": (0,),
    "routed_experts_start_len": (0,),
    "skip_special_tokens": (True,),
    "spaces_between_special_tokens": (True,),
    "stop": ([], ""),
    "stop_regex": ([], ""),
    "stop_token_ids": ([],),
    "store": (False,),
    "structured_outputs": ({},),
    "suffix": ("",),
    "temperature": (1,),
    "tool_choice": ("auto", "none"),  # Neither constrains the tokens.
    "tools": ([],),
    "top_k": (0, -1),
    "top_logprobs": (0,),
    "top_p": (1,),
    "typical_p": (1,),
    "use_beam_search": (False,),
    "vllm_xargs": ({},),
}
# Each of these has no effect unless the other field has one.
_DEPENDENT_FIELDS = {
    "early_stopping": "use_beam_search",
    "include_stop_str_in_output": "stop",
    "length_penalty": "use_beam_search",
    "parallel_tool_calls": "tools",
}
# Only a chat template reads these, so a request without `messages` cannot apply them.
CHAT_TEMPLATE_FIELDS = frozenset(
    {
        "add_generation_prompt",
        "chat_template_kwargs",
        "continue_final_message",
        "reasoning_effort",
        "tools",
    }
)
# The fields of a message that an engine with a chat template passes to it.
MESSAGE_FIELDS = frozenset(
    {"content", "name", "reasoning", "reasoning_content", "role", "tool_call_id", "tool_calls"}
)


def select_active_fields(parameters: Mapping[str, Any]) -> dict[str, Any]:
    """Return `parameters` without the fields that have a neutral value."""
    return {
        name: value
        for name, value in parameters.items()
        if value not in _NEUTRAL_VALUES.get(name, ())
    }


def list_effective_fields(parameters: Mapping[str, Any]) -> list[str]:
    """Return the names of the fields that can affect the output."""
    fields = {n: v for n, v in select_active_fields(parameters).items() if v is not None}
    prerequisites = fields.keys() - ({"tools"} if parameters.get("tool_choice") == "none" else ())
    return [
        name
        for name in fields
        if name not in _INERT_FIELDS
        and (name not in _DEPENDENT_FIELDS or _DEPENDENT_FIELDS[name] in prerequisites)
    ]


def check_fields(
    parameters: Mapping[str, Any],
    applied_fields: Collection[str],
    engine_name: str,
    message_fields: Collection[str] = MESSAGE_FIELDS,
) -> None:
    """Raise InvalidRequestError for each field that can affect the output and is not applied.

    Every engine applies `_COMMON_FIELDS`.
    """
    is_chat = "messages" in parameters
    names = [
        name
        for name in list_effective_fields(parameters)
        if name not in _COMMON_FIELDS
        and (name not in applied_fields or (name in CHAT_TEMPLATE_FIELDS and not is_chat))
    ]
    for index, message in enumerate(parameters.get("messages", ())):
        names += _find_unapplied_message_fields(message, message_fields, f"messages[{index}]")
    refuse_fields(names, engine_name)
    parse_logprob_options(parameters)


def _find_unapplied_message_fields(
    message: Mapping[str, Any], message_fields: Collection[str], path: str
) -> list[str]:
    # A client that repeats a reply includes its `token_ids` and empty fields such as `annotations`.
    names = [
        f"{path}.{name}"
        for name, value in message.items()
        if name not in message_fields
        and name not in ("cache_control", "token_ids")
        and value not in (None, "", [], {})
    ]
    content = message.get("content")
    for index, part in enumerate(content if isinstance(content, list) else ()):
        if (part_type := part.get("type", "text")) != "text":
            names.append(f"{path}.content[{index}].type={part_type}")
        else:
            other_names = part.keys() - {"type", "text", "cache_control"}
            names += [
                f"{path}.content[{index}].{name}"
                for name in sorted(other_names)
                if part[name] not in (None, [])
            ]
    return names


def refuse_fields(names: list[str], subject: str) -> None:
    """Raise InvalidRequestError unless `names` is empty. `subject` is an engine or a route."""
    if names:
        reported = [name[:_MAX_REPORTED_NAME_LENGTH] for name in names[:_MAX_REPORTED_NAME_COUNT]]
        raise InvalidRequestError(f"{subject} does not support {', '.join(map(repr, reported))}")


def parse_options(parameters: Mapping[str, Any], options_type: type[OptionsT]) -> OptionsT:
    """Convert the fields that the struct `options_type` declares, skipping neutral values."""
    try:
        return msgspec.convert(select_active_fields(parameters), options_type)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid request: {error}") from error
