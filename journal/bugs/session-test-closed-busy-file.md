# A test's helper closed a session file during a write

- **Found by** the suite, once, on a loaded machine.
- **Symptom.** A segmentation fault in SQLite ended the test process.
- **Cause.** Cancelling the service does not stop its writing thread, and the helper then closed the connection. An origin never closes it from another thread.
- **Fix.** The helper first waits for those threads.
- **Test.** None: the race was not reproduced.
