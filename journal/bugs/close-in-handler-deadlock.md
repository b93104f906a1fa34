# `close()` in a signal handler deadlocked the learner

- **Found by** a model-run tester of the publisher.
- **Symptom.** SIGTERM arrived during a `publish_async`, while the main thread was in `logging.info` or `future.done()`. The handler's `close()` never returned.
- **Cause.** `close()` waited for the publish, which needed the lock that the interrupted call held.
- **Fix.** If the caller is inside `logging`, or holds a future's lock, a thread closes the publisher and `close()` returns. For any other lock,
  the wait ends 90 s after the publish's timeout. The interpreter now waits for a publish before it stops the thread pools; before,
  a publish on object storage that was in progress at exit could fail with a bare `RuntimeError`.
- **Cost.** A handler that calls `os._exit` after such a `close()` abandons the publish. The wait at exit uses the private `threading._register_atexit`.
- **Tests.** `tests/publisher/test_interrupted_calls.py`, and `test_publish_in_progress_completes_at_interpreter_exit`.
