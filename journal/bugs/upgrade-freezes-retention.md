# After the upgrade, a full archive refused publishes for `max_pin_seconds`

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** with an archive of the documented size, 9 publishes in a row raised `InsufficientSpaceError`.
- **Cause:** an earlier release kept the versions' ages in memory only, so the origin dated them from its start.
- **Fix:** an origin that finds `retention.json` in format 1 derives the ages from one wall clock: the packs' modification times or, with an archive URL, the last publisher's timestamps. An age is at most the time from the version to the head, so a step of the clock after the last publish, as in a reboot, cannot raise it.
- **Limits:** a forward step between two protected versions ends the older ones' protection early by that much. They then go if the archive is full and no running request pins them. The time since the last publish does not count, which can take space for one more version.
- **Cost:** one read of each protected entry, at the first start.
- **Tests:** `test_upgrade_keeps_the_ages_of_the_versions`.
- **Since then:** [the estimate is deleted](upgrade-trusted-a-wall-clock.md), because of that limit.
