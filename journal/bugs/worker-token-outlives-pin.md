# A resume token that a worker signed or received outlived `max_pin_seconds`

- **Found by** the project's own manual; left open by the [fix for gateways](resume-token-outlives-pin.md).
- **Symptom.** On another machine, such a token resumed at any age.
- **Cause.** A worker has no connection to the origins, whose boot clocks date a token.
- **Fix.** Its agent reads them once a minute, and writes their offsets to the admission record.
- **Cost.** One message per host, origin and minute. A worker's events are about 55 characters longer with three origins.
- **Also changed.** The simulation `revocation_with_silent_host` relied on the bug for a request that outlasts the revocation. It now disables the
  aging itself, with the same times, and still detects its injected defect.
- **Seen on the way.** The extra message shifts every simulated trace, and on one revision `host_recovery` then missed its bound with seed 13.
  On a later revision, 1 of 60 seeds missed it with this change, and the same one, seed 5, without it. That was not diagnosed here.
- **Test.** `test_pin_of_a_workers_stream_ages_on_another_machine`, in both directions.
