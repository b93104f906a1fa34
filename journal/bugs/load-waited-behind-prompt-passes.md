# Requests with `prompt_logprobs` delayed a transformers worker's load

- **Found by** a model-run tester of the clients.
- **Symptom.** With 256 such clients, the worker stayed on the old version for 160 s, against P4.
- **Cause.** The load joined the queue of the engine's one thread, behind a forward pass of every admitted request.
- **Fix.** Requests wait at a lock before that queue, so a load waits for one pass. The tester's script then took 0.4 s.
- **Cost.** The thread is idle while the event loop hands it the next step.
- **Test.** `test_load_precedes_the_passes_that_are_waiting`.
