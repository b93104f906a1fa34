# A host without a lease counted as its version's only holder

- **Found by:** two model-run testers, of the core and of clients' records.
- **Symptom:** a host with a full file system stayed on version 1. After its worker restarted, or `max_pin_seconds` passed, requests on that version got 410 although other hosts had free slots.
- **Cause:** that worker must refuse pinned work, since it may have missed a revocation. The planner reloaded only versions without any holder.
- **Fix:** [an awaited version gets a retainer or keeper on a host that admits](lagging-worker-ran-evaluations.md). The requests now finish within 1 s.
- **Cost:** the second copy is surplus once no request waits, so a long request may be handed off and reloaded again.
- **Tests:** `test_one_host_reloads_an_awaited_version_whose_retainer_lags`, `test_one_worker_loads_an_awaited_version_whose_keeper_lags`.
