# Mixed `layer_types` failed on the transformers engine, and gave wrong logprobs on vLLM

- **Found by** a model-run tester, once each for Ministral3 and Qwen3; a model-run fixer reproduced both.
- **Symptom.** Beyond the window, the transformers engine and `audit` raised an error for Ministral3, Mixtral, Phi-3, Qwen3-MoE and others.
  On real vLLM, the mean logprob error there was 1.19 for Ministral3 and 0.37 for Qwen3, against 0.01 before it.
- **Cause.** The first group applies one window to every layer, but transformers' cache and vLLM's Mistral follow `layer_types`.
  Qwen3 follows it, but vLLM's Qwen3 gives no layer a window.
- **Fix.** The loader clears `layer_types` that the architecture does not declare. The plugin refuses a server in which other layers have a window than in transformers.
- **Cost.** On vLLM, such a model needs a `--max-model-len` within the window. SGLang was not run.
- **Not a bug.** A dense Qwen3 with a sliding layer but without `use_sliding_window` fails in the learner's forward pass too.
- **Tests.** `test_layer_types_that_a_forward_pass_ignores_do_not_shape_the_cache`, `test_layer_without_its_window_gets_no_request`,
  `test_only_some_layers_have_a_window_if_transformers_reads_layer_types`.
