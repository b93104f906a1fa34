# A host evicted a paused worker's version while it kept unused ones

- **Found by:** a model-run tester of [the fix that caused it](silent-worker-pins-took-slots.md).
- **Symptom:** after a pause of 14 s that spanned three publishes, every direct stream ended with `version_evicted`.
- **Cause:** that fix discarded the worker's pins, so the host could not tell their version from the others.
- **Fix:** the version has `has_silent_pins`. It is no demand for the planner, is not retired as idle, and is the last to be evicted among those of its cost.
- **Cost:** one more field in heartbeats and in `status --json`.
- **Test:** `test_silent_worker_reports_no_pins_but_keeps_a_spare_slot`.
