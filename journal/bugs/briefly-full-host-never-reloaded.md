# After a briefly full file system, a host retried no reload

- **Found by:** a model-run tester of the core.
- **Symptom:** a tmpfs was full for 3 s. With 83 MiB free for a version of 4 MiB, an evaluation then aborted at the resume timeout (P8).
- **Cause:** only an allocation cleared the host's lack of space, and it [deferred each reload](full-host-blocked-second-reload.md) without attempting one.
- **Fix:** it attempts the reload. A failure defers it as before.
- **Cost:** a host that stays full logs and counts a failed reload every 5 s while it has the assignment.
- **Test:** `test_host_reloads_once_it_has_space_again`. In `test_reload_that_fails_for_lack_of_space_is_reported_as_deferred`, the mock reload now fails as a full host's does.
