# llama.cpp ignored or misapplied four rare inputs

- **Found by** a model-run tester of the clients.
- **Symptom.** A message's `reasoning` did not reach the prompt, `ignore_eos` had no effect beside a grammar, and `temperature: 1e-40` or a
  `logit_bias` of 1e39 could give arbitrary tokens, all with status 200.
- **Cause.** The server reads only `reasoning_content`. The worker cannot continue a grammar after EOS. The logits overflowed float32.
- **Fix.** `reasoning` is renamed, a temperature below 0.00001 is greedy as on the transformers engine, and the other two get 400.
- **Cost.** None beyond those refusals. The limit of 1e30 for a bias applies to every external server.
- **Test.** `test_rare_fields_and_values_are_applied_or_refused`.
