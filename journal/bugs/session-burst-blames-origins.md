# A burst of sessions fails, and the error blames idle origins

- **Found by** a model-run tester of [the limits on requests](../limits-requests.md).
- **Symptom.** One `Client` started 50,000 trajectories with a session each, half of its `max_concurrent_requests`. In two runs, 43% and 42% got `not_ready`: "sessions need 2 origins: 0 answered; an origin's reply was read after timeout_seconds=4.0". The origins used 3% of a core. A burst of 20,000 passes, and so do 67,815 trajectories that run 500 at a time.
- **Cause.** An iteration of the caller's event loop takes up to 6 s. `SessionBatcher._call_origin` discards a reply that it reads after 4 s, and `repeat_after_pause` repeats the batch at most three times. Nothing bounds the calls that one iteration resumes.
- **Fix.** At most 4,096 session calls of a model run at a time. The others wait in order, and their timeouts start when they are sent. A call that finds no majority also ends those that were queued when it was sent, so an outage refuses a burst after two timeouts at most. Late replies are still discarded, because their times are stale.
- **Cost.** A process makes at most 4,096 session calls in the time that one takes.
- **Test.** `test_session_calls_are_bounded_and_an_outage_ends_the_queued_ones`. With `benchmarks/limits/request_session_burst_fails.py`, all 50,000 finish, in 87 s on a shared machine.
