# Ctrl-C after a redistribution closes a `DistributedPublisher` (open)

- **Found by:** the fixer of [the other interrupts](interrupt-disabled-the-ranks.md).
- **Symptom:** if the interrupted call has redistributed a `DTensor`, later calls raise `RankFailedError`.
- **Cause:** another rank may have begun one more collective on the trainer's process group. The next publish would then pair shards of different tensors, so the publisher closes.
- **Tried:** not closing it. The next publish succeeded when both ranks had stopped after the same tensor. With one rank a tensor ahead, they hung until the test's timeout of 40 s.
- **Not fixed:** only the trainer can replace its process group. The ranks could prove that they stopped at the same tensor, but a signal rarely arrives there on all. That was not built.
- **Test:** `test_publisher_is_usable_after_sigint_between_redistributions`, an expected failure.
