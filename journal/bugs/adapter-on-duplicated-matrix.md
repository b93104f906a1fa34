# vLLM applied half of a `k_proj` adapter on Gemma 4

- **Found by** a model-run tester of the clients.
- **Symptom.** With `attention_k_eq_v`, logprobs differed by 0.132 from base plus adapter, and by 0.013 from a model whose values lack the adapter.
- **Cause.** vLLM copies that `k_proj` into the K and V parts of `qkv_proj`, but applies its factors only to K.
- **Fix.** The plugin reports each matrix that the loader copied twice into one parameter, and an adapter with factors for one fails to load.
- **Cost.** Such an adapter must omit that module, or be merged.
- **Test.** `test_matrix_that_fills_two_parts_of_a_parameter_is_reported`.
