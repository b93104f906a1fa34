# vLLM and SGLang ignored keys inside `response_format` and other objects

- **Found by** a model-run tester, as a lead; reproduced on real vLLM, and read in the source of SGLang 1.0.2.
- **Symptom.** A `schema` beside `"type": "json_object"`, or a misspelled key in `structured_outputs` or `repetition_detection`, gave status 200
  without that constraint. vLLM also declares `whitespace_pattern`, `disable_any_whitespace` and `disable_additional_properties` for a request,
  and reads none of them.
- **Cause.** The worker checked only the names of top-level fields, and passed these objects on.
- **Fix.** Each server lists the keys that it applies. Another key gets 400 with its path, unless its value is `null` or `false`.
- **Cost.** A key that a later server adds must be listed.
- **Test.** `test_nested_keys_that_the_server_would_ignore_are_refused`.
