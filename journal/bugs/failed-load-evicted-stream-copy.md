# A failed load evicted the last copy of a version with running streams

- **Found by** a model-run tester of [the fix that caused it](unused-failing-version-kept-a-slot.md).
- **Symptom.** A server's restart failed after 3 s in a storage outage, and the streams ended with `version_unavailable`. So did an evaluation while the head had a session.
- **Cause.** A failing version was kept only if a gateway awaited it, but these requests waited in the worker. The head's advance assignment also counted as an occupied slot.
- **Fix.** It stays, whatever its demand, in any slot that no other old version has.
- **Test.** `test_failing_last_copy_stays_until_another_old_version_needs_its_slot`.
