# A disk from before a restore returned while a peer restarted

- **Found by:** a model-run developer, as the remainder of [an earlier fix](abandoned-disk-forks-log.md).
- **Symptom:** before the first publish after a restore, the abandoned versions returned.
- **Cause:** without an active quorum, the disks looked as if the active origin had lagged and the restarting one had an old disk. In that run the versions must be kept.
- **Fix:** after it has stored a version, an origin asks every origin for its incarnation, and stores the version with those as its checkpoint. A process that the checkpoint does not name began its recovery after that version was chosen. Recovery finds every chosen version, so if that process is active without it, a restore has lost it. The disk's origin then stays inactive, and its peers merge nothing from it.
- **Not chosen:** a generation that recovery raises, on which the origins would first have to agree. A list of each disk's earlier incarnations, which grows with every start.
- **Limits:** the checkpoint must name a lost version. It advances only while every origin answers, and reaches the disk within 1.5 s or at a clean stop. If all origins restart, the newest disk decides, as in any restore.
- **Cost:** after each publish, one call between each pair of origins, and at most one more fsync on each. No publish waits for those calls.
- **Tests:** `test_origin_with_an_abandoned_log_stays_inactive` with no new version and two restarts. `test_only_copy_of_a_version_is_kept_if_the_active_peer_has_lagged` and `test_checkpoints_abandon_no_log_without_a_restore` guard the converse.
