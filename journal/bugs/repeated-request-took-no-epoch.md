# A publisher that began with a repeated request had no epoch

- **Found by** a model-run tester of the publisher.
- **Symptom.** A restarted `publish --watch` published old weights over a newer learner's, and fenced that learner. A learner that resumed with
  the last step's `request_id` did not fence its predecessor.
- **Cause.** A request that was already in the log returned before the epoch was taken. The process took one at its next publish, and so
  counted as the newest whenever that came.
- **Fix.** A repeated request takes the epoch once its digest has matched; a conflicting one still fences nobody. A watcher that finds its own
  entries in the log takes the epoch at its start, because it may have no checkpoint to repeat.
- **Cost.** Repeating a request from a second process fences the first. `weightcast versions` shows an outcome without that.
- **Test.** `tests/publisher/test_takeover.py`.
