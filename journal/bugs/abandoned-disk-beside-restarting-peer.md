# A disk from before a restore returns while a peer restarts (open)

- **Found by:** a model-run developer, as the remainder of [an earlier fix](abandoned-disk-forks-log.md).
- **Symptom:** before the first publish after a restore, the abandoned versions return.
- **Why no rule on the present state can fix it:** A and B commit version 2 while the active C is cut off. Both stop, and B returns with an old disk. A's disk then has version 2, B's and C's have version 1, and version 2 must be kept. The bug's run ends in the same state, and must drop it.
- **Designs with more state**, examined on paper only:
  - A generation that each recovery without an active quorum raises, where a disk is abandoned if it is ahead of a peer with a higher one. Origins finish recovery at different times, so B can read C's new generation and raise it again. A and C then commit while B lags, and A's next start discards a confirmed version. Origins would first have to agree on the generation.
  - Each disk lists the incarnations that it descends from, and C remembers those that it recovered from. That tells an old disk from a current one, but a later replacement must inherit the list, which grows with every start. It changes the recovery rule, the log's format and the model check.
- **Why it stays:** an error in either design loses confirmed versions, whereas the bug brings back versions that were published.
- **Test:** `test_abandoned_disk_stays_inactive_while_a_peer_restarts`, as an expected failure.
