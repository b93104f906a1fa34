# Workers that loaded at once counted on the same memory

- **Found by:** the project's list of known issues.
- **Symptom:** eight processes that each needed 40% of the machine's available memory all passed the check at once. None allocated, so no kill was observed.
- **Cause:** a check of the memory limit reserved nothing.
- **Fix:** the transformers engine holds a reservation from the check until its copy exists: a read lock of that length on the file of each limit. A load
  that does not fit beside the others' reservations waits. At most two of the eight now pass at once, and a killed holder leaves nothing.
- **Rejected:** one exclusive lock would serialize loads that fit, and a paused worker would block all others.
- **Cost:** a copy in progress counts twice, so near a limit loads take turns. One that has waited 10 s fails, and the worker retries it.
- **Not fixed:** agents, learners and `fetch` reserve nothing. An agent allocates its spare slots in the background, without a bound on the time. A learner does
  not retry, so the double count could fail a publish that fits. Both need reservations that shrink with each allocated step.
- **Tried and undone:** agents and `fetch` checked after each 32 MiB that the rest of a file still fits. Two agents that started together then survived, where both had been killed. But
  a model-run tester's process held 280 MiB for 6 s without reaching it, and the agent discarded its download and evicted a pinned version, in 3 of 3 runs. So did a lack of descriptors discard downloads. We judged those triggers more common than the bug's.
- **Tests:** `tests/deployment/test_memory_reservation.py`, `test_load_does_not_count_on_reserved_memory`; `test_agents_or_learners_do_not_both_count_on_the_same_memory` is an expected failure.
