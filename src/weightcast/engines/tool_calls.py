"""Extracts tool calls from generated text. It needs no tokenizer, so an audit can repeat it."""

import contextlib
import re
from collections.abc import Iterator, Mapping
from typing import Any, Literal, NamedTuple
from urllib.parse import unquote

import msgspec

from weightcast.errors import InvalidRequestError

OPENING_TAG = "<tool_call>"
_CLOSING_TAG = "</tool_call>"
REASONING_END = "</think>"
# How a chat template tells the model to call a tool: in tags, or as the bare JSON of Llama 3.
_FORMAT_INSTRUCTIONS = (OPENING_TAG, '{"name": function name, "parameters": dictionary')
_CALL_OR_REASONING_END = re.compile(
    f"{OPENING_TAG}(?:(?!</?tool_call>).)*+{_CLOSING_TAG}|{REASONING_END}", re.DOTALL
)
_FUNCTION_ELEMENT = re.compile(r"<function=([^>\s]+)>(.*)</function>", re.DOTALL)
_PARAMETER_START = re.compile(r"\s*<parameter=([^>\s]+)>\n?(.*?)\n?", re.DOTALL)
_NAME_AND_PAIRS = re.compile(r"([\w.-]+)\s*(<arg_key>.*)?", re.DOTALL)
_PAIR_START = re.compile(r"\s*<arg_key>([^<]*)</arg_key>\s*<arg_value>(.*)", re.DOTALL)
_PYTHON_CONSTANTS = {"True": True, "False": False, "None": None}  # As a template prints them.


class ToolCall(NamedTuple):
    name: str
    arguments: str  # A JSON object.


class _JsonCall(msgspec.Struct, forbid_unknown_fields=True):  # Those may be its arguments.
    name: str
    id: Any = None
    type: Literal["function"] = "function"
    arguments: dict[str, Any] | None = None
    parameters: dict[str, Any] | None = None


class ToolFunction(msgspec.Struct, frozen=True):
    name: str = ""
    parameters: dict[str, Any] | None = None


def has_callable_tools(parameters: Mapping[str, Any]) -> bool:
    return bool(parameters.get("tools")) and parameters.get("tool_choice") != "none"


def check_tool_call_format(prompt: str) -> None:
    """Raise unless the rendered `prompt` asks for calls in a format that this module parses."""
    if not any(instruction in prompt for instruction in _FORMAT_INSTRUCTIONS):
        raise InvalidRequestError(
            "this tool_choice is not supported: the chat template asks for tool calls in an "
            "unknown format. With tool_choice='none', they are returned as text"
        )


def extract_tool_calls(text: str, tools: Any, *, is_whole: bool) -> tuple[str, list[ToolCall]]:
    """Return the content and the calls of a finished output, or of its last part.

    If any call is malformed, all of `text` is content. Calls within reasoning are content too.
    """
    end = _find_reasoning_end(text)
    reasoning, (content, *blocks) = text[:end], text[end:].split(OPENING_TAG)
    try:
        functions = index_functions(tools)
        if is_whole and not blocks and not reasoning:
            call = _parse_json_call(text)
            return ("", [call]) if call.name in functions else (text, [])
        calls = []
        for block in blocks:
            body, closing_tag, following_text = block.partition(_CLOSING_TAG)
            calls.append(_parse_call(body.strip(), functions, is_closed=bool(closing_tag)))
            content += following_text if following_text.strip() else ""
    except (ValueError, RecursionError):
        return text, []
    return reasoning + content, calls


def _find_reasoning_end(text: str) -> int:
    """Return the index after the last end of reasoning that is not within a call."""
    matches = _CALL_OR_REASONING_END.finditer(text)
    return max((match.end() for match in matches if match[0] == REASONING_END), default=0)


def index_functions(tools: Any) -> dict[str, ToolFunction]:
    definitions = [
        item.get("function", item) for item in msgspec.convert(tools, list[dict[str, Any]])
    ]
    return {item.name: item for item in msgspec.convert(definitions, list[ToolFunction])}


