# A stream over HTTP/1.0 with keep-alive did not end

- **Found by** a model-run tester who compared the server with RFC 9112 (`spec_http10_stream_never_ends.py`).
- **Symptom.** The body ended only with the idle timeout, 60 s after its last event.
- **Cause.** Without chunks only the connection's end delimits the body. aiohttp omits the keep-alive header then, but keeps the connection.
- **Fix.** Such a stream closes its connection.
- **Test.** `test_stream_over_http_1_0_closes_its_connection`.
