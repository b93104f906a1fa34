# Three ordinary errors of storage providers were misclassified

**Found by** testers' scripts, `spec_cold_object_blocks_origins`, `spec_ceph_quota_never_recovers` and `spec_storage_races_report_errors`.

**Symptom.** One object in a cold storage class kept restarted origins at 503. Origins never freed space on a Ceph bucket over its quota. Concurrent writes of one record showed as `storage_error`.

**Cause.** Every 403 was taken for wrong credentials, and S3's 409 for an outage.

**Fix.** InvalidObjectState and BlobArchived make that one object unreadable, QuotaExceeded is a lack of space, and a conditional write is repeated for 1.6 s while another is in progress. The tests imitate the providers' documented responses.

**Test.** `tests/storage/test_provider_errors.py`.
