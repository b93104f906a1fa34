# A 404 for the whole bucket read as a missing object

**Found by** a tester's script, `spec_missing_bucket_lifts_fence`.

**Symptom.** While the storage answered NoSuchBucket, superseded origins granted leases again. Claims have since made that fence permanent, but an owner still read such a 404 as "no later claim".

**Cause.** The library raises FileNotFoundError for every 404.

**Fix.** A 404 means a missing object only with the error code NoSuchKey or BlobNotFound. Any other raises ConfigurationError.

**Cost.** A storage that answers for a missing object with another code cannot be used, and `init` fails on it.

**Test.** `test_404_means_a_missing_object_only_with_that_error_code`.
