# After the upgrade, a full archive refuses publishes for `max_pin_seconds` (open)

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** with an archive of the documented size, 9 publishes in a row raised `InsufficientSpaceError`.
- **Cause:** an earlier release kept the versions' ages in memory only, so the origin dates them from its start. That release does so at [every restart](restart-freezes-retention.md).
- **Why it stays:** the only stored times are the packs' modification times and the publisher's timestamps. Both are wall clocks, and sessions survive the upgrade, so a wrong clock would drop a pinned version. No code was tried. The upgrade steps say how to avoid the wait.
- **Test:** `test_upgrade_keeps_the_ages_of_the_versions`, as an expected failure.
