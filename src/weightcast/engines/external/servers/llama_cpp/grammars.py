"""Refuses the grammars that llama.cpp would apply in part, or on which it crashes or hangs.

It ignores a schema's keywords outside the first construct that it recognizes, expands a repetition
with reversed bounds until memory is exhausted, and loops forever at an unmatched `]` or `}` in a
schema's pattern.
"""

import math
import re
from collections.abc import Iterator
from typing import Any

from weightcast.engines.tool_calls import resolve_reference
from weightcast.errors import InvalidRequestError

# Closing delimiters are optional, so that a scan is linear in the length of malformed input too.
_CLASS = r"\[(?:\\.|[^\]\\])*+\]?"
_COMMENT = r"#[^\r\n]*+"
_GRAMMAR_TOKEN = re.compile(
    rf'"(?:\\.|[^"\\])*+"?|{_CLASS}|<[^>]*+>?|{_COMMENT}|\{{(?:{_COMMENT}|[^}}])*+\}}?', re.DOTALL
)
_PATTERN_TOKEN = re.compile(rf"\\.|{_CLASS}|\{{[^}}]*+\}}?|[\]}}]", re.DOTALL)
_BOUNDS = re.compile(r"\{\s*+([0-9]{1,20}+)?\s*+(?:,\s*+([0-9]{1,20}+)?\s*+)?\}", re.ASCII)
_BOUND_KEYWORDS = (("minLength", "maxLength"), ("minItems", "maxItems"))
_SCHEMA_KEYWORDS = ("items", "prefixItems", "additionalProperties", "anyOf")
_SCHEMA_MAP_KEYWORDS = ("properties",)
# These constrain no value. A definition is checked where a reference leads to it.
_ANNOTATION_KEYWORDS = frozenset(
    {"$comment", "$defs", "$id", "$schema", "default", "definitions", "deprecated"}
    | {"description", "examples", "readOnly", "title", "writeOnly"}
)
_FORMATS = ("date", "date-time", "time", "uuid")
_MAX_BOUND = (1 << 63) - 2  # The server has 64-bit integers, and adds 1 to an exclusive bound.


def check_grammar_syntax(name: str, value: Any) -> None:
    """`name` is the request's field: `grammar` or `json_schema`."""
    if name == "grammar":
        for match in _GRAMMAR_TOKEN.finditer(value):
            _check_repetition(name, re.sub(_COMMENT, "", match[0]))
        return
    schemas = list(_list_schemas(value))
    references = (schema.get("$ref") for schema in schemas)
    definition_keys = {
        item.split("/")[1] for item in references if isinstance(item, str) and "/" in item
    }
    for schema in schemas:
        _check_keywords(name, schema, definition_keys if schema is value else set())
        _check_integer_range(name, schema)
        for min_keyword, max_keyword in _BOUND_KEYWORDS:
            match schema.get(min_keyword), schema.get(max_keyword):
                case (int() | float() as minimum, int() | float() as maximum) if minimum > maximum:
                    raise InvalidRequestError(
                        f"{name!r} has {min_keyword}={minimum} above {max_keyword}={maximum}"
                    )
        if isinstance(pattern := schema.get("pattern"), str):
            for match in _PATTERN_TOKEN.finditer(pattern):
                if match[0] in ("]", "}"):
                    raise InvalidRequestError(
                        f"llama.cpp cannot parse the unmatched {match[0]!r} in "
                        f"pattern={pattern!r:.200} of {name!r}: escape it with a backslash"
                    )
                _check_repetition(name, match[0])


def _check_keywords(name: str, schema: dict[str, Any], definition_keys: set[str]) -> None:
    keywords = schema.keys() - _ANNOTATION_KEYWORDS - definition_keys
    if ignored := sorted(keywords - _list_applied_keywords(schema)):
        raise InvalidRequestError(
            f"llama.cpp would not apply {ignored!r:.200} in this part of {name!r}: {schema!r:.200}"
        )


