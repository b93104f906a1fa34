# vLLM and SGLang applied stop strings and masks differently

- **Found by** a model-run tester of the clients.
- **Symptom.** SGLang ended at `stop="|"` inside the name of an omitted `<|sep|>`. vLLM refused five stop strings, clamped `logit_bias` to 100,
  returned token 0 when `min_tokens` masked each of `allowed_token_ids`, and dropped the complete characters of last tokens that end inside a character.
- **Cause.** The worker passed these fields on and trusted the reply.
- **Fix.** The worker alone matches stop strings that could overlap a special token on SGLang, or that are more than four on vLLM.
  A bias beyond 100 and a token outside `allowed_token_ids` give status 400. At `length`, the worker detokenizes the tokens whose text vLLM withholds.
- **Not changed.** vLLM ends an output with `length` at a full context, as llama.cpp does. The reply says so, and a refusal would break requests with a generous `max_tokens`.
- **Open.** A stop string in a withheld token is seen only with the next complete character.
- **Cost.** A request that banned a token on vLLM with a bias below -100 must use -100. An output that ends with `length` in a merged event needs one more `/detokenize`.
- **Tests.** `tests/engines/external/test_server_differences.py`.
