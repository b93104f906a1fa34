# llama.cpp dropped `logit_bias` keys beyond its vocabulary

- **Found by** a model-run tester of the clients.
- **Symptom.** The request succeeded without that bias (API-2).
- **Cause.** The server skips such a key without an error, and the worker checked only that it had digits.
- **Fix.** The worker compares the keys with `n_vocab` of `/v1/models`, and answers 400. On every server, a key must be 1 to 20 ASCII digits.
- **Cost.** One more request to each server, at its first `logit_bias`.
- **Test.** `test_logit_bias_beyond_the_vocabulary_is_refused`.
