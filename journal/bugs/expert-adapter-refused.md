# PEFT's adapter of fused experts could not be published

- **Found by** a model-run tester of the clients.
- **Symptom.** The output of `save_pretrained` for Qwen3-MoE was refused as a training wrapper's.
- **Cause.** PEFT nests the factors of several fused parameters under `base_layer`, and every name with that part was refused.
- **Fix.** Factors under `base_layer` are accepted, and base weights still refused.
- **Cost.** None.
- **Test.** `test_adapter_of_fused_experts_is_accepted_without_their_base_weights`.
