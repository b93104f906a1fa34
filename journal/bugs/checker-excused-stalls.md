# The fault checker excused stalls and failures that no fault explained

- **Found by:** a model-run review of the tests that had been loosened, and the fixer who checked it.
- **Symptom:** histories with each defect below passed the checker.

| Cause | Now |
|---|---|
| Each publish call was judged alone, so timeouts of 5 s could never reach the limit | A publisher's consecutive timeouts count as one call |
| One lease was always allowed, and the simulation reported a lease of 60 s whatever it used | A lease is allowed only after a fault, and it is the real one |
| Any error was accepted if it came quickly | It needs a recent quorum outage or learner fault. A refused rollback needs a revoked or unprotected version |
| `InsufficientSpaceError` was accepted under any archive limit, and forever after any full disk | The protected versions must be able to fill the limit, or an origin's disk was recently full during a quorum outage |
| A rollback counted as a rival that may fence a publisher | It does not |
| Each fault of a host, and each quorum outage, restarted the 30 s of P4 | Pauses, network faults and outages only suspend them. Kills and disk faults still restart them, because a paced download starts again |
| Reload mode could refuse forever if it admitted one request in 10 s | In total 10 s for each unloadable version, and a fifth of the time for retries. Without any allowance, two correct runs had 46 and 17 violations: the server has no weights while it reloads |
| Only a session's first deletion was checked, so one that a restore had revived could run after its next deletion | Every deletion is checked. The revival itself is a known issue |
| After one compaction, an archive could exceed its limit for the whole run | The simulation checks each write, and permits an excess only during a compaction or repair. The process harness samples, and keeps its allowance |
| The fleet model's bound of 6 copies followed the product's own link limit | It is 5.5. With 16 fallback links instead of 8, two more cases fail. The bound of 4 is a known issue |
| The seeding test killed the worker whose slots it corrupted | The worker keeps its pins, and is paused until its agent has checked the slots, in which 1,000 bytes always change. Unpaused, it gave 18 wrong outputs: the known issue `no_token_comes_from_changed_slot_bytes` |
| The wire fingerprint omitted enumerations, named tuples and renamed fields | It has them |

- **Evidence:** the new rules found no violation in 100 simulated campaigns of five kinds, nor in the fault suite at a load average of up to 47. Those campaigns and 53 of the suite's histories also pass with 7.5 s for a publish, 22 s for P4, and no allowance for bases.
- **Not fixed:** a compaction exceeds the limit. It must write the full copy before it may drop the chain, and it runs only when no copy fits. Reserving that space would refuse publishes at the documented sizes. `test_compaction_stays_within_the_limit` is an expected failure.
- **Cost:** none.
- **Tests:** `tests/faults/test_checker.py`, and the defect `limit_stays_raised_after_a_compaction`.
