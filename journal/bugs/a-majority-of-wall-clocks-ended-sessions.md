# A majority of wrong wall clocks ended sessions

- **Found by:** a model-run tester, as the limit of [an earlier fix](corrected-clocks-outvoted-the-right-one.md). It was the third bug of the vote on wall clocks, so the vote is gone.
- **Symptom:** every origin rebooted, two with clocks that stayed ahead. Sessions got `session_expired` early. So did a session with two copies, if one clock had been behind before the reboot.
- **Cause:** each origin dated and removed its blocks by its own wall clock, and a majority's clocks then discarded the disk of the right one.
- **What no design can do:** two of three clocks that are X ahead after an outage of D leave the same state as one that is X behind after D + X. So one of those histories gets the wrong lifetime.
  A session that ends early loses a trajectory. One that ends late still runs on its own version, or is refused. So the origins now take the shortest outage.
- **Fix:** a saved batch also has the peers' boot clocks, and an expiry is saved. After a reboot, an origin loads no block until every peer has reported, for each earlier boot clock, the least time that boot clocks have measured and the time by its wall clock.
  It takes the least of the wall clocks' times, but no less than the greatest measured one. A wall clock that has gone backward gives no time. If enough peers have kept running, it copies their sessions and drops its own, as before.
  Copies that still differ, as on an earlier release's disks, take the later start.
- **Rejected:** counting only measured time. Every reboot of a majority would then extend sessions by its outage, although all clocks are right.
- **Cost:** after a majority reboots, a clock that has lost time, but not gone backward, extends sessions by at most that loss and the outage. A majority used to outvote it. It revives no session that a running origin saw expire.
  Sessions can still end early if no clock is right. An origin writes once per expiry, and once after a reboot. Three messages and the file have new fields with defaults.
- **Replaced tests:** `test_clock_that_went_backward_revives_no_session_after_a_reboot_of_every_origin` modelled the outage by empty disks, and now has a real one. The test of the vote is gone with the vote.
- **Tests:** `tests/fleet/test_session_reboot.py`, above all `test_one_right_clock_dates_sessions_although_a_majority_stays_ahead` and `test_clock_that_was_wrong_before_a_reboot_dates_no_session_with_two_copies`.
