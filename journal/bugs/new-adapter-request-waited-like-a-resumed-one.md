# A new request for an adapter waited like a resumed one

- **Found by** a model-run tester of adapters.
- **Symptom.** Without a worker, it waited for the resume timeout, and with full workers for up to `max_pin_seconds`, instead of getting 503.
- **Cause.** The gateway pins an adapter's request before any worker has admitted it, and the dispatcher took every pinned request for work in flight.
- **Fix.** Until its admission, it gets `not_ready` after the admission timeout if no worker admits new requests and none is scheduled to load its base, and `overloaded` if the workers are full. It still waits while a free worker only lacks its base.
- **Cost.** A caller that relied on the wait must retry, or use sessions, as for any other model.
- **Test.** `test_new_request_for_an_adapter_is_refused_without_a_worker`, and `test_new_request_for_an_adapter_is_refused_only_if_every_worker_is_full`.
- **Still open.** A worker that admits nothing counts as one that only lacks the base, so beside it the request waits for the full workers. Ignoring such workers would refuse requests while a worker that holds one version loads the base. Test: `test_new_request_for_an_adapter_is_refused_beside_a_worker_without_a_version`.
