# Slow reloads in place pause more than 15% of the workers (open)

- **Found by:** the project's list of known issues.
- **Why no fix exists:** N workers that each pause for R seconds within a deadline of D pause for N x R in total. So at some moment at least R / D of them
  do, under any schedule. With P4's 30 s, that exceeds 15% for every R above 4.5 s. The test has 6 s.
- **The planner is above that bound.** Simulated, for 64 workers:

| D / R | 5 | 6 | 7 | 8 | 9 | 10 | 12 |
|---|---|---|---|---|---|---|---|
| Most workers that load at once | 24 | 19 | 15 | 13 | 12 | 9 | 7 |
| Bound | 13 | 11 | 10 | 8 | 8 | 7 | 6 |

- **Not tried:** closing that gap, which would meet the limit of 9 workers only for the ratios 8 and 9.
- **Remedy:** raise `--reload-deadline-seconds`, or let the engine hold two versions.
- **Test:** `test_slow_loads_pause_at_most_15_percent_of_the_workers`, an expected failure.
