# A version of an early release was lost with its only index

- **Found by:** the author of [an earlier fix](lost-upload-index.md), as its remainder.
- **Symptom:** if that index was damaged while no origin ran, the version and those that depend on it were unreadable.
- **Cause:** only a publisher wrote an index's copy, and early ones did not.
- **Fix:** the scrub writes the missing copy of each committed upload whose index it has verified. That also replaces a copy that was deleted.
- **Limit:** damage before that first read has no source, because the index was the only record of the payloads' offsets.
- **Cost:** one listing, and at most one small object, for each such upload.
- **Test:** `test_the_scrub_copies_the_only_index_of_an_earlier_releases_upload`.
