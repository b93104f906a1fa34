# The plugin refused a LongRoPE model whose long and short factors are equal

- **Found by** a model-run tester, as a lead; reproduced on real vLLM.
- **Symptom.** Such a model was limited to its original context length, although vLLM computes it correctly at any length.
- **Cause.** The [refusal of long factors](vllm-longrope-factors.md) did not compare them with the short ones.
- **Fix.** It applies only if the factors or their scales differ.
- **Cost.** None.
- **Test.** `test_long_rope_needs_only_the_factors_and_scale_of_transformers`.
