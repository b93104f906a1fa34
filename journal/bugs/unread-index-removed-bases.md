# An origin removed intact versions whose indexes it could not read

**Found by** a model-run checker of the fix that treats an unreadable object as damaged, on real processes with MinIO.

**Symptom.** An origin started during 15 s of HTTP 500 for three old indexes, and removed two bases of the head.

**Cause.** A pack counted as unused if it was older than every loaded one and no loaded pack's base. That was already wrong for corrupt indexes; the new fix made transient errors reach it.

**Fix.** A committed pack with an unread index goes only when the limit removes a later version, and no pack that stays needs any unread one. The segments of a full copy
without an index stay unless the version has another chain.

**Cost.** Such packs stay longer, and do not count toward the limit.

**Tests.** In `tests/storage/test_object_retention.py`: `test_versions_whose_indexes_are_unreadable_for_a_while_stay`, `test_a_version_without_an_index_goes_with_the_next_one`.
