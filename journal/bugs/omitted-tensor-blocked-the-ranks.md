# A rank that omitted a `DTensor` blocked the others

- **Found by** a model-run tester of the publisher.
- **Symptom.** One rank's mapping lacked a column-sharded tensor, or was invalid. The other ranks waited for their process group's timeout, by default 30 minutes, whatever `timeout_seconds` was.
- **Cause.** They entered the collective of `redistribute` before the ranks had compared their inputs.
- **Fix.** The ranks first exchange the names that they redistribute in each process group, and all refuse if a member lacks one. The publisher stays usable.
- **Cost.** One more exchange between the ranks for each publish of mappings.
- **Left.** Generators have [their own fix](generator-skipped-a-redistribution.md). A rank can still hang between the exchange and the collective.
  `redistribute` has no timeout parameter, and abandoning it in a thread would leave the trainer's group one collective out of step.
- **Test.** `test_mapping_that_would_skip_a_redistribution_is_refused`.
