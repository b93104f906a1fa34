"""Between text and token IDs, with a version's own tokenizer and chat template."""

import contextlib
import inspect
import re
from collections.abc import Sequence
from datetime import UTC, datetime
from itertools import islice
from typing import Any

import msgspec

from weightcast.engines.chat import check_tools_rendered, decode_tool_arguments, normalize_messages
from weightcast.engines.fields import parse_options, refuse_fields
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.stop_tokens import SpecialTokens
from weightcast.engines.tool_calls import (
    ToolCallFormat,
    create_neutral_chat,
    detect_tool_call_format,
    has_callable_tools,
)
from weightcast.errors import InvalidRequestError

_CONTEXT_TOKEN_COUNT = 5
_BYTE_TOKEN_PATTERN = re.compile(r"<0x[0-9A-Fa-f]{2}>")
_REPLACEMENT_CHARACTER = "\ufffd"
_TIME_CODE_PATTERN = re.compile(r"%[-_0^]?[A-Za-z]")
# Hides the function that reads the clock, so that a resumption and an audit get the same prompt.
# It is a macro because transformers passes only plain data to a template.
_REQUEST_TIME_MACRO = (
    "{% macro strftime_now(format) %}{% set result = namespace(text=format) %}"
    "{% for code, value in request_time_fields.items() %}"
    "{% set result.text = result.text.replace(code, value) %}"
    "{% endfor %}{{ result.text }}{% endmacro %}\n"
)


class PromptOptions(msgspec.Struct, frozen=True):
    add_special_tokens: bool | None = None  # By default a chat template adds its own.
    add_generation_prompt: bool = True
    continue_final_message: bool = False
    chat_template_kwargs: dict[str, Any] = {}
    reasoning_effort: str | None = None
    tools: list[dict[str, Any]] | None = None


def tokenize_prompt(tokenizer: Any, request: GenerationRequest) -> list[int]:
    options = parse_options(request.parameters, PromptOptions)
    prompt, adds_special_tokens = request.prompt, True
    if (messages := request.parameters.get("messages")) is not None:
        created_time = datetime.fromtimestamp(request.created_unix_seconds, UTC)
        prompt = _render_chat(tokenizer, messages, options, created_time)
        adds_special_tokens = False
    if not isinstance(prompt, str):
        return list(prompt)
    if options.add_special_tokens is not None:
        adds_special_tokens = options.add_special_tokens
    return list(tokenizer.encode(prompt, add_special_tokens=adds_special_tokens))


def get_special_tokens(tokenizer: Any) -> SpecialTokens:
    tokens = tokenizer.added_tokens_decoder.items()
    return {token.content: token_id for token_id, token in tokens if token.special}


def check_tool_support(tokenizer: Any, request: GenerationRequest) -> ToolCallFormat:
    """Raise unless the chat template renders the request's tools. Return the format of calls."""
    options = parse_options(request.parameters, PromptOptions)
    if not options.tools:
        return ToolCallFormat.UNKNOWN
    messages, now = request.parameters["messages"], datetime.now(UTC)
    prompt, plain_prompt = _render_chat(tokenizer, messages, options, now), None
    with contextlib.suppress(InvalidRequestError):  # The template may require tools.
        plain_options = msgspec.structs.replace(options, tools=None)
        plain_prompt = _render_chat(tokenizer, messages, plain_options, now)
    check_tools_rendered(prompt, plain_prompt)
    return read_tool_call_format(tokenizer, request)


def read_tool_call_format(tokenizer: Any, request: GenerationRequest) -> ToolCallFormat:
    """Return the format that the chat template asks for, if the request has callable tools."""
    if not has_callable_tools(request.parameters):
        return ToolCallFormat.UNKNOWN
    chat = create_neutral_chat(request.parameters)
    options, now = parse_options(chat, PromptOptions), datetime.now(UTC)
    return detect_tool_call_format(_render_chat(tokenizer, chat["messages"], options, now))


