# A read with `--archive-url` ignored the copy of a lost index

- **Found by:** a model-run tester of the storage, once. Reproduced with a missing and with an empty index.
- **Symptom:** while no origin ran, `fetch` said that the version was no longer archived, although its segments and the [index's copy](lost-upload-index.md) were intact.
- **Cause:** the reader took the packs' names only from the listing of `indexes/`, so it used the copy only for an index with changed bytes.
- **Fix:** if the chain is incomplete, it also tries the uploads that have segments. The log entry's digests verify the result.
- **Limits:** only an origin derives the lost index of a full copy.
- **Cost:** one more listing for a version that is no longer archived.
- **Test:** `test_a_direct_read_uses_the_copy_of_a_damaged_index`.
