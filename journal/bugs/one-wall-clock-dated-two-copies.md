# One wrong wall clock dated a session that few origins had

- **Found by:** the author of [an earlier fix](one-wall-clock-ended-sessions.md), as its remainder. The revival was found by reading.
- **Symptom:** after a reboot of every origin, a session with two copies took the age of the one whose clock was 20,000 s ahead. A clock that was behind revived sessions that had expired in the outage, because the other origins had removed theirs at their start.
- **Cause:** only copies of a block voted on its date. An origin without a copy repeated the first one that it got.
- **Fix:** an origin whose wall clock has dated its disk compares that clock with its peers' before it shares a block. If a majority agrees without it, its disk counts as empty. That can apply only to a minority, so every confirmed session has another copy.
- **Rejected:** shifting the dates by the clock's error. A clock that was equally wrong before the reboot has dated them correctly.
- **Cost:** such an origin uses up the tolerance for lost disks, for the sessions that had not reached every origin. `SessionClock` has one more field, with a default. Sessions can return 0.5 s later after a reboot.
- **Open:** a clock that was wrong before the reboot, and is right after it. With two copies, nothing on the disks shows which is wrong.
- **Tests:** `test_one_wrong_clock_does_not_date_a_session_with_two_copies`, `test_clock_that_went_backward_revives_no_session_after_a_reboot_of_every_origin`, `test_only_a_majority_that_agrees_outvotes_a_clock`.
