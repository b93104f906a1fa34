# Tool calls were truncated, invented, or had arguments of the wrong type

- **Found by** a model-run tester.
- **Symptom.** A tag inside an argument dropped or truncated the call. Plain JSON became a call under a template that asks for tags. An array that a template prints as a Python literal came back as a string.
- **Cause.** The parser was not told the template's format, split the text at the first tag, and returned a value that it could not parse as a string. A user's message could pass for the template's instruction.
- **Fix.** The engine detects the format from a chat with neutral messages and tools, and reports it with the output. Only that format is parsed. A JSON call ends outside its strings.
  An unmatched tag after a call, or a value outside its schema's types after JSON and Python literals were tried, leaves all text in `content`.
- **Cost.** The link's `Tokens` message has an optional last field. If either side is older, every format is parsed. A request with tools renders one more short chat.
  A template that prints tools without a format is refused even if a message describes one.
- **Test.** `test_only_the_format_of_the_template_is_parsed`, `test_json_string_may_contain_tags`, `test_argument_that_quotes_the_end_of_its_call_is_not_truncated`,
  `test_argument_has_a_type_of_its_schema_or_stays_content`, `test_messages_and_tools_do_not_select_the_format_of_calls` and `test_stock_client_gets_tool_calls_that_the_audit_verifies`.
