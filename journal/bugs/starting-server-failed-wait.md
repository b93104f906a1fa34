# `wait_for_fleet` and TRL failed while vLLM started

- **Found by** a model-run tester of the clients.
- **Symptom.** On a new fleet with `weightcast vllm`, the first `train()` raised `VersionLoadError` after 6 s. The version was served a minute later.
- **Cause.** That server starts only after the first publish, and a refused connection counted as a failure of the version.
- **Fix.** A worker reports whether every attempt found its server unreachable, and the call then keeps waiting. `status` and the alert still show the connection error. A version that has ended its server stays failed.
- **Cost.** With a wrong `--server-url`, the call ends at its timeout instead of after 5 s.
- **Test.** `tests/engines/external/test_starting_server.py`.
