# One host's deferral restarted its replica's downloads without end

- **Found by:** a model-run tester of the fixes, on real processes. A regression from [the deferral of blocked reloads](blocked-eviction-starved-evaluation.md).
- **Symptom:** one host of each replica had no slot. With a resume timeout of 15 s, an evaluation still waited after 80 s and 15 downloads (VER-1).
- **Cause:** each deferral cancelled the download of the replica's other host, and each restart counted as progress.
- **Fix:** [cancelled attempts count](cancelled-reloads-never-timed-out.md). The request gets 410 after 54 s.
- **Cost:** without deferrals, it got that answer after 24 s and one download.
- **Test:** `test_reload_that_is_repeatedly_cancelled_reports_only_new_bytes`.
