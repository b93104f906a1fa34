# A vote or a revocation put a head without weights into a backup

- **Found by:** a model-run developer, as the remainder of [an earlier fix](backup-lacked-head-weights.md). It repeats on real processes if the learner revokes the previous version after each publish.
- **Symptom:** after a restore from a slow origin's directory, no host served and the learner could not publish.
- **Cause:** a promise for the next version, a revocation of the previous one, or an earlier discard made the origin write the entry while its weights were arriving.
- **Fix:** the origin refuses those votes until it has written the entry. A revocation that it only learns from its peers stays in memory until then. The origins that accepted the entry always write it, so a majority can vote even if the weights are lost everywhere.
- **Not chosen:** storing the promise without the entry. A higher promise is safe for any version, but a discard is not, and recovery would have to change.
- **Limits:** a starting origin writes every entry that it recovers, and so does one that lacks a whole page of versions. `/health` is 503 in both cases, and the backup procedure waits for 200.
- **Cost:** if the slow origin is needed for a majority, `rollback` and `revoke` wait until it has the head's weights.
- **Tests:** in `tests/log/test_backup.py`, `test_vote_that_needs_the_head_waits_for_its_weights` and `test_revocations_store_no_entry_before_its_weights`.
