# A resumed SGLang stream lost text

- **Found by** a model-run tester of the clients.
- **Symptom.** 41 of 743 streams that resumed after their first event lacked the text of a token. A request with logprobs could also fail.
- **Cause.** An event refers to SGLang's live list of output IDs, which can grow after the event's text and logprobs are fixed. The worker took each event with text as a point from which to resume.
- **Fix.** The worker requests each event's usage, and holds the IDs beyond its `completion_tokens` for the next event.
- **Cost.** Each event has a usage object.
- **Test.** `test_sglang_token_ids_wait_for_their_text_and_logprobs`.
