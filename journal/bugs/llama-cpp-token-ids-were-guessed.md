# llama.cpp outputs had token IDs that were not sampled

- **Found by** a model-run tester.
- **Symptom.** With default settings, `[E2 82, special]` was reported as `[E2, 82]`, with a wrong logprob for the next token. Where several sequences fitted, one was drawn.
  With `--context-shift`, tokens came from a shortened context.
- **Cause.** The stream omits tokens that end inside a character, and the worker derived them from their bytes and their number. It did not limit an output to the slot's context.
- **Fix.** Every output is a series of unstreamed requests of 16 tokens, whose replies have every ID. The search, the draw and the resampling are deleted, with their tests. The worker decodes text from the tokens' bytes,
  ends an output at the slot's context length, and disables `--cache-reuse` in each request. At most as many outputs run as the server has slots.
  A grammar needs one request. While it runs, an answer of the decoding thread to `/lora-adapters` counts as progress.
- **Cost.** A seed gives another output after 16 tokens. Streams arrive in batches, and an output with a grammar at its end. Each load reads the vocabulary.
  In one run on a tiny model with 4 slots, a token took 0.71 instead of 0.63 ms with 12 clients, and 1.8 instead of 4.1 ms for random bytes. No large model was measured.
- **Test.** `test_token_ids_are_the_sampled_ones_although_others_have_the_same_bytes`, `test_output_ends_at_the_context_length_despite_context_shift` and `test_request_with_a_grammar_counts_as_progress`.
