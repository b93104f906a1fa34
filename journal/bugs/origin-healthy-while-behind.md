# An origin that lacked a version, or could not write its log, was healthy

- **Found by:** a model-run tester of operations, as a lead. Reproduced on real processes.
- **Symptom:** `/health` was 200 on an origin that was cut off, had just resumed from a pause, had a stalled upload of the head, or failed every write of its log.
- **Cause:** health compared the archive only with the origin's own log, excused any unfinished upload of the head, and ignored the log's write errors.
- **Fix:** 200 needs replies of a majority from the last 3 s whose heads the log has. An upload excuses the head only while it progresses. A failed write of the log gives 503 until the next one succeeds.
- **Cost:** the last running origin of a cluster reports 503.
- **Tests:** `tests/archive/test_redundancy.py`: `test_origin_without_a_majority_is_not_healthy`, `test_origin_that_was_paused_is_not_healthy_while_it_lacks_a_version`, `test_origin_that_cannot_write_its_log_is_not_healthy`.

A second model-run tester then lost versions this way: after a restore, two origins that lacked a pack counted as a majority that proves it lost, while its only holder was restarting. Both reported 200, and the holder was replaced. A missing version is now excused only once every peer has answered since the failed attempt. So an origin that lacks a version stays at 503 while a peer is down. Test: `test_origin_is_not_healthy_while_only_a_silent_peer_may_have_a_version`.

A model-run tester of these fixes found that a version that is lost everywhere made all origins report 503 during each retry of its repair. A retry now changes only the count that readers wait for. Test: `test_retries_for_a_lost_version_leave_the_origin_healthy`.
