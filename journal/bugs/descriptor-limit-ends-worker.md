# A publish ended a worker that had one free descriptor

**Found by** a model-run tester of the hosts.

**Symptom.** The worker exited with "Too many open files", and its direct requests ended.

**Cause.** An `OSError` from pinning a version left the executor's loop, whose steps expected only refusals.

**Fix.** The executor turns that error into a refusal wherever it pins, and tries again in its next round.

**Cost.** None.

**Test.** `test_worker_outlasts_a_lack_of_descriptors`.
