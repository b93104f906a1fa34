# A change of a tag starves while other changes commit

**Found by** load tests with many adapters, and shown by `benchmarks/limits/tag_starvation.py`. **Open.**

**Symptom.** Without a fault, a change of a tag timed out after 30 s with "no majority of the origins accepted the change", while other callers completed hundreds. Three busy callers sufficed.
Every publish of an adapter on a new base, and every rollback of an adapter, is such a caller on the base's tags. [The load tests](../limits-models.md) have the figures.

**Cause.** `RegistryProposer` takes the round after the highest one that it saw before its backoff. The backoff grows to 0.3 s, and any two changes in that time outdate the ballot.
A new caller waits only 2 ms after its first refusal, so it always beats one that has waited.

**Possible fix.** Read the promised ballot after the backoff, or repeat a refused prepare phase at once. `commit_tag` could also skip the ballot if the tag already names the version.

**Test.** `test_change_commits_although_others_commit_during_each_backoff`, an expected failure.
