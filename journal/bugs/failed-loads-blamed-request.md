# Eight failed loads on one host aborted a request

- **Found by** a model-run tester of the engines.
- **Symptom.** If a version's only holder had eight workers that could not load it, a request ended after 0.2 s, although another host had a slot.
- **Cause.** Each failed load gave `worker_lost`, which counts toward the limit for requests that crash their workers.
- **Fix.** A gateway's request that only waited for the load gets `version_unavailable`, which does not count. Only the first eight restart the
  resume timeout, so the search stays bounded.
- **Cost.** If no worker can load the version, the request can wait for the resume timeout.
- **Tests.** `test_failed_loads_do_not_count_against_a_request`, `test_gateway_learns_that_a_load_failed_before_its_request_ran`.
