# A rollback could commit after its version's revocation was confirmed

- **Found by:** the author of [the first fix](rollback-commits-revoked-version.md), as a known issue.
- **Symptom:** an origin that had missed the revocation accepted a delayed rollback, which a repair then completed.
- **Cause:** a proposer must complete an accepted entry, because it cannot tell whether that is chosen.
- **Fix:** after storing the revocation, `revoke` runs a ballot for the next version. If a majority has accepted nothing, the accept phase stores that no lower ballot can win, with the revoked versions. Every later prepare phase meets one of those origins, so it ignores the lower proposals, and proposes no rollback to a revoked version. An entry that the ballot does find is committed before `revoke` returns.
- **Not chosen:** ignoring the proposal when the replies prove that it is not chosen. That fails once another origin is down.
- **Cost:** two more durable rounds for each `revoke`, and a prepare phase for the next publish. The log has format 4.
- **Tests:** `test_rollback_is_refused_although_one_origin_has_missed_the_revocation`. It replaces the expected failure of that name, which sent only the first message of `revoke`, and adds the case of a stopped origin. The model check has the scenarios `discard`, `discard_and_restart` and `rollback_after_revocation`.
