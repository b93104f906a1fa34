# Ctrl-C could leave a `Publisher` locked

- **Found by** the project's own fault tests: `close()` hung after about 1 in 5,000 interrupts.
- **Cause.** `Event`, `Condition`, `Future` and `Thread.start` are written in Python. An exception between their acquisition and its `try` leaks the lock.
- **Fix.** The main thread only lays out the weights. It passes the rest, and every parallel loop, to one thread through a `SimpleQueue`, and waits
  on a plain lock. An interrupt cancels the request, and waits for that thread. The future's condition is entered through its lock's C methods.
  A model-run checker found that a publish in a signal handler then hung, because that thread needed the interrupted call's logging lock. So a
  handler does the work itself.
- **Cost.** One more thread per process, and two thread switches per call.
- **Test.** `tests/publisher/test_interrupted_calls.py` now raises at the start and the end of every call on the main thread, also in the standard library.
  In two runs with real signals, 5,086 interrupts caused no hang.
