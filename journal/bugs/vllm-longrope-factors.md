# vLLM served short LongRoPE sequences with the long factors

- **Found by** a model-run tester of the clients.
- **Symptom.** Logprobs differed by 0.55 from the learner's, and `audit` reported a mismatch.
- **Cause.** vLLM selects the factors by `--max-model-len`, and transformers by the sequence's length.
- **Fix.** The plugin refuses a server that has selected the long factors.
- **Cost.** On vLLM, such a model is limited to its original context length.
- **Test.** `test_plugin_reports_latent_attention_and_refuses_long_rope_factors`.
