"""The scan for grammars on which llama.cpp's parsers never return."""

import pytest

from weightcast.engines.external.llama_cpp_grammars import check_grammar_syntax
from weightcast.errors import InvalidRequestError


def create_recursive_schema(pattern):
    reference = {"$ref": "#/components/schemas/A"}
    schema = {"anyOf": [{"type": "string", "pattern": pattern}, {"items": reference}]}
    return reference | {"components": {"schemas": {"A": schema}}}


def test_pattern_behind_any_local_reference_is_checked():
    check_grammar_syntax("json_schema", create_recursive_schema("^a$"))
    with pytest.raises(InvalidRequestError, match="unmatched '}'"):
        check_grammar_syntax("json_schema", create_recursive_schema("^a}$"))
