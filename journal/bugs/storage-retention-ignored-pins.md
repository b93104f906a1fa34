# On storage, retention ignored evaluations and began anew at each start

**Found by** a model-run tester of the origins, as the same mistake as on disks; and a model-run review of the journal.

**Symptom.** A version that an evaluation pinned was removed at the limit. A restarted origin protected every version for another `max_pin_seconds`.

**Cause.** The storage's retention had a horizon of its own, in memory and without pins.

**Fix.** It uses the origin's horizon, which is saved, merged with the peers' and counts the pins.

**Cost.** Pinned versions stay beyond the limit.

**Tests.** In `tests/storage/test_object_retention.py`: `test_a_version_that_an_evaluation_pins_stays_archived`, `test_a_restart_does_not_protect_old_versions_again`.
