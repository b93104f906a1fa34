# Tokens that llama.cpp omitted were replaced by impossible ones

- **Found by** a model-run tester of the clients.
- **Symptom.** On a model with two likely tokenizations of a character, 4 of 60 outputs broke `top_k`, and 16 of 60 with a penalty had logprobs of
  other tokens.
- **Cause.** The draw among the sequences that fit ignored truncation, and the logprobs that the server had computed after the true sequence.
- **Fix.** Only sequences remain that reproduce the logprobs of up to four later tokens, and that `top_k`, `top_p` and `min_p` permit.
- **Cost.** Up to three more requests for each sequence that fits.
- **Left.** Among sequences that this cannot tell apart, one is still drawn.
- **Test.** `test_tokens_that_the_request_excludes_are_not_drawn`, `test_logprobs_of_later_tokens_identify_the_servers_sequence`.
