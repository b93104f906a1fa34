# A simulation ended with status 0 and no result

**Found by** a run of `in_place_campaign` with seed 9310 on a development branch. That seed gives another trace on this code, and passes.

**Symptom.** The only report was "its process ended with status=0".

**Cause.** A defect of the harness. The clients passed publishes to the simulated learner through a queue. At 21.740199 s a client waited for
the queue's lock, which the learner held, and 28 microseconds later the learner was killed. The client never continued, so the run reached
its real timeout, whose exception went only to standard error. Both times come from prints in the failing run.

**Fix.** The two share no lock any more. An exception of the simulator is reported as the run's violation, with its traceback.

**Cost.** Every seed has another trace.

**Test.** `test_failure_of_the_simulator_is_reported_with_its_cause` covers the report. No test forces the deadlock: its lock is gone.
