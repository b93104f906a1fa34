# A model that a restore had lost kept generating, and failed its audit

**Found by** a tester, with a backup from before the model's first publish.

**Symptom.** A stream on the lost model still ran 20 s after the restore. `audit` called its true outputs mismatched.

**Cause.** An agent notices a restore by a notice from the model's log, which no origin had. The auditor took every version above a model's head for unpublished.

**Fix.** When a majority answers a lease renewal with `ModelNotFoundError`, the agent drops the model's versions and waits for the model again. A gateway's check of the log takes that answer for a lost version.
The auditor reports a version that the log lacks as no longer archived if it is below the last restore's `--next-version`.

**Cost.** `audit` reads the cluster's settings once.

**Test.** `test_versions_of_a_lost_model_are_dropped`, `test_gateway_takes_a_missing_model_for_a_lost_version`.
