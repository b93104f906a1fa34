# llama.cpp outputs were biased against characters of several tokens

- **Found by:** a model-run tester of the engines.
- **Symptom:** with 4 concurrent requests, such a character occurred 729 times in 100,000 tokens, against 1,729 on the server itself. 22 of 40 requests with a grammar aborted. With a penalty, `token_ids` ran on past the stop string.
- **Cause:** the stream omits a token that ends inside a character, and the worker recovered it by repeating the request. Logits depend on the batch, so the repetition diverged, and the gateway sampled again: rejection sampling. The rest of a stateful output came as one delta.
- **Fix:** the omitted IDs follow from the event's bytes, their number and the vocabulary. Rejected: unstreamed requests in pieces, because the server fails one that starts inside a character. **Still open:** the server answers 500 for invalid UTF-8 and reports no token of it, also with `response_fields`, so that part is sampled again.
- **Cost:** the first omission on each server reads the whole vocabulary.
- **Test:** `test_omitted_tokens_do_not_depend_on_a_repeatable_server`. [A later fix](llama-cpp-token-ids-were-guessed.md) replaced this one.
