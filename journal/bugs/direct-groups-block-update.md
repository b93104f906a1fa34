# Direct requests with `n` above 1 kept a one-version worker on an old version

**Found by** a model-run tester of the gateway.

**Symptom.** Under overlapping direct requests with `n=2`, one worker of three still gave new requests version 1 after 70 s (P4).

**Cause.** A direct request that is admitted after a newer version's publication is "late", and does not keep its version. A group's later
choices are pinned by the first, and no pinned request counted as late. So each group renewed the keeper.

**Fix.** A choice is late if its group's first choice is.

**Cost.** Such a group gets only the drain time once the worker moves on, as a single request does.

**Test.** `test_later_choices_of_a_direct_group_are_late_if_the_first_is`.
