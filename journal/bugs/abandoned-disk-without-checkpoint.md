# A disk from before a restore returned because its checkpoint was old

- **Found by:** a model-run developer, as the remainder of [an earlier fix](abandoned-disk-beside-restarting-peer.md).
- **Symptom:** before the first publish after a restore, the abandoned versions returned if an origin had been down while they were published, and another restarted with the disk.
- **Cause:** a checkpoint advances only while every origin answers.
- **Fix:** each origin stores the incarnations that its recovery read, if all answered. Of two processes that run at once, the later reads the earlier. So if neither the disk's process nor an active one names the other, the first ended before the second recovered, and that recovery found all of its versions unless a restore had lost them. A later process clears the record when it learns an entry.
- **Check:** a wrong verdict would discard a good disk. In 600 simulated runs with disk rollbacks, on 3 and 5 origins, the rule applied 9,709 times and abandoned none. With one half of the condition removed, 2 of 200 runs failed.
- **Cost:** one more field in the log, and no further call.
- **What remains:** one of five origins may recover from three peers, and then has no record. Nor has an earlier release's disk. Those need the checkpoint or an active quorum.
- **Tests:** `test_abandoned_disk_without_a_checkpoint_stays_inactive`. For the converse, `test_only_copy_of_a_version_is_kept_if_the_active_peer_has_lagged` and `test_entry_that_a_later_process_has_learned_proves_no_restore`. The remainder is the expected failure `test_abandoned_disk_of_five_that_missed_a_peer_stays_inactive`.
