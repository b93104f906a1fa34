# `audit` scored a recurrent model wrongly after 512 tokens

- **Found by** a model-run tester of the clients.
- **Symptom.** With transformers 5.19, a long Mamba2 output was invalid. With 5.27, the reference logprobs after token 512 were wrong.
- **Cause.** The scorer continued each step from `past_key_values`, which such a model lacks, or continues wrongly for several tokens.
- **Fix.** It first compares 16 tokens with and without the cache. If they differ, each step computes its whole prefix.
- **Cost.** Three short forward passes for each record above 512 tokens. For such a model, the time grows with the square of the length.
- **Test.** `test_scores_of_a_recurrent_model_equal_those_of_one_forward_pass`.
