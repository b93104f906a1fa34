# An idle session's keeper missed P4 if its load took over 10 s

**Found by** a model-run tester of the fix for idle sessions.

**Symptom.** With loads of 14 s, the keeper served the head 34.1 s after the publish. On a quiet fleet, the keeper's 20 s began too early.

**Cause.** The 20 s were fixed, and counted from the last planning round before the publish.

**Fix.** They start at the round that sees the publish, and end early enough for the slowest reported reload. The same case takes 24.7 s.

**Cost.** With loads above 6.4 s, idle sessions lose their keeper sooner.

**Later.** Loads of 22.4 s or more: [idle-keeper-near-deadline.md](idle-keeper-near-deadline.md).

**Test.** `test_idle_keeper_time_starts_at_the_publish_and_leaves_time_for_the_load`.
