"""A required or named `tool_choice`, as a grammar in the format that the chat template asks for.

The grammar is one of XGrammar's structural tags, which vLLM and SGLang take as `response_format`.
"""

from collections.abc import Mapping
from typing import Any, Literal, NamedTuple

import msgspec

from weightcast.engines.tool_calls import (
    OPENING_TAG,
    REASONING_END,
    ToolCallFormat,
    ToolFunction,
    extract_tool_calls,
    index_functions,
)
from weightcast.errors import ErrorCode, InvalidRequestError, RequestAbortedError

_REASONING_START = "<think>"
_NO_ARGUMENTS = {"type": "object", "properties": {}, "additionalProperties": False}


class _CallFormat(NamedTuple):
    prefix: str  # Of the function's name.
    infix: str  # Between the name and the arguments.
    suffix: str
    argument_style: str


_FORMATS = {
    ToolCallFormat.FUNCTION_ELEMENT: _CallFormat(
        "<tool_call>\n<function=", ">\n", "\n</function>\n</tool_call>", "qwen_xml"
    ),
    ToolCallFormat.KEY_VALUE_PAIRS: _CallFormat("<tool_call>", "", "</tool_call>", "glm_xml"),
    ToolCallFormat.TAGGED_JSON: _CallFormat(
        '<tool_call>\n{"name": "', '", "arguments": ', "}\n</tool_call>", "json"
    ),
    ToolCallFormat.UNTAGGED_JSON: _CallFormat('{"name": "', '", "parameters": ', "}", "json"),
}


class _NamedChoice(msgspec.Struct, forbid_unknown_fields=True):
    function: ToolFunction
    type: Literal["function"] = "function"


class _Fields(msgspec.Struct):
    tool_choice: Literal["required"] | _NamedChoice
    parallel_tool_calls: bool = True


class RequiredCalls(NamedTuple):
    tools: Any
    functions: Mapping[str, ToolFunction]  # Those that may be called.
    allows_several: bool

    def create_grammar(self, prompt: str, call_format: ToolCallFormat) -> dict[str, Any]:
        """`prompt` is the rendered chat. Reasoning may precede calls in tags."""
        prefix, infix, suffix, style = _FORMATS[call_format]
        has_tags = prefix.startswith(OPENING_TAG)
        tags = [
            _create_tag(
                prefix + name + infix,
                {"type": "json_schema", "json_schema": item.parameters or _NO_ARGUMENTS}
                | {"style": style},
                suffix,
            )
            for name, item in self.functions.items()
        ]
        grammar = {
            "type": "tags_with_separator",
            "tags": tags,
            "separator": "\n",
            "at_least_one": True,
            "stop_after_first": not (has_tags and self.allows_several),
        }
        if has_tags:
            grammar = _create_sequence(_create_optional_reasoning(prompt), grammar)
        return {"type": "structural_tag", "format": grammar}

    def check_output(self, text: str) -> None:
        """Raise unless `text`, which has ended with `stop`, has the required calls."""
        names = [call.name for call in extract_tool_calls(text, self.tools, is_whole=True)[1]]
        is_count_valid = len(names) == 1 or (self.allows_several and len(names) > 1)
        if not (is_count_valid and self.functions.keys() >= set(names)):
            raise RequestAbortedError(
                "the output has ended without the calls that tool_choice requires, as at a stop "
                f"string within a call: text={text[-200:]!r}",
                ErrorCode.GENERATION_FAILED,
            )


def parse_required_calls(fields: Mapping[str, Any]) -> RequiredCalls | None:
    """`fields` has no neutral values. Return None unless it has `tool_choice`."""
    if "tool_choice" not in fields:
        return None
    try:
        options, functions = (
            msgspec.convert(fields, _Fields),
            index_functions(fields.get("tools", [])),
        )
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid `tool_choice` or `tools`: {error}") from error
    if is_named := isinstance(choice := options.tool_choice, _NamedChoice):
        functions = {name: item for name, item in functions.items() if name == choice.function.name}
    if not functions or "" in functions:
        raise InvalidRequestError(
            f"tool_choice={fields['tool_choice']!s:.200} needs `tools` with such a function, "
            "each with a name"
        )
    return RequiredCalls(fields["tools"], functions, options.parallel_tool_calls and not is_named)


def _create_optional_reasoning(prompt: str) -> dict[str, Any]:
    """It is optional even if the prompt opens it: a server's reasoning parser delays a grammar."""
    start = "" if prompt.rstrip().endswith(_REASONING_START) else _REASONING_START
    reasoning = _create_tag(start, {"type": "any_text"}, REASONING_END)
    line_breaks = {"type": "regex", "pattern": r"\n{0,2}"}
    return _create_sequence({"type": "optional", "content": reasoning}, line_breaks)


def _create_tag(begin: str, content: dict[str, Any], end: str) -> dict[str, Any]:
    return {"type": "tag", "begin": begin, "content": content, "end": end}


def _create_sequence(*elements: dict[str, Any]) -> dict[str, Any]:
    return {"type": "sequence", "elements": elements}
