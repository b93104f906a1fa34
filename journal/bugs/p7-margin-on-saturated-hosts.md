# Saturated hosts keep P7 with almost no margin (not fixed)

- **Found by:** the project's own benchmark of 60 consecutive updates.
- **Symptom:** the minima of three runs fell from 88.0-89.9% to 85.1-85.9% after the [smaller allocation steps](allocation-step-exceeded-p7.md).
- **Cause:** [alternating runs](../pacing.md#before-and-after-the-smaller-allocation-steps) show no regression. Most of a low second is slower steps, which also occur without an update. The agents' part is largest when an update allocates a slot: `CostEstimator` underestimates its first third, so the peak is about 1.3 times the even rate.
- **Tried, simulated:** a smaller `MIN_SAMPLE_SHARE`. With 0.2, 0.1 and 0.05, a uniform cost of 1.2 s peaks at 8.0, 7.5 and 7.0% of a core, but a dense update at 4.1, 6.6 and 9.2%.
- **Tried, measured:** a lower bound on the remaining cost: the slot's unallocated steps, times the median CPU time of its last five. With exact costs, a simulation gained 1.0 to 1.8 points. Three alternating runs each had two updates on new pages:

  | Code | Worst second of each run | Agents' highest share of a second | Slowest update |
  |---|---|---|---|
  | `4eee079` | 90.7, 93.7, 91.1% | 7.9, 6.2, 6.6% | 19.8 s |
  | With the bound | 91.9, 93.0, 86.5% | 5.7, 6.2, 7.1% | 19.6 s |

  The ranges overlap, and `costly_update` still took 16.2 to 17.8% in three seeds, so the change was discarded. In all six runs, the worst second began within 1.5 s of the first update's publish call. The agents then took only 2.6 to 4.3%, while the machine's other processes, which include the learner and the origins, used two more cores. A learner on its own machine is untried.
- **Test:** `test_update_that_needs_12_percent_of_a_core_never_takes_15` remains an expected failure. The machine's variation has no deterministic test.
