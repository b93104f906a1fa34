"""Extracts tool calls from generated text. It needs no tokenizer, so an audit can repeat it."""

import ast
import contextlib
import re
from collections.abc import Iterator, Mapping
from enum import StrEnum
from typing import Any, Literal, NamedTuple
from urllib.parse import unquote

import msgspec

from weightcast.errors import InvalidRequestError

OPENING_TAG = "<tool_call>"
_CLOSING_TAG = "</tool_call>"
REASONING_END = "</think>"
_STRAY_CLOSING_TAG = re.compile("</(?:tool_call|function|parameter|arg_value)>")
# The strings of a JSON object may contain tags. The other formats have no quoting.
_CALL_BODY = r'\s*+\{(?:"(?:[^"\\]|\\.)*+"|[^"<\\])*+|(?:(?!</?tool_call>).)*+'
_CALL = re.compile(rf"{OPENING_TAG}({_CALL_BODY})({_CLOSING_TAG}|\Z)", re.DOTALL)
_CALL_OR_REASONING_END = re.compile(
    f"{OPENING_TAG}(?:{_CALL_BODY}){_CLOSING_TAG}|{REASONING_END}", re.DOTALL
)
_FUNCTION_ELEMENT = re.compile(r"<function=([^>\s]+)>(.*)</function>", re.DOTALL)
_PARAMETER_START = re.compile(r"\s*<parameter=([^>\s]+)>\n?(.*?)\n?", re.DOTALL)
_NAME_AND_PAIRS = re.compile(r"([\w.-]+)\s*(<arg_key>.*)?", re.DOTALL)
_PAIR_START = re.compile(r"\s*<arg_key>([^<]*)</arg_key>\s*<arg_value>(.*)", re.DOTALL)
_PYTHON_CONSTANTS = {"True": True, "False": False, "None": None}  # As a template prints them.
_TYPE_KEYWORDS = frozenset({"type", "enum", "const"})
_JSON_TYPES: dict[str, tuple[type, ...]] = {
    "array": (list,),
    "boolean": (bool,),
    "integer": (int,),
    "null": (type(None),),
    "number": (int, float),
    "object": (dict,),
    "string": (str,),
}


class ToolCallFormat(StrEnum):
    UNKNOWN = ""  # The engine has no chat template, or names no format. Each one is parsed.
    FUNCTION_ELEMENT = "function_element"  # Qwen3-Coder.
    KEY_VALUE_PAIRS = "key_value_pairs"  # GLM.
    TAGGED_JSON = "tagged_json"  # Hermes.
    UNTAGGED_JSON = "untagged_json"  # Llama 3.


# How a chat template tells the model to call a tool. The first that matches applies.
_FORMAT_INSTRUCTIONS = {
    ToolCallFormat.FUNCTION_ELEMENT: re.compile(rf"{OPENING_TAG}\s*<function="),
    ToolCallFormat.KEY_VALUE_PAIRS: re.compile(f"(?s){OPENING_TAG}.*<arg_key>"),
    ToolCallFormat.TAGGED_JSON: re.compile(OPENING_TAG),
    ToolCallFormat.UNTAGGED_JSON: re.compile('{"name": function name, "parameters": dictionary'),
}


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


def create_neutral_chat(chat: Mapping[str, Any]) -> dict[str, Any]:
    """Replace the messages and the tools of `chat`, which may quote the tags of any format."""
    schema = {"type": "object", "properties": {"a": {"type": "string", "description": "?"}}}
    function = {"name": "f", "description": "?", "parameters": schema | {"required": ["a"]}}
    return {
        **chat,
        "messages": [{"role": "user", "content": "?"}],
        "tools": [{"type": "function", "function": function}],
        "continue_final_message": False,
    }


def detect_tool_call_format(instructions: str) -> ToolCallFormat:
    """Return the format that a rendered `create_neutral_chat` asks for, or raise."""
    for call_format, pattern in _FORMAT_INSTRUCTIONS.items():
        if pattern.search(instructions):
            return call_format
    raise InvalidRequestError(
        "this tool_choice is not supported: the chat template asks for tool calls in an "
        "unknown format. With tool_choice='none', they are returned as text"
    )


def extract_tool_calls(
    text: str, tools: Any, *, is_whole: bool, call_format: str = ToolCallFormat.UNKNOWN
) -> tuple[str, list[ToolCall]]:
    """Return the content and the calls of a finished output, or of its last part.

    If any call is malformed or in another format, all of `text` is content. Calls within reasoning
    are content too.
    """
    with contextlib.suppress(ValueError, RecursionError):
        functions = index_functions(tools)
        if is_whole and call_format in (ToolCallFormat.UNTAGGED_JSON, ToolCallFormat.UNKNOWN):
            with contextlib.suppress(ValueError):
                call = _parse_json_call(text)
                return ("", [call]) if call.name in functions else (text, [])
        return _extract_tagged_calls(text, functions, call_format)
    return text, []


