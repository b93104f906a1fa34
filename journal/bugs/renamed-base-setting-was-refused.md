# Adapter mode refused a base model with a renamed setting

- **Found by** a model-run review of [an earlier fix](settings-outside-the-comparison.md), which caused it.
- **Symptom.** A server's copy of Qwen3-MoE or Gemma 3 was refused if another release of transformers had saved it.
- **Cause.** An adapter has only the flattened settings of its base. The worker resolved the server's configuration with transformers, but compared the learner's names unresolved, so `num_experts` never met `num_local_experts`.
- **Fix.** The worker rebuilds a configuration from the flattened settings, and resolves both, as reload mode does. `base_model.json` is unchanged. The configurations of the causal models of transformers 4.51 and 5.4 were saved again with 5.27: in 494 pairs, adapter mode now accepts exactly what reload mode accepts. Of 122 changed numbers that only one side names, it accepts none that reload mode refuses.
- **Cost.** None. Both modes still refuse the multimodal Qwen3.5 between 5.4 and 5.27, whose vision settings have other values.
- **Test.** `test_renamed_setting_of_a_base_model_is_compared_by_its_value`.
