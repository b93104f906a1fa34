# Closing a `DistributedPublisher` deadlocked with torch 2.6

- **Found by** a full CI run: `test_each_rank_casts_its_own_shards` hung, and then did so in 2 of 90 runs.
- **Symptom.** A rank stayed where `GlooGroup.close` dropped the group, at once after an exchange.
- **Cause.** A Gloo thread wakes the caller before it drops its finished work. If the caller has dropped the tensors by then, that thread
  frees their Python objects and needs the GIL. The backend's destructor joins the thread. torch binds `ProcessGroupGloo` with a holder that
  releases the GIL for that, but until June 2025 not `ProcessGroup` ("Release GIL in PG destructor"), which held the last reference.
- **Fix.** `GlooGroup` also holds the backend, and drops it after the group.
- **Cost.** It calls torch's private `_get_backend`.
- **Test.** `tests/publisher/test_gloo_group.py`. With torch 2.6 its program hung in 6 of 6 runs before the fix.
