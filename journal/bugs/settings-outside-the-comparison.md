# A server could run other settings than its version's

**Found by** a review of the earlier bug lists (J3).

**Symptom.** With `--hf-overrides`, or a setting such as `hidden_act` that only one `config.json` had, a server ran another model under the version's label.

**Cause.** Nothing read the servers' options that change the configuration. A setting that one file omitted was assumed to be the default, because releases of transformers save different defaults.

**Fix.** The plugins refuse those options in every mode. If a setting is on one side only, the worker loads both configurations with transformers and compares the results. If it cannot, it refuses and names the setting.

**Cost.** The worker then imports transformers. A model with custom code needs the same settings on both sides. The default configurations of 137 causal models were saved with transformers 5.4 and again with 5.27: reload mode refuses none that it accepted before, and adapter mode refuses four more (`dbrx`, `falcon_mamba`, `longcat_flash`, `mpt`) if only the server has the later copy.

**Test.** `test_setting_that_only_one_configuration_has_must_be_the_default`, `test_setting_that_only_one_base_model_has_must_be_the_default` and `test_configuration_that_is_not_the_checkpoints_is_refused`. Two older tests expected a configuration without `model_type` to match despite further settings, and now name a model type.
