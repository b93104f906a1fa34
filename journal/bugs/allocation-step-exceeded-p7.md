# An update that needs 7% of a core took up to 19%

- **Found by:** the schedule `even_rate`, whose workload was then reduced to 5%. A model-run review also found that the peak limit of `test_update_runs_at_an_even_rate_until_its_deadline` had risen by 11%, and the timeout of `returning_inference` from 6 s to 10 s.
- **Symptom:** with the original workload, the worst second had 16.8 to 18.8% of a saturated core in 6 of 6 seeds (simulated).
- **Cause:** no pause can divide an allocation step, and two streams can take one each at the same time. At 4 MiB, those two cost 12% of a second, and then raised the estimate of the remaining cost. Separately, the margin of 2 s before the deadline raised every update's peak to 1.34 times the even rate.
- **Fix:** a step is one huge page of 2 MiB, and the margin is 1 s. The step alone gives 14.1% in 6 seeds, and both give 13.2% in 24. The margin alone gives peaks of 1.25 to 1.28 times the even rate. The workload and the peak limit are the original ones again. An update may still end up to 1 s before its deadline, where the original test required 0.3 s.
- **Tried:** a six times larger advance charge gave 16 to 26%. A margin of 0.5 s raised the peak of six synthetic updates with late costs by 1.1 to 2.3 points; at 1 s they moved by -1.1 to +0.4.
- **`returning_inference`:** its 6 s were for a minimum rate of 5%, which [missed P7](../pacing.md). At 3% the update's CPU time alone takes 6 s. The timeout is now 7.5 s, which detects a rate that is 20% too low. By calculation, the original detected 40%.
- **Still open:** an update that needs 12% of a core has a second above 15%. That is now the workload of `costly_update`.
- **Cost:** twice as many allocation calls. Allocating 256 MiB took at best 94 ms of CPU time instead of 88 ms, with medians of 151 and 115 ms in nine very noisy runs each. [Alternating runs on saturated hosts](../pacing.md#before-and-after-the-smaller-allocation-steps) show no lower throughput.
- **Tests:** the schedules `even_rate` and `returning_inference`, and the test above. `test_update_takes_less_of_a_saturated_core_than_p7_permits` bounds a real agent's mean share in every run of the suite; throughput itself still needs an idle machine.
