# vLLM ignored LongRoPE's `attention_factor`

- **Found by** a model-run fixer, who compared both implementations.
- **Symptom.** On real vLLM, logprobs differed from the learner's by 0.58 on average.
- **Cause.** vLLM derives the scale from the two context lengths, and reads neither `attention_factor` nor `factor`.
- **Fix.** The plugin refuses a server whose scale is not that of transformers, and names the `short_mscale` and `long_mscale` that correct it.
- **Cost.** Such a model needs those two settings.
- **Test.** `test_long_rope_needs_only_the_factors_and_scale_of_transformers`.
