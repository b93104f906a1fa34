# Updates on saturated hosts fell below 85% of steady throughput

- **Found by:** the project's own benchmark of 60 consecutive updates.
- **Symptom:** 3 of 60 updates on a quiet machine had a second at 84%.
- **Cause:** a dense update costs the agents an even 2.3 points, and the rest was in peaks. About ten streams each took a step or two before their first charge. Socket buffers fill at once while the learner encodes. Workers ran out of requests, because a gateway compared only 3. And the benchmark shifted steps between windows after 0.2 s without one.
- **Fix:** a saturated host charges each read and allocation in advance, its minimum rate rises over 2 s, a gateway compares 6 workers, and a worker samples slowly only after 10 s without a step. On a development branch, the agents' share of a dense update's first second fell from 4.4-5.2% to 3.4-3.8% with the first, and idle time from up to 7% of a second to 1.5% with the third. That branch still missed P7 in one of three runs on a quiet machine (5 updates, down to 82.2%). **[Fixed later](allocation-step-exceeded-p7.md):** the schedule `even_rate` once needed 7% of a core, failed, and was reduced to 5%. Its original workload is back as `costly_update`, and exceeds 15% of the core in 8 of 8 seeds, with and without these changes. The estimate treats the first chunks as a fifth of the update, so half of the time passes with a quarter of the work done. A smaller minimum had tripled the rate of real updates.
- **Cost:** updates on saturated hosts take 1 to 2 s longer. One run of 60 updates had at least 88.8% in the 49 without steal time, and 72.8-84.1% in the 11 with it.
- **Test:** `test_first_read_of_a_thread_waits_for_its_own_cost`, `test_update_starts_slowly_only_on_a_saturated_host`.