def _extract_tagged_calls(
    text: str, functions: Mapping[str, ToolFunction], call_format: str
) -> tuple[str, list[ToolCall]]:
    end = _find_reasoning_end(text)
    content, *parts = _CALL.split(text[end:])
    if OPENING_TAG in content:
        raise ValueError("a call has no closing tag")
    calls = []
    for body, closing_tag, following_text in zip(parts[::3], parts[1::3], parts[2::3], strict=True):
        if OPENING_TAG in following_text or _STRAY_CLOSING_TAG.search(following_text):
            raise ValueError("a tag is unmatched, as when an argument quotes the end of a call")
        calls.append(_parse_call(body.strip(), functions, call_format, is_closed=bool(closing_tag)))
        content += following_text if following_text.strip() else ""
    return text[:end] + content, calls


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


def _check_format(actual: ToolCallFormat, expected: str) -> None:
    if expected not in (actual, ToolCallFormat.UNKNOWN):
        raise ValueError(f"the call has format={actual}, expected {expected}")


def _parse_call(
    body: str, functions: Mapping[str, ToolFunction], call_format: str, *, is_closed: bool
) -> ToolCall:
    """The closing tag may have been a stop string. Only a call of pairs has no other end."""
    if match := _FUNCTION_ELEMENT.fullmatch(body):
        _check_format(ToolCallFormat.FUNCTION_ELEMENT, call_format)
        pattern, opening_tag, closing_tag = _PARAMETER_START, "<parameter=", "</parameter>"
    elif (match := _NAME_AND_PAIRS.fullmatch(body)) and (match[2] or match[1] in functions):
        _check_format(ToolCallFormat.KEY_VALUE_PAIRS, call_format)
        if not is_closed:
            raise ValueError(f"the call of function={match[1]!r} may lack further arguments")
        pattern, opening_tag, closing_tag = _PAIR_START, "<arg_key>", "</arg_value>"
    else:
        _check_format(ToolCallFormat.TAGGED_JSON, call_format)
        return _parse_json_call(body)
    *elements, remainder = (match[2] or "").split(closing_tag)
    pairs = [pair.groups() for pair in map(pattern.fullmatch, elements) if pair]
    is_unterminated = any(opening_tag in value for _, value in pairs)
    if remainder.strip() or is_unterminated or len({name for name, _ in pairs}) != len(elements):
        raise ValueError(f"an argument of function={match[1]!r} is malformed")
    root = functions.get(match[1], ToolFunction()).parameters or {}
    schemas: dict[str, list[Any]] = {}  # By argument.
    top_level = root.get("properties", {})
    for item in _iterate_schemas(root, root):
        for name, schema in msgspec.convert(item.get("properties", {}), dict[str, Any]).items():
            # A top-level type narrows the others. Without one, the others decide.
            if (item is root) == _has_type(top_level.get(name), root):
                schemas.setdefault(name, []).append(schema)
    schemas = {name: [schema] for name, schema in top_level.items()} | schemas
    arguments = {name: _convert_value(value, schemas.get(name), root) for name, value in pairs}
    return _create_call(match[1], arguments)


def _convert_value(text: str, schemas: list[Any] | None, root: dict[str, Any]) -> Any:
    """These formats do not quote strings, so only the tool's schema tells "7" from 7."""
    if not schemas:
        return text
    for value in (text, text.strip()):  # A grammar allows whitespace around a listed value.
        if any(_allows_string(value, item) for item in _iterate_schemas(schemas, root)):
            return value
    if not (types := _list_allowed_types(schemas, root)):
        with contextlib.suppress(ValueError):
            return msgspec.json.decode(text)
        return _PYTHON_CONSTANTS.get(text, text)
    with contextlib.suppress(ValueError):
        parsed = _parse_literal(text)
        if type(parsed) in types or (int in types and type(parsed) is float and not parsed % 1):
            return parsed
    if str not in types:
        raise ValueError(f"the argument {text!r:.100} has none of its schema's types")
    return text


def _parse_literal(text: str) -> Any:
    """Parse JSON, or a JSON value as Python prints it, which some templates do."""
    with contextlib.suppress(ValueError):
        return msgspec.json.decode(text)
    try:
        value = ast.literal_eval(text.strip())
        if msgspec.json.decode(msgspec.json.encode(value)) == value:
            return value
    except (SyntaxError, TypeError, MemoryError, OverflowError) as error:
        raise ValueError(f"{text!r:.100} is no literal") from error
    raise ValueError(f"{text!r:.100} has no JSON equivalent")


def _list_allowed_types(schemas: list[Any], root: dict[str, Any]) -> set[type]:
    """The result is empty if an alternative names no type, or one that JSON Schema lacks."""
    types: set[type] = set()
    is_nullable, alternatives = False, list(schemas)
    for item in _iterate_schemas(schemas, root):
        for members in map(item.get, ("anyOf", "oneOf")):
            if isinstance(members, list) and not item.keys() & _TYPE_KEYWORDS:
                alternatives += members
        types.update(map(type, _list_values(item) or ()))
        is_nullable |= item.get("nullable") is True  # As transformers describes an Optional.
        if isinstance(name := item.get("type"), str):
            if name not in _JSON_TYPES:
                return set()
            types.update(_JSON_TYPES[name])
    if not all(_has_type(alternative, root) for alternative in alternatives):
        return set()
    return types | {type(None)} if types and is_nullable else types


def _has_type(schema: Any, root: dict[str, Any]) -> bool:
    return any(item.keys() & _TYPE_KEYWORDS for item in _iterate_schemas(schema, root))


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
