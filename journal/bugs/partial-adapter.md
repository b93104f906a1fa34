# vLLM applied only part of an adapter

- **Found by:** a model-run tester of the engines.
- **Symptom:** with `--lora-target-modules qkv_proj o_proj`, an adapter's MLP factors were dropped. The logprobs had a mean error of 0.30 against the whole adapter, and 0.004 against its attention factors.
- **Cause:** vLLM loads every factor, but applies only those of modules that it has wrapped in a LoRA layer. The worker checked only that the base model has the modules.
- **Fix:** the plugin reports the parameters outside every LoRA layer, whatever the reason, and an adapter with factors for one fails to load.
- **Test:** `test_adapter_runs_on_a_verified_base_model`, on real vLLM.
