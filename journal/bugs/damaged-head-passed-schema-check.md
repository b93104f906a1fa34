# A damaged head let other tensors pass the schema check

- **Found by:** the author of [the fix that caused it](damaged-head-blocked-learner.md). The lost template was found by reading.
- **Symptom:** with the head's header lost, a version that renamed its tensor was published. With the head's `tokenizer_config.json` corrupt, so was one without the chat template.
- **Cause:** what could not be read counted as equal, if the files' sizes matched or the new version had the file.
- **Fix:** both raise `VersionUnavailableError`, which names `allow_schema_change`. A corrupt configuration still blocks nothing if the head's chunk table proves that the new one has the same bytes. No hash covers a header alone.
- **Cost:** while a header is lost beyond repair, a new learner needs that option for one publish. Each publish reads two small files once more.
- **Tests:** `test_a_new_learner_replaces_a_head_whose_header_is_lost_only_without_the_check`, which had asserted the guess, and `test_corrupt_file_of_the_head_hides_no_lost_template`.
