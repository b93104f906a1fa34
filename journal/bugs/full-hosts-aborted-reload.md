# Three hosts without space made the planner give up an intact version

- **Found by:** a model-run tester who checked clients' records.
- **Symptom:** three of five hosts had no space for another version. A resumed stream got 410 after 5 s, and the other two hosts were never asked.
- **Cause:** a host's own error counted as evidence against the version.
- **Fix:** a lack of space or an `OSError` defers the reload, and [the other hosts get their turns](stalled-hosts-alternated-reload.md).
- **Cost:** if no host has space, the request aborts at the resume timeout instead.
- **Test:** `test_transient_error_defers_a_reload`.
