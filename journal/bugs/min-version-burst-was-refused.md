# Requests that waited for `min_weight_version` were refused by the first worker that had it

- **Found by** a model-run tester of the limits.
- **Symptom.** A learner sent 160 requests for the version that it then published, to four idle workers that take 64 each. Those beyond the first worker's capacity got 503 `overloaded`.
- **Cause.** The wait ended with the first round whose last error was `overloaded`, although the other workers were about to load the version.
- **Fix.** `overloaded` ends the wait only if every worker admitted that version or a newer one when the round began.
- **Cost.** Beside a worker that never loads the version, a full fleet answers `overloaded` after 60 s instead of at once.
- **Test.** `test_request_for_a_min_version_waits_while_other_workers_lack_it`, and `limit_min_version_burst_is_refused.py`.
