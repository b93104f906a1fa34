# A cluster and its backup at other addresses were active together

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** origins that resumed after such a restore removed a version that the copy pinned. And a refused copy became active while one original origin was stopped, which then could not return.
- **Cause:** an origin read only the heartbeat of its own index, and only at its start.
- **Fix:** a starting origin watches every heartbeat, and then writes its addresses to `owners/ID`. Origins read that object with each heartbeat, upload, hold, revocation and removal. If it names others, they change nothing and grant no lease.
- **Not chosen:** a claim in the archived log. Both have one `cluster_id`, and the repair of records relies on claims having different ones.
- **What remains:** a refused copy that is left running takes over once all original origins have stopped for 7 s.
- **Cost:** one more storage read for each of those. A change of all origin addresses needs a stop of all origins.
- **Tests:** `test_a_copy_does_not_replace_one_stopped_origin`, `test_origins_that_resume_after_their_copy_has_started_change_nothing`.
