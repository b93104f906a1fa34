# On a bucket with versioning, each dropped version slowed every later start

- **Found by:** a model-run tester, on real processes with MinIO (`spec_versioned_bucket_never_shrinks.py`).
- **Symptom:** every scan, and so every start of an origin, sent several requests for each version that was ever dropped.
- **Cause:** MinIO lists a prefix that has only delete markers. Retention took each for a pack without an index, tried to restore that, and then tried to remove its segments.
- **Fix:** if more than two prefixes lack an index, listings of the objects decide which have any. Each begins at the first undecided prefix, so any run of empty ones costs one request.
- **Not changed:** the space. An operator enables versioning to keep what is deleted, and a lifecycle rule is how they declare for how long. The library cannot delete a version either. The manual names the rule.
  Without one, the listing of prefixes still has a page for each 1,000 dropped packs, and the server skips the delete markers in every listing.
- **Test:** `tests/storage/test_versioned_bucket.py`.
