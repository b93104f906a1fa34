# A claim of format 2 did not fence an earlier release

- **Found by:** a model-run tester of the log's fixes. Raising the archive's format for [parity](changed-byte-lost-dense-version.md) caused it.
- **Symptom:** paused origins of the earlier release resumed after a new cluster had taken their archive, and served a revoked version without end.
- **Cause:** they could not decode the claim, and treated that error as an outage of the storage.
- **Fix:** claims are written in format 1. An earlier release reads nothing after one.
- **Cost:** none.
- **Test:** `test_earlier_release_can_read_the_claim_that_fences_it`.
