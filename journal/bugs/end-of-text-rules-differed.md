# Outputs ran past their end, or had the text of the ending token

- **Found by** a model-run tester.
- **Symptom.** Without `generation_config.json`, the transformers engine ignored the top-level `eos_token_id` of a Qwen3.5 configuration. It returned the text of an ending token that is not special.
  On every engine, a `stop` string with a special token never matched. SGLang ignored `stop_token_ids` beside `ignore_eos` (read in its source).
- **Cause.** The loader read only `text_config`. Stop strings were searched in text that omits special tokens.
- **Fix.** The loader uses the schema check's `list_eos_token_ids`, and the ending token is never detokenized. A stop string that is one special token is matched by its ID, so `stop=["<|im_end|>"]` keeps working.
  One with a special token and more text is refused, and so is that pair of fields on SGLang.
- **Cost.** An older transformers record whose text has an ending token no longer passes the audit.
- **Test.** `test_top_level_end_tokens_apply_to_the_text_model`, `test_token_that_ends_the_output_has_no_text`, `test_stop_string_with_a_special_token_and_more_text_is_refused`,
  `test_stop_string_that_is_a_special_token_is_matched_by_its_id` and `test_stop_tokens_that_ignore_eos_would_disable_are_refused`.
