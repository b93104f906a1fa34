# An agent's own CPU time hid a host's saturation

- **Found by:** the simulation: in seeds 22 and 54 of the first 100 of `busy_host_recovery`, an agent took 23% and 17% of a second.
- **Cause:** the load was the used CPU time less the agent's. Once a burst took half of a saturated core, the load seemed to be 50%, so the agent's rate rose from 3% to 25%, and it stopped charging reads in advance.
  The simulator exaggerates this: it adds a step's CPU time at the step's end, so the rate there reached 92%. With a clock that advances during a step, as Linux's does, seed 22 passed, but seed 19 took 17% at a rate of 25%.
- **Fix:** a saturated host stays saturated while under 5% of its time is idle. Pacing itself creates idle time once inference has ended. The simulator is unchanged.
- **Cost:** if inference ends during a burst, full speed resumes one sample, 0.25 s, later. Throughput on a real host was not measured.
- **Result:** seeds 0 to 99 pass, with and without the [BLAKE3 check of rebuilt chunks](checksum-collisions.md). That check alone also changes seed 22's timing so that it passes, but seed 9 then failed.
- **Tests:** `test_saturation_ends_only_with_idle_time`, `test_busy_host_that_catches_up_keeps_its_throughput`.
