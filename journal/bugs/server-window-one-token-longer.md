# vLLM and SGLang served a sliding window that was one token too long

- **Found by** a model-run tester of the clients.
- **Symptom.** Cohere 2 with a window of 16 had a mean logprob error of 0.06 in float32, with status 200.
- **Cause.** Both servers extend that model's window by a token, and SGLang also that of Gemma 3n. The plugins compared only whether a layer has a window.
- **Fix.** They compare its size. Where an SGLang model declares the right size and only its layers are one longer, the plugin corrects the layers.
- **Cost.** Cohere 2 needs a context of at most its window, as do SGLang's other models that do not subtract the current token. Correcting them would change paths of GPU backends that cannot be tested here.
- **Test.** `test_other_window_is_refused_if_a_sequence_can_exceed_it`, `test_sglang_layers_get_the_window_that_their_model_declares`.
