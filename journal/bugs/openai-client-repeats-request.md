# OpenAI's client silently repeated a request on another version

- **Found by:** the project's own manual.
- **Symptom:** with a `timeout` below 540 s, the client dropped a running unstreamed request and sent it again.
- **Cause:** the server ignored the timeout that the client announces in a header.
- **Fix:** just before it ends, a running request that nothing else pins gets 410 `client_timeout`, which the client does not retry. Interim responses now also cover the wait for admission. Rejected: earlier interim responses, which disable the caller's timeout; and refusing retries, which cannot be told from those after a 503. A proxy that speaks HTTP/1.1 and drops interim responses cannot be detected.
- **Cost:** such a caller gets `APIStatusError` up to 2 s before it would have had a retry or `APITimeoutError`.
- **Tests:** `test_short_timeout_of_the_openai_client_ends_the_request_without_a_repetition`.
