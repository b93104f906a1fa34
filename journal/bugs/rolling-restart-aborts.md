# A rolling restart with a publish every 0.5 s aborted requests

**Found by** the rolling upgrade's test, whose publish interval was then raised to 1 s.

**Symptom.** 13 and 19 requests ended with `version_unavailable`. After this round's other fixes, three runs had 2, 2 and 4.

**Cause.** Requests of 3 s span six versions, and three running hosts retain three. The planner refused a version after 3 s without a slot,
although slots became free every second. They went to versions that hosts still held, or that had waited longer.

**Fix.** The 3 s start again whenever a retained version drains. The gateway's resume timeout bounds the wait. Six runs then had no abort, and
the test publishes every 0.5 s again.

**Cost.** Beyond the fleet's capacity, a request may wait for up to the resume timeout before it aborts.

**Tests.** `test_wait_for_a_slot_starts_again_when_a_retained_version_drains`, `tests/operations/test_rolling_upgrade.py`.
