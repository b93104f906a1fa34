# A changed `sliding_window` was accepted beside `use_sliding_window: false`

- **Found by** a model-run reviewer of [the fix for a configuration that was saved again](resaved-configuration-refused.md).
- **Symptom.** For Mistral or Phi-3 with that flag, reload and adapter mode accepted a server whose checkpoint had another window.
- **Cause.** The comparison treated the window as disabled. Only the Qwen family's configurations read the flag.
- **Fix.** For other model types the window is compared, under a name of its own, because stored `base_model.json` files have null for it.
- **Regression.** A model-run tester showed that the first fix refused subclasses of Qwen's configuration, such as MiMo, once their window was saved as null.
  A configuration with `auto_map` and `max_window_layers` now counts as Qwen's. Other code that reads the flag needs one config.json on both sides.
- **Test.** `test_disabled_window_counts_if_the_architecture_ignores_the_flag`.
