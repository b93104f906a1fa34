# vLLM dropped an embedding adapter that lacked the model's prefix

- **Found by** a model-run tester of the clients.
- **Symptom.** For `embed_tokens` instead of `model.embed_tokens`, the bare base model served under the adapter's version.
- **Cause.** Prefixes were compared only for names with `layers.`, which also left out blocks named `h` or `blocks`.
- **Fix.** Other modules must have the prefix of the server's tensor too.
- **Cost.** None.
- **Test.** `test_vllm_adapter_needs_the_prefix_of_a_module_outside_layers`.
