# An upgrade removed versions that fitted within the limit

- **Found by:** a model-run tester of the archive's fixes, on real processes.
- **Symptom:** an archive on storage at its limit went from 317 to 314 versions at the first scan.
- **Cause:** every pack's size included parity, which earlier releases did not write.
- **Fix:** the size comes from the listed segments.
- **Cost:** none.
- **Test:** `test_used_bytes_exclude_parity_that_a_segment_lacks`.
