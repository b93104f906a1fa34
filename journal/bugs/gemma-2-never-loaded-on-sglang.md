# Gemma 2 never loaded on SGLang

- **Found by:** a model-run tester of other fixes.
- **Symptom:** every version was refused for lacking `model.normalizer`.
- **Cause:** SGLang registers that constant as a persistent buffer, so it counted as a weight.
- **Fix:** it is among the buffers that a server computes. The real server then matches transformers in bfloat16.
- **Test:** `test_constant_buffer_of_sglangs_gemma_2_is_not_required`.
