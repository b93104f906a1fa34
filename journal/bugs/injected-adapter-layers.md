# A model with unmerged layers from `add_adapter` was published

- **Found by** a model-run tester, on real processes.
- **Symptom.** No engine loaded the version, and the merged model then got `SchemaChangeError`.
- **Cause.** Only the prefix of `peft.get_peft_model` was recognized, which transformers' `add_adapter` does not add.
- **Fix.** Beside `config.json`, names with `base_layer`, `lora_A` or `lora_B` are refused.
- **Left.** With an `auto_map` they pass, because a model's own code may create such layers.
- **Test.** `test_layers_that_add_adapter_injects_are_refused_unless_the_model_has_code`.
