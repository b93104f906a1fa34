# A configuration did not match itself after transformers saved it again

- **Found by** a model-run tester of the engines. In adapter mode, [the check of the base's settings](adapter-ignored-base-settings.md) caused it.
- **Symptom.** A server on the original checkpoint of Qwen2.5 or Gemma 3 refused the learner's versions.
- **Cause.** transformers 5 saves a disabled `sliding_window` as null, and RoPE settings by layer type.
- **Fix.** Both forms are normalized before the comparison.
- **Test.** `test_configuration_matches_itself_after_a_later_release_saves_it`.
