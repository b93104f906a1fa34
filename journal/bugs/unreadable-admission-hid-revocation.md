# A worker without a free descriptor ignored a revocation

- **Found by:** a model-run tester of hosts and replicas, on real processes.
- **Symptom:** `revoke` succeeded, and a stream on the version ran for 17 s more.
- **Cause:** any failure to read the admission file counted as a record without revocations.
- **Fix:** the file stays open. A deleted file is trusted while its agent holds a lock on it, so a cleaner ends no request. If no up-to-date record is readable, tokens are discarded. The agent rewrites a damaged file within 0.5 s.
- **Cost:** one descriptor per process. A damaged record, or an agent with another format, ends the host's requests with `version_unavailable`; gateways resume theirs.
- **Test:** `test_revocation_is_seen_when_the_admission_file_cannot_be_opened`, `test_no_token_is_valid_while_revocations_are_unreadable`, `test_damaged_admission_file_is_written_again`.
