# A backup named a head whose weights it lacked

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** after a restore from the slowest origin's directory, `/health` was 200, but no host could serve and the learner could not publish.
- **Cause:** an origin stored an entry that the others had chosen while its upload was still arriving.
- **Fix:** an active origin learns such an entry at once, but writes it only with its weights or a later version's. The majority that accepted it has stored it, so no vote depends on that write.
- **Not chosen:** finishing the upload at SIGTERM, which does not help a snapshot.
- **What remained:** votes and revocations forced the write, until [a later fix](vote-stored-head-without-weights.md).
- **Cost:** such a backup ends one version earlier.
- **Tests:** `tests/log/test_backup.py`.
