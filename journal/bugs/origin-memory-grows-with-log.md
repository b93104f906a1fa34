# An origin keeps about 100 bytes for each version (open)

- **Found by:** a model-run reader of the manual.
- **Cause:** each version's request ID and update ID stay in memory: by calculation, 35 MB after a year at one version every 90 s.
- **Attempt:** `EvictedEntries` kept both IDs in a SQLite file with two indexes, rebuilt at each start and read without suspending. With 350,000 versions, resident memory grew by 16 KiB, the file had 58 MB, and rebuilding it took 15 s. `tests/log/test_long_log.py` passed.
- **Why it was not kept:** SQLite has no checksums, and a lookup that finds nothing cannot be verified. Of 300 single bit flips in the file, 30 raised an error and 188 gave wrong answers silently. In 83, a committed upload was not found. Retention deletes such an upload, so on storage one origin's disk could destroy a version (LOG-2). In 55 others, a `request_id` could be published twice. A stalled disk would also block the event loop.
- **What would work:** hash buckets with checksums in the log's file, read on the storage thread and rebuilt when corrupt. Every vote would then read the disk, and the 12 lookups in retention, refills and uploads would need their IDs fetched beforehand, so that each decision still uses one state of the log. That was not built.
- **Test:** `test_memory_does_not_grow_with_the_log`, as an expected failure.
