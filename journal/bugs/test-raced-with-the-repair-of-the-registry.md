# A test's set-up raced with an origin's repair

- **Found by:** CI, once.
- **Symptom:** `test_origins_decide_a_change_whose_proposer_has_stopped` read an empty registry.
- **Cause:** the test sent its two votes one after the other. While the first was being written, the other two origins could decide against it, and the test ignored that the second was refused. With random delays of `fsync`, 5 of 24 runs failed, each with that refusal. The product was right.
- **Fix:** both votes are cast without an `await`, and checked: 0 of 40. The same delays showed four more: three tests that assumed epoch 1, which a round's timeout skips, and one that needed a restore to take less than a lease. That one now asserts the whole wait, which is stricter.
- **Test:** that test, `test_rollback_that_may_be_chosen_before_the_revocation_is_completed` and `test_host_that_is_cut_off_stops_admitting_at_a_restore`.
