# Adapter mode refused `q_a_proj` and `kv_a_proj_with_mqa`

- **Found by** a model-run tester of the clients.
- **Symptom.** The load failed with the message that the server does not use these factors, although vLLM applies them.
- **Cause.** The worker did not know that the server fuses the two modules into `fused_qkv_a_proj`.
- **Fix.** The table of fused modules has it.
- **Cost.** None.
- **Test.** `test_vllm_adapter_may_have_the_input_projections_of_latent_attention`.
