# One rank's slow link kept hosts from a committed version

- **Found by:** the 140 GB run, whose slowest host followed the commit by 17 to 29 s, and a model-run fixer who reproduced such a delay.
- **Symptom:** with one rank at a tenth of the others' rate, hosts activated 40 s after the commit (P4), while the origins' links were idle.
- **Cause:** the commit waits only for the storage. A host took a rank's chunks from the origins only if that rank was silent, so the slowest rank set the time. That fits the 140 GB run, where a probe found a rank at 40% of the median rate, but is not proven for it.
- **Fix:** 10 s into a download, the origins also send a rank's remaining chunks. Each gets two at a time, because it may be slower. A chunk moves once: in a first version, a stalled origin got the last chunks forever.

`benchmarks/rank_seeding.py` with changed link rates: 4 ranks, two replicas of 4 hosts and 256 MiB, on a loaded machine. Seconds from the call to the last activation:

| Links, Mbit/s | Before | After |
|---|---|---|
| 100; one rank has 10 | 42.9 | 14.4, 15.1 |
| The same, and an origin pauses after 11 s | | 16.7 |
| 100; one rank has 25, and the origins 8 | 19.6, 18.3 | 18.5, 19.6 |
| All 25 | 25.2, 21.8, 18.9 | 27.0, 21.5, 20.2 |

- **Cost:** origins read the storage in every download that is this long. In the last row they sent 0.24-0.50 copies instead of 0.03-0.11. The 140 GB run was not repeated.
- **Not a bug:** the manual said that hosts read through the origins after `close`. It waits for them for up to 30 s, which had no test.
- **Tests:** `test_origin_shares_the_chunks_of_a_seeder_that_is_still_sending_after_10_seconds`, `test_overdue_seeder_finishes_although_the_origin_sends_nothing`, `test_publisher_finishes_seeding_before_it_closes`.