def _parse_json_call(body: str) -> ToolCall:
    call = msgspec.json.decode(body, type=_JsonCall)
    if call.arguments and call.parameters:
        raise ValueError(f"function={call.name!r} has both `arguments` and `parameters`")
    return _create_call(call.name, call.arguments or call.parameters or {})


def _create_call(name: str, arguments: dict[str, Any]) -> ToolCall:
    return ToolCall(name, msgspec.json.encode(arguments).decode())


def _parse_call(body: str, functions: Mapping[str, ToolFunction], *, is_closed: bool) -> ToolCall:
    """The closing tag may have been a stop string. Only a call of pairs has no other end."""
    if match := _FUNCTION_ELEMENT.fullmatch(body):
        pattern, opening_tag, closing_tag = _PARAMETER_START, "<parameter=", "</parameter>"
    elif (match := _NAME_AND_PAIRS.fullmatch(body)) and (match[2] or match[1] in functions):
        if not is_closed:
            raise ValueError(f"the call of function={match[1]!r} may lack further arguments")
        pattern, opening_tag, closing_tag = _PAIR_START, "<arg_key>", "</arg_value>"
    else:
        return _parse_json_call(body)
    *elements, remainder = (match[2] or "").split(closing_tag)
    pairs = [pair.groups() for pair in map(pattern.fullmatch, elements) if pair]
    is_unterminated = any(opening_tag in value for _, value in pairs)
    if remainder.strip() or is_unterminated or len({name for name, _ in pairs}) != len(elements):
        raise ValueError(f"an argument of function={match[1]!r} is malformed")
    root = functions.get(match[1], ToolFunction()).parameters or {}
    schemas: dict[str, list[Any]] = {}  # By argument.
    for item in _iterate_schemas(root, root):
        for name, schema in msgspec.convert(item.get("properties", {}), dict[str, Any]).items():
            # A top-level type narrows the others.
            if item is root or not _has_type(root.get("properties", {}).get(name), root):
                schemas.setdefault(name, []).append(schema)
    arguments = {name: _convert_value(value, schemas.get(name), root) for name, value in pairs}
    return _create_call(match[1], arguments)


def _convert_value(text: str, schemas: list[Any] | None, root: dict[str, Any]) -> Any:
    """These formats do not quote strings, so only the tool's schema tells "7" from 7."""
    if not schemas:
        return text
    for value in (text, text.strip()):  # A grammar allows whitespace around a listed value.
        if any(_allows_string(value, item) for item in _iterate_schemas(schemas, root)):
            return value
    with contextlib.suppress(ValueError):
        return msgspec.json.decode(text)
    return _PYTHON_CONSTANTS.get(text, text)


def _has_type(schema: Any, root: dict[str, Any]) -> bool:
    return any(item.keys() & {"type", "enum", "const"} for item in _iterate_schemas(schema, root))


def _allows_string(text: str, schema: dict[str, Any]) -> bool:
    if (values := _list_values(schema)) is not None:
        return text in values
    return schema.get("type") == "string"


def _list_values(schema: dict[str, Any]) -> list[Any] | None:
    values = [schema["const"]] if "const" in schema else schema.get("enum")
    return values if isinstance(values, list) else None


def _iterate_schemas(schema: Any, root: dict[str, Any]) -> Iterator[dict[str, Any]]:
    """Yield `schema`, and those that it references or combines unless it lists its values."""
    pending, visited_references = [schema], set()
    while pending:
        if isinstance(item := pending.pop(), list):
            pending += item
        elif isinstance(item, str):
            yield {"type": item}
        elif isinstance(item, dict):
            yield item
            if _list_values(item) is not None:
                continue
            pending += map(item.get, ("type", "allOf", "anyOf", "oneOf"))
            if (reference := str(item.get("$ref"))) not in visited_references:
                visited_references.add(reference)
                pending.append(resolve_reference(reference, root))


def resolve_reference(reference: str, root: dict[str, Any]) -> Any:
    """Return the target of a local JSON pointer, or None."""
    document, *keys = unquote(reference).split("/")
    target: Any = root if document == "#" else None
    try:
        for key in keys:
            name = key.replace("~1", "/").replace("~0", "~")
            target = target[int(name) if isinstance(target, list) else name]
    except (LookupError, TypeError, ValueError):
        return None
    return target
