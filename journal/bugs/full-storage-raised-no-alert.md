# Publishes failed for space while `out_of_space` was 0

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** the storage had less free space than a version, and every origin was `ready`.
- **Cause:** the ranks write the payloads, and the origins' own small writes still fitted.
- **Fix:** the publisher tells the origins, which report it until the next upload is stored.
- **Cost:** none.
- **Tests:** `test_an_upload_that_does_not_fit_is_reported_until_another_does`.
