# Unmerged LoRA layers were published for any model with an `auto_map`

- **Found by:** reading, and then reproduced.
- **Symptom:** the publisher accepted `base_layer` and `lora_A` tensors that no loader of that model expects.
- **Cause:** a model's own code may create such layers, as Phi-4-multimodal's does, so every model with code was exempt.
- **Fix:** the exemption needs a published module that mentions PEFT or its layers.
- **Left:** a model whose code is in another repository stays exempt, because the publisher cannot read it.
- **Test:** `test_layers_that_add_adapter_injects_are_refused_unless_the_model_has_code`.
- **Regression:** a tester of this fix found that a local tokenizer module made the check refuse a model whose code is in another repository. Fixed.
