"""Refuses the grammars on which llama.cpp's parsers never return.

It expands a repetition with reversed bounds until memory is exhausted, and loops forever at an
unmatched `]` or `}` in a schema's pattern.
"""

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
_BOUNDS = re.compile(r"\{\s*+0*([0-9]{1,20}+)\s*+,\s*+0*([0-9]{1,20}+)\s*+\}")
_BOUND_KEYWORDS = (("minLength", "maxLength"), ("minItems", "maxItems"))
_SCHEMA_KEYWORDS = ("items", "prefixItems", "additionalProperties", "allOf", "anyOf", "oneOf")
_SCHEMA_MAP_KEYWORDS = ("properties", "$defs", "definitions")


def check_grammar_syntax(name: str, value: Any) -> None:
    """`name` is the request's field: `grammar` or `json_schema`."""
    if name == "grammar":
        for match in _GRAMMAR_TOKEN.finditer(value):
            _check_repetition(name, re.sub(_COMMENT, "", match[0]))
        return
    for schema in _list_schemas(value):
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


def _check_repetition(name: str, token: str) -> None:
    if (bounds := _BOUNDS.match(token)) and int(bounds[1]) > int(bounds[2]):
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
