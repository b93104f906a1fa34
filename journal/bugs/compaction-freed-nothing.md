# A compaction freed nothing, and stopped publishing for good

- **Found by:** a model-run review of earlier fixes, as a lead. A model-run tester of the operator's tools found it too, on real processes.
- **Symptom:** after a rollback, or during an evaluation, origins exceeded their limit and refused every delta.
- **Cause:** they rewrote the oldest protected version to free its bases, although another protected version needed those.
- **Fix:** only the packs that may go after the rewrite count as freed.
- **Cost:** none.
- **Tests:** `test_chain_whose_bases_must_stay_is_not_compacted`.
