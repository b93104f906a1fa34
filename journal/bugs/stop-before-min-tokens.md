# A stop string ended an output before `min_tokens`

- **Found by** a model-run tester of the clients.
- **Symptom.** With 64 concurrent requests on vLLM, 52 and 69 of 256 outputs were too short.
- **Cause.** A busy server merges tokens into one event. If it ended after `min_tokens`, all of its text was searched.
- **Fix.** For the event that spans `min_tokens`, the worker detokenizes both parts, and counts only occurrences that end in the second.
  Last tokens that end inside a character do not count, because the stream withholds their text.
- **Cost.** At most two more calls of `/detokenize` per request, and one for each such token.
- **Test.** `test_merged_event_stops_only_after_min_tokens`.
