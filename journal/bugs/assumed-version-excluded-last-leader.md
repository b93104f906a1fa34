# A replica's only leader was not named again

- **Found by:** a model-run tester of the replicas' fixes. Assuming that an unknown replica has served the head caused it.
- **Symptom:** a replica served version 1, because its hosts had no space for version 2. After a restart of the origins and then of a member's worker, it stayed down (PIN-4).
- **Cause:** only its links exempted the leader's host from the assumed version, and the member's restart ended them.
- **Fix:** the last host that reported a leader's links stays eligible until it leaves the roster or another is named.
- **Open:** if the origin has never seen that host linked, it still needs the head, because a lagging standby reports the same. The earlier code served there, but could lower the replica's version, which is worse. `test_restarted_origin_names_the_only_leader_without_the_head` is the expected failure.
- **Cost:** none.
- **Test:** `test_last_linked_leader_is_named_again_without_the_head`.
