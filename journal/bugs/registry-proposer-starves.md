# A change of a tag starves while other changes commit

**Found by** load tests with many adapters, and shown by `benchmarks/limits/tag_starvation.py`.

**Symptom.** Without a fault, a change of a tag timed out after 30 s with "no majority of the origins accepted the change", while other callers completed hundreds. Three busy callers sufficed.
Every publish of an adapter on a new base, and every rollback of an adapter, is such a caller on the base's tags. [The load tests](../limits-models.md) have the figures.

**Cause.** `RegistryProposer` takes the round after the highest one that it saw before its backoff. The backoff grows to 0.3 s, and any two changes in that time outdate the ballot.
A new caller waits only 2 ms after its first refusal, so it always beats one that has waited.

**Fix.** Before each ballot the proposer reads the highest one. It waits while another is in progress, unless the same one has outlasted a backoff.
That read replaces the first prepare phase, which was always refused. Measured with the script on six busy cores: no timeout in 897 calls of 6 processes, nor in 1,998 calls of 16. The longest took 3.4 and 6.4 s.

**Test.** `test_change_commits_although_others_commit_during_each_backoff`.
