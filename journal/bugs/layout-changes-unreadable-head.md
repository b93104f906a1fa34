# About 200 changes of layout made the head unreadable

- **Found by:** a model-run tester of the origins.
- **Symptom:** with a file whose length changed in each version, every origin raised `RecursionError` for the head. From reading: that error in a full copy would have ended every origin.
- **Cause:** a rebuild recurses, and holds a chunk, for each change of layout. Only a full copy bounded that, and it is skipped without spare space. The background tasks caught only expected error types.
- **Fix:** after 12 changes in a chain, an origin takes the upload in full, or refuses it for lack of space. An error in a full copy, a compaction, a refill or a scan is logged, and the origin goes on.
- **Not chosen:** an iterative rebuild. Its memory would still grow by a chunk per change.
- **Cost:** in an archive without space for full copies, such a run now gets `InsufficientSpaceError` earlier.
- **Tests:** `tests/archive/test_redundancy.py`: `test_chain_of_layout_changes_ends_without_space_for_a_full_copy`, `test_unexpected_error_in_a_full_copy_does_not_end_the_origin`.
