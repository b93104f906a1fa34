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


@pytest.mark.parametrize("key", ["a%20b", "a~1b"])
def test_reference_is_not_unescaped_because_the_server_does_not(key):
    with pytest.raises(InvalidRequestError, match="unmatched '}'"):
        check_grammar_syntax("json_schema", {"$ref": f"#/{key}", key: {"pattern": "^a}$"}})
