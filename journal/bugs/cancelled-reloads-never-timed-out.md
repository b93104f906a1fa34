# A request had no answer while each publish cancelled its reload

- **Found by:** a model-run tester of the fixes, on real processes.
- **Symptom:** on two-slot hosts, with a resume timeout of 15 s, it still waited after 90 s and 23 downloads (VER-1).
- **Cause:** the bytes of a cancelled attempt counted as progress each time.
- **Fix:** cancelled attempts count like [failed ones](deferred-reloads-never-timed-out.md). The request gets 410 after 37-58 s.
- **Cost:** after three cancellations, also by clients that gave up, that host's next attempt must pass their offset within the resume timeout.
- **Test:** `test_reload_that_is_repeatedly_cancelled_reports_only_new_bytes`.
