# A generator's exception disabled a `DistributedPublisher`

- **Found by** a model-run review of the manual, which listed it as a limit.
- **Symptom.** After a generator raised, or a rank ran out of memory for its copy, every later publish failed.
- **Cause.** Both happened outside an exchange, so the rank could tell the others only by closing the group.
- **Fix.** The generator's exception is the rank's next report in the rounds that choose the holders. The allocation is a step of its own.
- **Cost.** One exchange per publish.
- **Left.** A failed link or a failed transfer of shards still closes the group: the ranks are then not in step.
- **Test.** `test_publisher_is_usable_after_a_generator_or_an_allocation_has_failed`.
