# Publishing advanced the learner's default random generator

- **Found by** a model-run tester of the clients.
- **Symptom.** Ranks that had seeded `random` equally shuffled their data differently after a publish. Learners with equal seeds also drew the same epoch after a restore.
- **Cause.** Epochs, retry delays and the order of origins came from the default generator.
- **Fix.** One private generator, which is seeded again after a fork.
- **Test.** `tests/publisher/test_global_random.py`.
- **Limit.** `Client` still advances it through aiohttp, which draws WebSocket masks there.
