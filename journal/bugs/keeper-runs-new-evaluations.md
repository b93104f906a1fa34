# A keeper that is too far behind runs a new request that names its version (open)

- **Found by** the project's list of known issues; left open by the [fix for lagging workers](lagging-worker-ran-evaluations.md).
- **Symptom.** The brief wants a worker that is more than 3 versions behind to refuse new work. The output is correct, and has the requested version.
- **Tried.** Applying the worker's own refusal to one-version engines too. The expected failure then passed. But on three real workers, with a
  session on version 1 and the head at 6, a request with `weight_version=1` ended with 410 instead of 200. A worker that had loaded version 1 only
  for the evaluation still ran it. The change was dropped.
- **Why no fix is possible.** An engine that holds one version can run version v only while it is head - v behind. So beyond 3, no worker of such a
  fleet can both refuse by that rule and give the version that `weight_version` promises. Another keeper is equally far behind.
- **Considered again, not built.** The planner could answer the keeper's refusal by loading the version on a worker that has served the head. That costs a reload for the same output,
  and with two workers the request would still get 410, because one must stay on the head.
- **Test.** `test_keeper_that_is_too_far_behind_refuses_a_new_evaluation`, an expected failure.
