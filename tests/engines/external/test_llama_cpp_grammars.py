"""The scan for grammars on which llama.cpp's parsers never return."""

import pytest

from weightcast.engines.external.servers.llama_cpp.grammars import check_grammar_syntax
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


@pytest.mark.parametrize(
    ("applied", "ignored"),
    [
        ({"type": "integer", "minimum": 1, "exclusiveMaximum": 9}, {"multipleOf": 7}),
        ({"type": "integer", "minimum": 1}, {"exclusiveMinimum": 5}),
        ({"type": "integer"}, {"minimum": 1.5}),
        ({"type": "number", "title": "t"}, {"maximum": 1}),
        ({"type": ["string", "null"], "pattern": "^a+$"}, {"maxLength": 3}),
        ({"type": "string", "maxLength": 3}, {"format": "email"}),
        ({"type": "array"}, {"minItems": 1}),
        ({"type": "array", "items": {"type": "null"}, "maxItems": 2}, {"uniqueItems": True}),
        ({"prefixItems": [{"const": 1}], "minItems": 1}, {"maxItems": 0}),
        ({"type": "object", "properties": {"a": {"enum": [1]}}}, {"required": ["b"]}),
        ({"properties": {"a": {}}, "required": ["a"]}, {"minProperties": 2}),
        ({"anyOf": [{"type": "integer"}], "default": 1}, {"minimum": 3}),
        ({}, {"oneOf": [{"type": "integer"}, {"type": "number"}]}),
        ({}, {"allOf": [{"type": "integer"}]}),
    ],
)
def test_schema_keyword_is_applied_or_refused(applied, ignored):
    check_grammar_syntax("json_schema", {"items": applied})
    with pytest.raises(InvalidRequestError, match=f"would not apply ..{next(iter(ignored))}"):
        check_grammar_syntax("json_schema", {"items": applied | ignored})


@pytest.mark.parametrize("bounds", ["{+5,2}", "{5,+2}", "{5x,2}", "{5,2x}", "{-1}", "{1,-1}", "{5"])
def test_bounds_that_are_not_plain_numbers_are_refused(bounds):
    with pytest.raises(InvalidRequestError, match="repetition"):
        check_grammar_syntax("json_schema", {"type": "string", "pattern": f"^a{bounds}$"})
    with pytest.raises(InvalidRequestError, match="repetition"):
        check_grammar_syntax("grammar", f'root ::= "a"{bounds}')


@pytest.mark.parametrize("bounds", ["{2}", "{2,}", "{,2}", "{0,2}", "{ 02 , 2 }", r"\{x\}", "[{]"])
def test_plain_bounds_and_literal_braces_are_accepted(bounds):
    check_grammar_syntax("json_schema", {"type": "string", "pattern": f"^a{bounds}$"})
