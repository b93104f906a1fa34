# A request for a version that could not be reloaded waited for minutes

- **Found by:** a model-run tester of the last fixes.
- **Symptom:** with a publish every second, it had no answer after 140 s instead of a 410 after 5 s.
- **Cause:** the wait for a slot starts again whenever a retained version drains, and that cleared every cause, also failed reloads.
- **Fix:** that cause stays.
- **Test:** `test_failed_reload_is_reported_although_a_retained_version_drains`.
