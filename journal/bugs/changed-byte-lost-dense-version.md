# One changed byte on storage lost a dense version that no host held

- **Found by:** a model-run developer, as the remainder of [an earlier fix](damaged-object-lost-versions.md).
- **Symptom:** `fetch` failed for good, and `audit` exited with 3.
- **Cause:** the storage held the only copy of a chunk that the next version had replaced.
- **Fix:** a segment ends with each payload's parity: the XOR of its 128 stripes. If a payload differs from its digest, the reader applies the difference to one stripe after another until the digest matches. That works without a cluster; an origin also [rewrites the segment](parity-disabled-repair.md). Indexes and offsets are unchanged: earlier releases' segments still open.
- **Open:** a missing, truncated or unreadable segment, and damage in two stripes of a payload. A storage with its own checksums, such as MinIO, reports a changed byte as an unreadable object. Only a second copy would survive the loss of a version's only segment, and that doubles the upload and the storage. The expected failure is `test_a_dense_version_that_no_host_holds_outlasts_a_lost_segment`.
- **Cost:** the archive's format is 2, which earlier releases refuse. 0.8% more storage, which the limit counts. On a loaded machine the parity took 0.12 to 0.14 CPU-seconds per GB, and a correction at most 0.03 s for 1 MiB and 0.55 s for 16 MiB. Each read repeats it until then.
- **Tests:** `tests/storage/test_parity.py`. The tests of repairs from hosts and full copies now overwrite up to 64 KiB instead of one bit, so that they still need those sources.
