# The P8 check accepted aborts because of idle sessions

**Found by** a model-run review of the tests that had been loosened.

**Symptom.** An abort was accepted whenever the open sessions and the requests together exceeded the slots. A session whose creation lost
its response counted for its whole lifetime, so campaigns excused most aborts.

**Cause.** The check counted sessions as pins, although a waiting request outranks them. The planner made the same mistake when it declared
a version unplaceable: an idle session could take the slot during a reload's retry delay.

**Fix.** For a training request, both count only the versions that have requests. An abort beyond that capacity is still accepted: it is P8's assumption.

**Cost.** None.

**Tests.** `test_released_pin_explains_an_abort_for_one_second`, `test_deferred_reloads_move_to_other_hosts_and_are_never_given_up`.
