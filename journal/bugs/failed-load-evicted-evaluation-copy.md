# Two failed loads evicted an evaluation's last copy

- **Found by** a model-run tester of the fix that caused it.
- **Symptom.** An engine failed for 2 s in a storage outage, and the session's turn got 410.
- **Cause.** The planner retained no failing version for an evaluation, even in a slot with no other use.
- **Fix.** It gets a slot that the planning round has left free.
- **Test.** `test_last_copy_of_a_failing_evaluation_stays_in_a_free_slot`.