def _list_applied_keywords(schema: dict[str, Any]) -> set[str]:
    """The order of the cases is that of the server's converter."""
    for keyword in ("$ref", "anyOf"):
        if keyword in schema:
            return {keyword}
    for keyword in ("const", "enum"):
        if keyword in schema:
            return {keyword, "type"}
    if isinstance(types := schema.get("type"), list):  # Each keyword concerns one of the types.
        return {"type"}.union(*(_list_type_keywords(schema, item) for item in types))
    return {"type", *_list_type_keywords(schema, types)}


def _list_type_keywords(schema: dict[str, Any], type_name: object) -> set[str]:
    properties, required = schema.get("properties", {}), schema.get("required", [])
    match type_name, schema:
        case "object" | None, _ if isinstance(properties, dict) and (
            type_name or schema.keys() & {"additionalProperties", "properties"}
        ):
            is_declared = isinstance(required, list) and all(
                isinstance(key, str) and key in properties for key in required
            )
            return {"additionalProperties", "properties", *["required"] * is_declared}
        case "array" | None, {"items": dict()}:
            return {"items", *_select_integers(schema, "minItems", "maxItems")}
        case "array" | None, {"items": list(items)} | {"prefixItems": list(items)}:
            lengths = (key for key in ("minItems", "maxItems") if schema.get(key) == len(items))
            return {"items" if "items" in schema else "prefixItems", *lengths}
        case "string" | None, {"pattern": _}:
            return {"pattern"}
        case "string" | None, {"format": format_name} if format_name in _FORMATS:
            return {"format"}
        case "string", _:
            return _select_integers(schema, "minLength", "maxLength")
        case "integer", _:
            lower = "minimum" if "minimum" in schema else "exclusiveMinimum"
            upper = "maximum" if "maximum" in schema else "exclusiveMaximum"
            return _select_integers(schema, lower, upper)
    return set()


def _select_integers(schema: dict[str, Any], *keywords: str) -> set[str]:
    """The server truncates or ignores any other bound."""
    return {k for k in keywords if type(schema.get(k)) is int and abs(schema[k]) <= _MAX_BOUND}


def _check_integer_range(name: str, schema: dict[str, Any]) -> None:
    bounds = {keyword: value for keyword, value in schema.items() if type(value) is int}
    minimum = bounds.get("minimum", bounds.get("exclusiveMinimum", -math.inf) + 1)
    maximum = bounds.get("maximum", bounds.get("exclusiveMaximum", math.inf) - 1)
    if minimum > maximum:
        raise InvalidRequestError(f"{name!r} has no integer from {minimum=} to {maximum=}")


def _check_repetition(name: str, token: str) -> None:
    if not token.startswith("{"):
        return
    if not (bounds := _BOUNDS.fullmatch(token)):  # The server reads `+5` and `5x` as 5.
        raise InvalidRequestError(
            f"{name!r} has the repetition {token!r:.80}, whose bounds are not plain numbers: "
            "correct them, or escape a literal brace"
        )
    if bounds[1] and bounds[2] and int(bounds[1]) > int(bounds[2]):
        raise InvalidRequestError(
            f"{name!r} has the repetition {token!r:.80}, whose minimum exceeds its maximum"
        )


def _list_schemas(root: Any) -> Iterator[dict[str, Any]]:
    pending, visited_ids = [root], set()
    while pending:
        if id(value := pending.pop()) in visited_ids:
            continue
        visited_ids.add(id(value))
        if isinstance(value, list):
            pending += value
        elif isinstance(value, dict):
            yield value
            pending += (value[keyword] for keyword in _SCHEMA_KEYWORDS if keyword in value)
            for keyword in _SCHEMA_MAP_KEYWORDS:
                if isinstance(schemas := value.get(keyword), dict):
                    pending += schemas.values()
            if isinstance(reference := value.get("$ref"), str):
                # The server decodes no escape sequence in it.
                pointer = reference.replace("~", "~0").replace("%", "%25")
                pending.append(resolve_reference(pointer, root))
