# SGLang served another rotary embedding than the version's

- **Found by** a model-run tester of the clients.
- **Symptom.** Mean logprob errors of 0.07 to 1.2 in float32, with status 200: every OLMo 3 that transformers 5 saved, `rope_type: dynamic`, and YaRN with its own `attention_factor`.
- **Cause.** SGLang's own classes for OLMo 3 and Qwen3-Next ignore `rope_parameters`, it scales short sequences with dynamic NTK, and it drops `attention_factor`. The plugin checked only LongRoPE.
- **Fix.** The plugin converts `rope_parameters` for those two classes. Each load compares every attention layer's table of cosines and sines with the embedding that transformers builds from config.json, and refuses a difference. Gemma 3 is exempt except with AMX: its layers have a table that they do not use, which a sweep over SGLang's architectures found as a false refusal.
- **Cost.** About 0.2 s once per rank, to build the model on the meta device. A model that needs remote code is not compared, nor an embedding without such a table.
- **Test.** `tests/engines/test_rank_rotary.py`, `test_rope_parameters_by_layer_type_and_byte_fallback_text`.
