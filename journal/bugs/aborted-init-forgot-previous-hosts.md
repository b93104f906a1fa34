# An aborted `init` made the next cluster forget an earlier cluster's hosts

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** cluster A lost its origins, and B's stopped while they imported the archive. C then confirmed a revocation while A's host kept generating on that version, and published until that host admitted requests 4 versions behind.
- **Cause:** a new cluster read only the heartbeats of the last claim's cluster. An origin writes its first one after the import, so B had none, and A's leases were only in B's memory.
- **Fix:** if the owner has no heartbeat, those of all earlier clusters count, with the lowest version and the longest duration.
- **Cost:** in that case, an outdated heartbeat of an older cluster with more origins can cause the usual waits needlessly.
- **Tests:** `test_previous_host_is_awaited_after_an_aborted_init`, `test_heartbeats_of_all_earlier_clusters_count_until_the_owner_writes_one`.
