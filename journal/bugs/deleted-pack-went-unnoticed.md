# An origin with a deleted pack stayed healthy

**Found by** a tester's script, `operator_healthy_origin_without_packs`.

**Symptom.** After an operator deleted a pack file, the origin acknowledged deltas on top of it, and its backup could not serve the head.

**Cause.** Health and acknowledgments consulted only the catalog in memory, until the next scrub.

**Fix.** The origin lists its directory in each maintenance step, and before it acknowledges a delta. A pack without a file counts as corrupt, and is refilled.

**Cost.** Two directory listings a second for each active model, and one for each sparse upload.

**Test.** `test_deleted_pack_is_refilled_although_nothing_reads_it`, `test_delta_is_not_acknowledged_without_the_file_of_its_base`.
