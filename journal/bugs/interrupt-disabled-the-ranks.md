# Ctrl-C disabled a `DistributedPublisher`

- **Found by** a model-run review of the manual, which listed it as a limit.
- **Symptom.** After a `KeyboardInterrupt` in a publish, every later one raised `RankFailedError`, so a job could not publish its last weights.
- **Cause.** An interrupt could end an exchange halfway, and no exchange reported it, so the rank closed the group. A shared error that was
  converted to `PublishOutcomeUnknownError` closed it too.
- **Fix.** Exchanges run on the thread that no signal interrupts. The interrupted rank reports its error in the next one, and the request records
  that every rank has seen a failure. An interrupt no longer cancels the short calls between exchanges.
  A second model-run tester found that the ranks could then remember different holders of a generator's shards. They now compare a digest of those.
- **Cost.** Two thread switches per exchange on the main thread, and one exchange per batch of shards. Ctrl-C waits up to 5 s for the other ranks.
- **Left.** The group still closes if a rank is not in that publish or does not answer in 5 s. It also closes if a rank may have skipped
  a redistribution, now after a generator's exception too, because the trainer's own group is then out of step.
- **Test.** `test_publisher_is_usable_after_sigint_on_one_rank_or_on_all`.
