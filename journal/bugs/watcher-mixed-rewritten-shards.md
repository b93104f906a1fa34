# The watcher published shards of two steps

- **Found by** a model-run tester, on real processes.
- **Symptom.** A trainer overwrote its directory, and stopped after the first shard. A restarted watcher published the mixture under the old marker.
- **Cause.** A marker confirmed whatever the directory held when it was read. The same held for a retry after an outage, and between the checksum and the publish.
- **Fix.** A marker that the log has, or whose weights were read before, confirms no other weights. The marker's time is checked again once the files are open, and theirs once the publish has opened them.
  In a directory that had another marker, or had one at the start, weights on both sides of the marker's time are refused.
- **Cost.** At the start, a complete checkpoint whose marker was copied between its shards needs a touch of the marker.
- **Left.** A rewrite before any watcher has read the marker passes if it ends within a second of it, or if the directory appeared while the watcher ran. Both look like a late shard.
- **Test.** `test_partial_rewrite_under_an_old_marker_is_not_published`, `test_marker_that_is_removed_after_the_listing_confirms_nothing` and `test_file_that_is_rewritten_after_its_checksum_is_not_published`.
