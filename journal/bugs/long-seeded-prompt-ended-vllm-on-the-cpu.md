# One sampled request with a long prompt ended vLLM's CPU build

- **Found by:** a model-run tester of other fixes.
- **Symptom:** 3,000 uncached tokens at temperature 1 killed the engine, with "CPU Generator does not use offset".
- **Cause:** the worker always sends a seed. After a chunk of a prefill, vLLM rewinds that request's generator by an offset, which only CUDA's generators have.
- **Fix:** on the CPU, the plugin restores the generator's state instead. A server without the plugin still has the bug.
- **Test:** `test_only_the_generator_of_an_unfinished_prefill_is_rewound`, without a server. The tester's script passes on the real one.
