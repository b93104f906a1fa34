# Sampled offsets of a failing reload extended a request's wait

- **Found by:** a model-run tester of the planner's fixes. [Counting attempts in the gateway](cancelled-reloads-block-version.md) caused it.
- **Symptom:** a reload always failed at its commit, and a request had no answer after 330 s, with a resume timeout of 120 s.
- **Cause:** the gateway took the last reported offset for an attempt's end. A heartbeat that fell later in another attempt then counted as progress.
- **Fix:** a host reports an attempt's end offset until the next attempt begins.
  At first a reload from before the request then counted as one of its three attempts, which another tester found. The gateway now ignores the first offset's end.
- **Cost:** none.
- **Tests:** `test_later_heartbeat_in_an_equal_attempt_is_no_progress`, `test_attempt_that_ended_before_a_request_is_none_of_its_three`.
