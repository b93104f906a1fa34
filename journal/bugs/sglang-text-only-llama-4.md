# SGLang ran a text-only Llama 4 with wrong logprobs

- **Found by** a model-run tester, by reading. It was reproduced with a dense model of two layers.
- **Symptom.** Logprobs differed from those of transformers by 1.53 on average.
- **Cause.** SGLang rotates halves of a head, and only its multimodal class permutes `q_proj` and `k_proj` for that. With the inverse permutation in transformers, the difference was 0.018. The experiment needed a rotary embedding that works in place, as SGLang's kernels do: its Llama 4 discards the result of the native one.
- **Fix.** The plugin refuses `Llama4ForCausalLM`.
- **Cost.** Such a model needs another engine.
- **Test.** `test_model_that_differs_from_transformers_gets_no_request`.
