# A host that reached only one origin delayed a publish after a rolling restart

- **Found by:** a model-run tester of the archive's fixes, on real processes.
- **Symptom:** a publish into an archive at its limit took about 25 s.
- **Cause:** [the delay of removals](restart-dropped-pinned-version.md) waited for as many direct links as the other origins had, although relayed reports carry the same pins.
- **Fix:** relayed hosts count for that delay. The planner and the roster's readers wait as before.
- **Cost:** none. A fleet that grows by over 2% a second still extends the delay to at most 30 s.
- **Test:** `test_relayed_report_ends_the_wait_for_a_hosts_pins`.
