# An upload was lost with its index

- **Found by:** a model-run developer, as the remainder of [an earlier fix](damaged-object-lost-versions.md).
- **Symptom:** if the index was damaged while no origin had it in memory, the version and those that depend on it were unreadable.
- **Cause:** it held the only copy of the manifest and of the payloads' offsets.
- **Fix:** the publisher stores a copy beside the segments, while the origins check the upload. Readers take it if the index is corrupt, and origins write a missing index of a committed upload again.
- **Limits:** uploads of earlier releases have no copy.
- **Cost:** one more object for each version, which the commit waits for.
- **Tests:** `test_an_upload_outlasts_damage_to_its_index_while_no_origin_runs`.