def _render_chat(
    tokenizer: Any, messages: list[dict[str, Any]], options: PromptOptions, created_time: datetime
) -> str:
    if options.continue_final_message and options.add_generation_prompt:
        raise InvalidRequestError("continue_final_message=true needs add_generation_prompt=false")
    variables = dict(options.chat_template_kwargs)
    # These would be arguments of the method, such as another template, not template variables.
    arguments = inspect.signature(tokenizer.apply_chat_template).parameters.keys() - {"documents"}
    refuse_fields(
        [f"chat_template_kwargs.{name}" for name in variables if name in arguments],
        "the transformers engine",
    )
    if options.reasoning_effort is not None:
        variables["reasoning_effort"] = options.reasoning_effort
    conversation = [decode_tool_arguments(message) for message in normalize_messages(messages)]
    try:
        if "strftime_now" in (template := tokenizer.get_chat_template(tools=options.tools)):
            codes = _TIME_CODE_PATTERN.findall(template)
            variables["request_time_fields"] = {c: created_time.strftime(c) for c in codes}
            variables["chat_template"] = _REQUEST_TIME_MACRO + template
        text: str = tokenizer.apply_chat_template(
            conversation,
            tools=options.tools,
            add_generation_prompt=options.add_generation_prompt,
            continue_final_message=options.continue_final_message,
            tokenize=False,
            **variables,
        )
    except Exception as error:  # A template can raise any exception.
        raise InvalidRequestError(f"cannot apply the chat template: {error}") from error
    return text


class Detokenizer:
    """Turns tokens into text, holding back what later tokens can change or make a stop string."""

    def __init__(self, tokenizer: Any, prompt_ids: list[int], stop_texts: Sequence[str]) -> None:
        self._tokenizer = tokenizer
        self._stop_texts = stop_texts
        # A token's text, such as its leading space, can depend on its predecessors, so some are
        # decoded again with it. Each is whole text, so it cannot merge with later bytes.
        context_ids = islice(
            filter(self._is_whole_text, reversed(prompt_ids)), _CONTEXT_TOKEN_COUNT
        )
        self._context_ids = list(context_ids)[::-1]
        self._pending_ids: list[int] = []
        self._is_in_byte_run = False
        self._held_text = ""

    def add_token(self, token_id: int | None, is_last: bool) -> tuple[str, bool]:
        """Return the text that is now final, and whether a stop string has ended the output.

        None is a token that ends the output. It has no text.
        """
        self._pending_ids += [] if token_id is None else [token_id]
        full_text = self._decode(self._context_ids + self._pending_ids)
        text = self._held_text + full_text[len(self._decode(self._context_ids)) :]
        if stop_indexes := [text.index(stop) for stop in self._stop_texts if stop in text]:
            return text[: min(stop_indexes)], True
        if token_id is None:
            return text, False
        # Byte-fallback tokens are decoded as a run, and one invalid byte replaces the whole run.
        self._is_in_byte_run = self._is_byte_token(token_id) or (
            self._is_in_byte_run and not self._decode([token_id])
        )
        if (self._is_in_byte_run or text.endswith(_REPLACEMENT_CHARACTER)) and not is_last:
            return "", False
        self._context_ids += filter(self._is_whole_text, self._pending_ids)
        del self._context_ids[:-_CONTEXT_TOKEN_COUNT]
        self._pending_ids = []
        held_indexes = (
            index
            for index in range(0 if is_last else len(text))
            if any(stop.startswith(text[index:]) for stop in self._stop_texts)
        )
        held_index = next(held_indexes, len(text))
        self._held_text = text[held_index:]
        return text[:held_index], False

    def _is_byte_token(self, token_id: int) -> bool:
        token = self._tokenizer.convert_ids_to_tokens(token_id)  # None beyond the vocabulary.
        return bool(_BYTE_TOKEN_PATTERN.fullmatch(token or ""))

    def _is_whole_text(self, token_id: int) -> bool:
        text = self._decode([token_id, token_id])  # A single space would be stripped.
        return (
            bool(text) and _REPLACEMENT_CHARACTER not in text and not self._is_byte_token(token_id)
        )

    def _decode(self, token_ids: list[int]) -> str:
        return str(
            self._tokenizer.decode(
                token_ids, skip_special_tokens=True, clean_up_tokenization_spaces=False
            )
        )
