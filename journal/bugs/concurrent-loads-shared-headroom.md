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
- **Narrowed later:** agents and `fetch` now check again after each 32 MiB of a file that its rest still fits, as learners did. Two that start together then get `InsufficientSpaceError`, and an agent retries.
  A check takes 0.5 ms. It was tested with a mock limit, not with the kernel's. Files of up to 32 MiB get no second check, and an agent's leaves no margin for buffers, so two that nearly fit can still be killed.
  Reservations for agents were not built: a load counts twice while it copies, and an agent that is refused evicts a retained version.
- **Tests:** `test_agents_that_allocate_at_once_stop_below_their_shared_limit`, `test_file_stops_growing_once_another_process_has_taken_its_memory`, `tests/deployment/test_memory_reservation.py`, `test_load_does_not_count_on_reserved_memory`; `test_agents_or_learners_do_not_both_count_on_the_same_memory` is an expected failure.
