# SGLang exited at the first request for an adapter of a padded layer

- **Found by** a model-run tester of the clients, with `--tp-size=2` and one key-value head.
- **Symptom.** The scheduler failed an assertion on the shape of a LoRA buffer, and the base model got 503. An `intermediate_size` of 200 did the same with one rank.
- **Cause.** On the CPU, SGLang pads the heads and the intermediate size, but not an adapter's factors.
- **Fix.** The plugin reports the padded layers as unadapted, so an adapter for them gets status 400. Adapters for the other layers run.
- **Test.** `test_adapter_for_a_layer_that_the_server_pads_is_refused`, and `tests/real_sglang/test_lora_backends.py`.
