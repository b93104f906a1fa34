# Merged events of vLLM corrupted a resumed text and ran past stop strings

- **Found by:** a model-run tester of the engines.
- **Symptom:** after a worker's restart under load, 29 of 200 texts contained the prompt and repeated themselves. With `stop` and `stop_token_ids`, 556 of 1,000 outputs had tokens after the stop string.
- **Cause:** a busy server merges tokens into one event. Its having text was taken as proof that its last token completes a character, so a continuation could start inside one. At a stop string only the text was cut.
- **Fix:** a merged event is forwarded only if its last token is whole text, which `/detokenize` tells once per token ID. At a stop string the event's tokens are detokenized and cut too. SGLang gets the same treatment, on its mock only.
- **Cost:** one request to the server for each new last token, and at least two for such a stop.
- **Test:** `test_merged_event_that_ends_inside_a_character_waits`, `test_tokens_of_a_merged_event_end_at_the_stop_string`.
