# Pacing was off when `/proc/stat` was hidden or constant

- **Found by:** the project's list of known bugs, from its journal.
- **Symptom:** under `ProcSubset=pid` or in a sandbox, updates ran at full speed beside inference.
- **Cause:** an unknown load counted as none.
- **Fix:** without counters or a quota, a host counts as saturated while it has requests. Reading the workers' CPU clocks was rejected: it misses external servers and other PID namespaces.
- **Cost:** on such a host an update takes up to 20 s while requests run, even if cores are idle.
- **Test:** `test_without_counters_a_host_is_saturated_while_it_has_requests`.
