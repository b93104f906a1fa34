# A finished grammar overrode `min_tokens`, and `ignore_eos` overrode a grammar

- **Found by** a model-run tester, as a lead; a model-run fixer reproduced both on real vLLM.
- **Symptom.** With the pattern `ab` and `min_tokens` 8, the answer was 200 with three tokens. With `ignore_eos`, unconstrained text followed `ab`.
- **Cause.** vLLM permits EOS if a grammar permits nothing else, and applies no grammar after EOS.
- **Fix.** An output that stops before `min_tokens` ends with `invalid_request`. Refusing the combination would have broken the requests whose grammar
  is long enough. `ignore_eos` beside a grammar is refused on every server, as it was on llama.cpp.
- **Cost.** A stream gets that error after its tokens.
- **Tests.** `test_stop_before_min_tokens_is_an_error`, `test_grammar_that_ends_before_min_tokens_is_an_error`, `test_ignore_eos_is_refused_beside_a_grammar`.
