# vLLM ignored an adapter's `kv_b_proj`

- **Found by** a model-run tester of the clients.
- **Symptom.** On DeepSeek-V3's architecture, logprobs differed by 0.020 from the base alone, and by 0.343 from base plus adapter.
- **Cause.** vLLM wraps the module in a LoRA layer, but its latent attention computes from copies of the base weight.
- **Fix.** The plugin reports that module as not adapted, so the load fails.
- **Cost.** Such an adapter must omit that module, or be merged.
- **Test.** `test_plugin_reports_latent_attention_and_refuses_long_rope_factors`.
