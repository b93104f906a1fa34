# Keepers left no worker for new requests

**Found by** two model-run testers: one saw refusals in a campaign with evaluations, and one reproduced it with a broken worker.

**Symptom.** A fleet of one-version workers refused every new request with `version_lag_exceeded`. With a broken worker, that lasted until a
session ended. With evaluations, it lasted for a reload.

**Cause.** The planner left one worker that keeps nothing, but did not check that it can serve. It also let evaluations take the other
N - 1, so nobody admitted while that one reloaded.

**Fix.** The remaining worker must have started, be on a host within 3 versions, and not refuse with an engine error. An evaluation gives up its
keeper while the only other such worker has to reload, and the last admitting worker gets its permit only once another admits.

The campaign's refusals did not recur in one run before the fix; the planner's test shows that cause deterministically.

**Cost.** At the fleet's limit, each publish moves one evaluation to another worker, with a load and its prefills.

**Tests.** `test_broken_worker_is_not_the_only_one_that_keeps_nothing`, `test_evaluations_leave_a_worker_that_admits_during_a_rollout`.
