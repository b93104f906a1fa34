# Waiting evaluations excluded training, and outlasted the resume timeout

**Found by** a model-run tester of the workers' queue and of the turns in an engine, which caused both.

**Symptom.** With more evaluations open than the workers' capacity, training finished 0 of 1,374 attempts. At an engine's limit on versions,
an evaluation got no answer at the resume timeout.

**Cause.** Evaluations have a pin, so they were queued ahead of new requests. At the limit they got `overloaded`, which restarts the
timeout, although no busy version is unloaded for them.

**Fix.** A gateway's evaluation is not queued, and gets `version_unavailable` at that limit. A direct evaluation's later choices run last in the queue.

**Cost.** On full workers, new requests can overtake an evaluation, as before the queue existed.

**Tests.** `test_evaluation_is_not_queued_ahead_of_new_training_requests`, the evaluation cases of `tests/worker/test_version_rotation.py`.
