# A `LocalVersions` pin took another host's slot

- **Found by:** a model-run tester of the core.
- **Symptom:** a session's turn ended with `version_unavailable`, because the only host with a worker retained a version that was pinned on a host without one (P8).
- **Cause:** the planner counted that host's pins as demand, but not its slots.
- **Fix:** it ignores the pins of a host that has only such processes. The host itself, `status` and the archive still see them.
- **Unchanged:** on a host that also has a worker, the pins of both count as one sum.
- **Test:** `test_pin_on_a_host_without_workers_takes_no_other_hosts_slot`.
