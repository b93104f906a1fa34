# A long replay made a transformers worker refuse all requests

- **Found by** a model-run tester of the clients.
- **Symptom.** After 120 s of replaying a resumed request, a healthy worker answered `not_ready` until the replay ended.
- **Cause.** The check for a stalled engine counted only new tokens.
- **Fix.** It also counts the engine's other completed work: replayed steps, and passes over prompts.
- **Test.** `test_replay_is_not_a_stall`.
