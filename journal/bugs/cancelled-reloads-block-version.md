# Reloads that clients gave up hid a later one's progress

- **Found by:** a model-run tester of the hosts' fixes. [Counting cancelled reloads as attempts](cancelled-reloads-never-timed-out.md) caused it.
- **Symptom:** a reload outlasts the resume timeout, and three clients disconnect after that time. Later requests then got 410 while the host downloaded the version (P8). Three failed attempts had the same effect.
- **Cause:** the host counted the attempts, and cannot tell a cancellation by the planner from the end of the demand.
- **Fix:** the host reports the offset of its current attempt, and each waiting request counts the attempts that it sees. On real processes, with a resume timeout of 6 s,
  the fourth client got 200 after 17 s instead of 410 after 6 s. A request whose reload each publish cancels still gets 410.
- **Cost:** the count starts again when the set of versions that a host has to reload changes. `max_pin_seconds` bounds that wait.
- **Test:** `tests/gateway/test_reload_attempts.py`. The host's counter no longer exists, so the expected failure and the two earlier tests now pass their sequences of attempts through an updater and a dispatcher.
