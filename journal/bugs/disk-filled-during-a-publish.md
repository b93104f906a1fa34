# A disk that filled during a publish cost an archived version

- **Found by:** reading, and then reproduced in one process.
- **Symptom:** another program filled the disk between the start of an upload and the next periodic work. The origin dropped its oldest version, far below its limit.
- **Cause:** the upload used the reserved space, and the next reservation was recorded only afterward, as far as space was still free. A due full copy was never reserved.
- **Fix:** the start of a write reserves space for itself, a full copy and the next upload, as far as the limit and the disk allow.
- **Cost:** other programs' files make an origin refuse uploads, instead of dropping versions, up to two versions' size earlier.
- **Since then:** [a `file://` archive](full-directory-dropped-a-version.md) is fixed too.
- **Test:** `test_disk_that_fills_during_a_publish_drops_no_version`.
