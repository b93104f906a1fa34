# Factors and scales were applied to rows that the loader had permuted

**Found by** a tester, who compared Llama 4's logprobs with those of transformers.

**Symptom.** Status 200 with a mean logprob error of 0.26-0.59: on vLLM for an adapter of `q_proj` or `k_proj`, and on SGLang for `int8-channel`.

**Cause.** Both loaders permute the rows of these weights for their rotary kernels. Neither permutes `lora_B`, and SGLang does not permute `weight_scale`.

**Fix.** The rank finds in its trace each matrix that the loader reads through a view that is no slice or transposition, or through an index. It reports them as unadapted, so their adapters are refused.
It refuses the model if such a weight has row scales, zero points or a bias that the loader leaves in the stored order.
The trace does not show a reordering that consists of copies of whole slices, which is what a fusion looks like, nor does the check cover tensors with more than two dimensions.

**Cost.** An adapter for such a module is refused even if a later release of the server permutes its factors.

**Test.** `tests/engines/test_rank_reordering.py`.
