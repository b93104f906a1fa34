# LongRoPE models had wrong logprobs past their original length

- **Found by:** a model-run tester of the engines.
- **Symptom:** on the transformers engine, every token after `original_max_position_embeddings` was wrong, by up to 5.0.
- **Cause:** the cache had been rotated with the short factors. transformers drops it in `generate`, which the engine does not use.
- **Fix:** the engine drops it at that length.
- **Test:** `test_longrope_output_that_crosses_the_original_length_has_the_models_logprobs`.
