# A llama.cpp output that was cut near a character was wrong or lost

- **Found by:** a model-run tester of the fix for omitted tokens.
- **Symptom:** when `max_tokens` cut a character, its tokens violated the request's grammar. When an output filled the context with a character of several tokens, the request got 400.
- **Cause:** those last tokens were drawn by temperature and `logit_bias` alone. And the continuation after the character had a prompt that filled the context.
- **Fix:** only the server chooses them: they are sampled until they begin a character, or a stateful request is repeated. If that fails, the output ends before that character. Never recovering them failed the one-token probe of a load. A continuation that no longer fits ends with `length`.
- **Cost:** such an output is then up to three tokens shorter than `max_tokens`.
- **Test:** `test_output_that_is_cut_near_a_character_ends_with_length`.
