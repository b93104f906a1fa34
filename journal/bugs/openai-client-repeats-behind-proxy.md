# Behind a proxy that drops `100 Continue`, OpenAI's client repeats a long request (open)

- **Found by** the project's own manual; left open by the [fix for short timeouts](openai-client-repeats-request.md).
- **Symptom.** After 600 s the client discards an unstreamed request and sends it again. The new output has one version, and its right label.
- **Tried.** Recognizing the repetition, with openai 3.79. All 17 headers of a retry after that timeout equal those of a retry after a 503, which
  must run. None identifies the request.
- **Also tried,** with a prototype server. Status 200 and leading whitespace prevented the repetition, but an abort then has no status. The client
  returned an error body as a success with `choices=None`, and raised an error without the code for invalid JSON or a reset. That would break P6
  for every direct client at `pin_timeout`. A redirect to a URL with a request ID did not help: the retry went to the original URL.
- **Why no server can be right in every case.** A proxy need not add a header, so until 600 s a server sees the same bytes with and without it.
  A final response by then aborts a direct client's valid request, or commits status 200 before the outcome is known. Afterward, the retry
  can reach another gateway or worker, which sees the same bytes as after a 503.
- **Not built.** Sharing the hashes of timed-out bodies through the origins. Each retry after a 503 would need an origin, workers reach none, and
  the samples of one prompt often have equal bodies.
- **Test.** `test_openai_client_does_not_repeat_a_request_behind_a_proxy`, an expected failure.
