# One disk from before a restore forked the log

- **Found by:** a model-run tester of request histories and operations.
- **Symptom:** after a restore or `init --accept-data-loss`, version 3 was published anew. One origin then started on a disk with the old versions 3 to 5. It became active, reads mixed both logs, and every worker served the abandoned version 5.
- **Cause:** recovery asked only for entries above its own head, so it compared none if it was ahead.
- **Fix:** peers report their head. An origin stays inactive if its log conflicts with an active quorum or with a majority of disks, or if it has a chosen entry that no member of an active quorum has accepted. Its peers then see an empty disk. With a conflict that no majority decides, nothing is merged until the operator empties a directory.
- **Not chosen:** discarding the log automatically. That disk may have the only copy of the versions that were given up.
- **What remains:** if the disk returns without an active quorum, before any number was reused, the newest disk decides, as in any restore. The same three disks result if one origin has lagged and another has an old disk, and then those versions must be kept.
- **Cost:** none.
- **Tests:** `tests/log/test_abandoned_log.py`.
