# On storage, protected versions exceed the archive's limit (open)

- **Found by:** a model-run reader of the manual.
- **Why no fix keeps the promises:** if the protected versions and a new one exceed the limit, the archive must drop a version that may be pinned (against P2), refuse the publish, or exceed the limit. The released manual says that on storage the limit refuses no publish, and the default relies on it: 16 times the version size is less than the protected versions of a large dense model at any interval below 82 s. A refusal would stop such jobs after an upgrade.
- **Attempt, not landed:** `finish_upload` refused an upload that exceeded an explicit limit together with the protected versions. The expected failure passed, and `test_versions_that_requests_may_pin_outlast_the_limit`, which checks the manual's promise, failed. The two exclude each other.
- **What works:** a quota on the storage is a hard bound, and gives `InsufficientSpaceError`.
- **Test:** `test_protected_versions_stay_within_the_limit`, as an expected failure.
