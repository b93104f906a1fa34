# SIGTERM truncated responses that were being read

- **Found by:** a model-run tester of the gateway.
- **Symptom:** a gateway or worker exited about 4 s after SIGTERM, whatever its drain timeout, and cut a finished output.
- **Cause:** an unstreamed request stopped counting before it was written, and a worker waited only for generations.
- **Fix:** a request counts until it is written, and both servers drain until the clients' kernels have acknowledged every output. At the timeout, an unread stream gets an error event after its last sent event.
- **Cost:** a client that does not read delays the exit by up to the drain timeout.
- **Tests:** `test_drain_waits_until_the_client_has_a_finished_response`, `test_drain_timeout_ends_an_unread_stream_with_an_error_event`, `test_worker_waits_for_a_finished_response_after_sigterm`.
