# A corrupt file of the head blocked every new publisher

- **Found by** a model-run tester, on real processes. It came with [the check of vanished settings](vanished-setting-passed-schema-check.md), and was never released.
- **Symptom.** The head's `tokenizer_config.json` was corrupt on every origin's disk. A new publisher of a model without a chat template waited for its whole timeout, and raised `ConnectionFailedError`.
- **Cause.** The schema check tolerates a corrupt file that the new version replaces, but only an archive on storage reported the corruption as such.
- **Fix.** That read raises `ChecksumMismatchError` if no origin has sent the range, and a majority has a corrupt copy or none.
- **Cost.** It does not wait for a repair. The file is then not compared, or the publish is refused if it lacks the file.
- **Test.** `test_corrupt_file_of_the_head_blocks_no_publish_that_replaces_it`.
