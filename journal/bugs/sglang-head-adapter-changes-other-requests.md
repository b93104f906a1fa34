# On SGLang, an `lm_head` adapter computed the first token of other requests

**Found by** a tester, with concurrent requests for an adapter and its base.

**Symptom.** With `--lora-backend=torch_native`, 42 of 120 outputs had another model's first logprob.

**Cause.** In a prefill, `lm_head` gets one row for each request. A backend that prepares no batch for those rows applies the segments of all tokens, and so the first request's factors.

**Fix.** The plugin reports `lm_head` as unadapted unless the backend overrides `_prepare_lm_head_batch_info`, and the worker refuses the adapter. That excludes `torch_native` and `ascend`. The other backends were read, not run.

**Test.** `test_head_factors_are_refused_on_a_backend_that_gives_them_to_other_requests`.
