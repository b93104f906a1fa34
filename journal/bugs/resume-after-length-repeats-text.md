# Resuming after `length` could repeat text

- **Found by:** a model-run tester of the gateway, from reading the code.
- **Symptom:** an output that had reached `max_tokens` could be resumed with a larger one. Text that the last token had released, such as the start of a stop string, came again. A `max_tokens` equal to the received count lost such text.
- **Cause:** the token did not record whether the output had ended at `max_tokens`. An engine replays the received tokens under the new limit, so it withholds other text than the first time.
- **Fix:** token format 3 records it, and such a request gets `invalid_resume_token`. Making the extension exact is impossible: a character that was cut has already been sent as U+FFFD, and a cut tool call as content.
- **Cost:** a program that extended outputs this way must send a new request in a session.
- **Tests:** `test_resumption_cannot_move_the_end_across_the_received_tokens`.
