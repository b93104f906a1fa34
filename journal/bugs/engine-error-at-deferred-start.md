# An engine's unexpected error at a deferred start hung the request, or failed its version

- **Found by** a model-run review; shown with a test engine. No request is known that makes a built-in engine raise there.
- **Symptom.** A request that left the worker's queue never ended before `max_pin_seconds`, and kept its share of the capacity. For one that had
  waited for a load, the worker aborted every request of that version, and loaded it again.
- **Cause.** The [fix for an immediate start](engine-error-closes-link.md) missed the two deferred ones.
- **Fix.** The exception is logged, and aborts that request alone with `internal_error`.
- **Cost.** None.
- **Test.** `test_engine_error_at_a_deferred_start_aborts_only_that_request`.
