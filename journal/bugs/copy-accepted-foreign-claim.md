# A restored copy took a new cluster's claim for its own

- **Found by:** a model-run tester of the origins, as a lead. Reproduced in a unit test only.
- **Symptom:** if `init` claimed the archive just before the copy did, the copy became active until its next read of the storage.
- **Cause:** `append_claim` checked only that the record was a claim.
- **Fix:** it checks the record's owner, like every other read.
- **Cost:** none.
- **Tests:** `test_copy_does_not_take_the_claim_of_a_new_cluster_for_its_own`.
