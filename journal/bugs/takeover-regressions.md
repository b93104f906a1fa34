# The fixes for copies and continued archives had five gaps

A model-run tester of [those](restored-copy-never-fenced.md) [fixes](previous-cluster-kept-serving.md) found them on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A copy with one common address ran beside the original, which removed its pinned version (a regression) | Only disjoint lists counted as copies | Any other list does |
| An outage of the storage's writes let waiting origins fence the running cluster (a regression) | Unchanged heartbeats counted as a stop | Each step of the watch writes too, and a refused copy watches twice as long. Replaced origins do not take over again without a restart |
| Originals with an unarchived entry were never fenced, or published it after the copy's `revoke` | They read the owner after the log, whose conflict came first, and appended with a cached owner | They read the owner first |
| A copy that had waited ignored the original's leases | Its assumed leases expired during the wait | It assumes them again at the takeover |
| After a clean stop, the next cluster waited 60 s for released leases (a regression) | The last heartbeat was up to 3 s old, or a dead origin's | A stopping origin writes one more, and only what a majority names counts |

- **What remains:** a record whose write began before the takeover can still arrive. Refusing it needs a claim in the archived log, and so a new format.
- **Cost:** every change of the origin list needs a stop of all origins. A stop takes up to 20 s longer if the storage stalls.
- **Tests:** `tests/storage/test_copy_fence.py`, `test_a_stopping_origin_records_that_the_leases_are_released`.
