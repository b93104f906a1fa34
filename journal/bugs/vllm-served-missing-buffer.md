# vLLM served a version that lacked a persistent buffer

- **Found by** a model-run tester of the clients.
- **Symptom.** Gemma 4, published as `named_parameters()`, ran with the initial `layer_scalar`. Logprobs differed by 0.19 from the learner's.
- **Cause.** The plugin required the loader to fill only the parameters.
- **Fix.** It must also fill each persistent floating-point buffer, except those that vLLM 0.32 computes: cache scales, constants of activations,
  the image normalization and `zero_bias`. On the real server, that version is refused and its `state_dict()` is served. The router bias of
  GLM-4 MoE with `--model-impl transformers` is reported too, and only if it is absent.
- **Cost.** Such a version no longer loads. A constant buffer that the list lacks needs `--ignore-weights`.
- **Test.** `test_persistent_buffer_that_the_checkpoint_lacks_is_named`.
