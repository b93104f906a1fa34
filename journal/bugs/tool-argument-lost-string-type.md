# A string argument of a tool call became a number

- **Found by** a model-run tester of the clients.
- **Symptom.** For a pydantic `Enum`, the value `3.10` became 3.1 in the formats that do not quote strings.
- **Cause.** The search for a string type ignored `$ref`, `allOf`, `enum` and `const`.
- **Fix.** It follows them, and each reference only once. The first fix turned `null` for an optional enum into a string, as a second
  model-run tester showed. An `enum` or `const` without the text now excludes that alternative.
- **Cost.** None.
- **Test.** `test_string_type_is_found_behind_references_and_enumerations`.
