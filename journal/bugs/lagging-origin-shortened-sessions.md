# A lagging origin shortened sessions

- **Found by** a model-run tester.
- **Symptom.** While one origin of three was cut off from its peers, sessions kept the old `max_pin_seconds` after `config set` had raised it, and a longer `lifetime_seconds` got 400.
- **Cause.** A gateway took the lowest limit among the origins' replies.
- **Fix.** Each reply has the limit's change count, and the latest wins. That adds a field to a message of protocol 9, which no release has yet.
- **Test.** `test_origin_that_missed_a_change_of_the_limit_sets_no_lifetime`.
