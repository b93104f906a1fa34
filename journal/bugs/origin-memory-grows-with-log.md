# An origin keeps about 100 bytes for each version (open)

- **Found by:** a model-run reader of the manual.
- **Cause:** each version's request ID and update ID stay in memory: by calculation, 35 MB after a year at one version every 90 s.
- **Why it stays:** a fix is possible, and was not tried. It needs two indexes in SQLite and a disk read in every vote. Retention and refills also look up update IDs without suspending, so that each decision uses one state of the log, and would have to be restructured.
- **Test:** `test_memory_does_not_grow_with_the_log`, as an expected failure.
