# An adapter was served on a base model with other RoPE settings

- **Found by:** a model-run tester, from reading. A model-run fixer reproduced it on real processes.
- **Symptom:** the worker accepted a vLLM server whose checkpoint had the learner's tensors, but another `rope_theta`. The mean logprob error was 1.59, against 0.02 with the same settings.
- **Cause:** `base_model.json` covered only the tensors.
- **Fix:** it also has the settings of the base's `config.json`, which the worker compares with the server's checkpoint.
- **Limits:** files of earlier releases have no settings, and still load. Settings that either side omits, other than the RoPE type, and overrides outside `config.json` are not compared.
- **Test:** `test_adapter_requires_the_settings_of_its_base_model`.
