# llama.cpp outputs were biased against invalid UTF-8

- **Found by** a model-run tester of the engines; left open by the [fix for omitted tokens](llama-cpp-omitted-tokens.md).
- **Symptom.** The server answered 500, and a gateway sampled that part again, or aborted the request.
- **Cause.** The server parses every output as a chat message, on `/completion` too, and its default parser fails on invalid UTF-8.
- **Fix.** Each request has a `chat_parser` that reads nothing; `chat_format` and the OpenAI route did not help. The omitted bytes come from the
  event's logprob record, since `content` has U+FFFD for them. The search for omitted tokens follows the server's rule, which also omits ASCII
  after a lead byte. A special token or EOS inside a character leaves no byte, so the request is then repeated, and next sampled up to 256 times
  until it has the same omission.
- **Measured.** On a random model at temperature 2, where 29% of the tokens are bytes above 127, all of 240 outputs finished, three at a time.
  Of the 120 that one request to the server produces, 118 had the IDs of an unstreamed request with the same seed.
- **Cost.** A request without logprobs is now as slow as one with them: 24 to 28 ms for a token instead of 9 to 11 ms, on a tiny model with
  150,000 tokens and one thread. `post_sampling_probs` took 24 ms. The worker keeps the bytes of the whole vocabulary.
- **Left.** If the repetition and all samples differ, that part is still sampled again. Where several sequences fit the bytes, one is still
  [drawn](llama-cpp-drew-excluded-tokens.md), and never one with a special token. Unstreamed pieces would now give exact IDs, but would hold a
  stateful request's whole output back, and let other requests take the slot's cache between pieces; they were not built.
- **Test.** `test_output_that_is_not_valid_utf_8_finishes`. A [later fix](llama-cpp-eos-inside-character.md) covers EOS.
