# A stored chunk stayed lost although a later version had it

- **Found by:** a model-run review of earlier fixes, as a lead. Reproduced on real processes.
- **Symptom:** a host held a later version of the chain, but a damaged base was never repaired if a rollback had branched the chain, or if a delta between the two had been repaired before.
- **Cause:** the search returned the first branch's result, even if that branch had replaced the chunk. And a repair stored a lost delta's result, from which nothing can be subtracted.
- **Fix:** the search yields one candidate for each branch, until one has the digest. The repair of a delta also stores the same range of its base, as `INDEX.base`.
- **What remains:** if one chunk is damaged in a base and in a delta at the same time, the versions between them have no source unless a host holds one.
- **Cost:** a repaired delta takes two chunks instead of one.
- **Tests:** `test_repair_uses_the_branch_that_has_not_replaced_the_chunk`, `test_base_is_repaired_after_the_repair_of_a_later_delta`.
