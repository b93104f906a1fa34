# At an upgrade, a step of the wall clock ended versions' protection

- **Found by:** the author of [the fix that caused it](upgrade-freezes-retention.md).
- **Symptom:** with a forward step between versions 8 and 9, the upgraded origin unprotected versions 2 to 5 at once, so a full archive could drop them.
- **Cause:** for `retention.json` of format 1, it derived the ages from files' times or a publisher's timestamps.
- **Fix:** the estimate is deleted. The saved first protected version still counts, and later versions age from the origin's start. No wall clock decides a removal any more.
- **Cost:** the earlier bug returns. After an upgrade from a release that saved no ages, an archive on the origins' disks that is at its limit refuses publishes for up to `max_pin_seconds`, unless the limit is raised. That loses nothing, and the error names the option.
- **Test:** `test_upgrade_ends_no_protection_after_a_step_of_the_wall_clock`. It replaces `test_upgrade_keeps_the_ages_of_the_versions`.
