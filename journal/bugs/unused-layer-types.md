# The transformers engine applied a converted model's unused attention settings

- **Found by** a model-run tester of the engines, as the remainder of [an earlier fix](unused-sliding-window.md).
- **Symptom.** A Llama with `layer_types` or `attention_chunk_size` had a mean logprob error of 2.1 beyond the window.
- **Cause.** The cache applies both, and the forward pass neither.
- **Fix.** The loader clears those that the architecture does not declare.
- **Test.** `test_attention_settings_of_a_converted_models_original_are_ignored`.
