# A `sliding_window` that the learner ignores changed logprobs

- **Found by** a model-run tester, as a lead about `audit` on Moshi; a fixer's comparison of architectures showed its extent.
- **Symptom.** With that key in the config.json of a model that has no window, such as a Llama converted from Mistral, the transformers engine
  and `audit` differed from a forward pass by up to 2 beyond the window. On real vLLM the mean difference was 0.36.
- **Cause.** transformers sizes its cache by that key, whether or not the architecture masks by it. vLLM applies it to every architecture.
  Moshi declares the key without a mask.
- **Fix.** The loader removes the key if the configuration's class does not declare it, and for Moshi. The plugin refuses such a server.
- **Measured.** Tiny models of the 204 causal types of transformers 5.27.1, with 600 tokens and a window of 100: over 80 types differed before,
  and none of the 165 that run does now. The others have no usable tiny configuration, or raise an error. CPM-Ant and XLNet attend to later
  tokens, so `audit` cannot score them in steps; only an external server's outputs are scored, and vLLM lists neither.
- **Cost.** On vLLM, the key must be removed. `audit` rejects the earlier wrong outputs. SGLang was not run.
- **Tests.** `test_sliding_window_applies_only_if_a_forward_pass_has_it`, `test_sliding_window_that_transformers_ignores_is_refused`.
