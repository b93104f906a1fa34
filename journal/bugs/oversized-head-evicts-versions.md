# A head that could never fit evicted old versions on each retry

- **Found by:** a model-run tester of hosts, as a lead.
- **Symptom:** in a unit test, the host evicted an old version and then still could not allocate the head. A reloaded version would be evicted again at each retry.
- **Cause:** the updater freed a slot before it knew whether that could help.
- **Fix:** it first checks that the head fits in the file system beside one version.
- **Cost:** none. A memory limit is not part of this check.
- **Test:** `test_head_that_can_never_fit_evicts_no_version`.
