# vLLM and SGLang scaled the queries of Ministral 3 differently from transformers

- **Found by** a model-run tester of the clients.
- **Symptom.** Mean logprob errors of 0.05 to 0.11 beyond `original_max_position_embeddings`, with status 200.
- **Cause.** vLLM reads the scaling only from `llama_4_scaling`, which Mistral's own format has. SGLang reads its interval from the top level of config.json, with a default of 16384.
- **Fix.** Each load compares the layers' values with `rope_parameters`. It refuses a difference that a sequence can reach, and names the settings to add.
- **Cost.** Such a model needs those settings or a shorter context.
- **Test.** `test_other_query_scaling_is_refused_if_a_sequence_can_reach_it`.
