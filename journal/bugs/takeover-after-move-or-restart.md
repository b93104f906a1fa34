# A takeover did not tell a moved cluster from a copy

A model-run tester of [the previous fixes](takeover-regressions.md) found these on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A refused copy that was restarted ignored the original's leases: a request got version 2 after version 7 | It saved its assumed leases as a complete table, and only the origin that wrote the owner first assumed them again | An origin that was never active saves a table only if it loaded one. Origins also read the owner before the watch |
| A clean change of the origin list blocked publishing for 60 s and `revoke` for 16 minutes (a regression) | Every other list counted as a copy | The saved table names its origin list, and a takeover from that list assumes nothing |
| A copy that started on a full storage fenced the running cluster | Heartbeats that could not be written counted as a stop | A failed probe keeps a copy inactive |
| After one move, a refused copy never took over (a regression) | Every owner counted as the copy's successor | A takeover marks the list that it replaces, and only a marked list stays fenced |
| A stop soon after a storage error delayed the next cluster by 54 s (a regression) | The last heartbeat was skipped until a whole scan had succeeded | It is skipped only if the previous heartbeat failed too, and not for lack of space |

- **Cost:** on a full storage, origins at new addresses without a saved table stay inactive until some space is freed. An origin that crashed and is stopped again before it is active still counts as crashed. A takeover writes one more object.
- **What remains:** a stop at the start of a storage stall takes 20 s, because the exit joins the thread of the last heartbeat. No fix was tried: it needs a storage call that the interpreter can abandon safely.
- **Tests:** `tests/storage/test_copy_fence.py`, `tests/storage/test_origin_stop.py`, and the expected failure `test_origin_stops_while_its_storage_stalls`.
