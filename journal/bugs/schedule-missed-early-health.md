# A schedule detected its injected defect only by chance

- **Found by** the suite, after a change of the simulated random numbers.
- **Symptom.** `replaced_origins` missed `origin_is_healthy_before_its_refill` in 3 of 12 seeds, among them the suite's.
- **Cause.** A refill on a fast link could end between two polls of `/health`.
- **Fix.** After its unchanged round, the schedule replaces each origin again behind a slow link. It detects the defect in 40 of 40 seeds, and passes 40 of 40 without it.
- **Test.** `test_simulation_detects_each_injected_defect`.
