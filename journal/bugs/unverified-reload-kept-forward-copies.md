# `--allow-unverified-reload` served copies that were known to be stale

- **Found by** a model-run fixer, who read the [fix for attention sinks](vllm-reload-kept-forward-copies.md).
- **Symptom.** That fix's error recommends the option, and a model with repacked experts needs it anyway. With it, version 2 ran with version 1's sinks.
- **Cause.** Those parameters only counted as unverified, although no reload reaches their copies.
- **Fix.** The plugin refuses an update that changes one of them, before it writes anything. A model in which they are frozen still reloads.
- **Searched.** A scan of vLLM 0.32's models, layers and attention backends for attributes that are computed from a weight outside a constructor
  or a load. Apart from draft models, its only new cases are in DeepSeek-V4's code for ROCm, which was not run. The scan finds weights by their names.
- **Not built.** A general detection. A trace does not see compiled graphs. Tensors that appear after the load include the KV cache and
  workspaces, so refusing those would refuse correct models. Filling the parameters with NaN for the warm-up would pass NaN to kernels that
  were not available for a test.
- **Cost.** One more checksum pass for each reload of such a model.
- **Test.** `test_update_must_keep_the_sinks_that_the_first_forward_pass_copies`.
