# An unmounted archive was created again under its mount point

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** confirmed versions were unreadable after the remount, and the next cluster served a revoked version.
- **Cause:** each write created the whole path, and a process checked the directory only once.
- **Fix:** only `init` creates `weightcast-archive/`. Every request fails if it is missing, so no read takes an unmounted archive for an empty one. That is an outage for a process that has seen it, and otherwise a `ConfigurationError`.
- **Cost:** one `stat` for each request to a directory.
- **Tests:** `test_an_unmounted_archive_is_neither_empty_nor_created_again`.
