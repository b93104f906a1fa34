# A waiting rollback committed a version that was revoked meanwhile

- **Found by:** a model-run tester of the origins.
- **Symptom:** `rollback 2` waited for a dead host's lease. `revoke 2` reported the version as revoked, and the rollback then published its content as version 5.
- **Cause:** only the client checked the revocations, once, before the wait.
- **Fix:** an origin refuses a new rollback to a version that it knows as revoked, and the proposer stops. The error is certain only if every origin refuses; otherwise it is `PublishOutcomeUnknownError`.
- **What remains:** origins must still accept an entry that one of them has accepted, because it may be chosen; refusing it would block the log. So an origin that has missed the revocation can admit a rollback that started earlier, if its lease wait ends within the proposer's last five rounds. [A later fix](rollback-after-confirmed-revocation.md) decides such a rollback before `revoke` returns.
- **Cost:** none.
- **Tests:** `tests/log/test_revocations.py`: `test_rollback_that_waits_for_a_lease_is_refused_after_a_revocation`; `test_rollback_that_may_be_chosen_before_the_revocation_is_completed` guards the exception.
