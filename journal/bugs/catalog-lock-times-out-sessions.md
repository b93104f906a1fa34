# Sessions with an alias of the default model time out on a busy event loop

- **Found by** a model-run tester of [the limits on requests](../limits-requests.md).
- **Symptom.** In a cluster with only `default`, sessions were created with `model="Qwen/Qwen3-8B"`. They failed after 10 s with "cannot find out whether model ... exists: no majority of the origins answered", although the origins were idle: 349 of 16,222 on a gateway with 8,000 streams, and 544 and 545 of 1,000 in a `Client` whose caller computed for 20 ms per loop iteration. Without `model`, that `Client` finished all in 2.3 s.
- **Cause.** Each such session calls `ModelResolver.refresh_catalog`. The calls share one read, but then pass an `asyncio.Lock`, which wakes one waiter per loop iteration. The timeout includes that queue. By the source, requests for an unknown model, or for one without a version, wait in the same queue.
- **Fix.** The calls await one task, and return in the same iteration. Only the read has a timeout, and it is repeated after a pause of the process.
- **Test.** `test_calls_that_share_a_catalog_read_return_together`, and `benchmarks/limits/request_session_model_name_fails.py`.
