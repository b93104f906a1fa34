# After an outage, the watcher published a future marker's checkpoint last

- **Found by:** a model-run tester of the watcher's fixes.
- **Symptom:** the publish of step 2, whose marker was in the future, timed out. Step 3 was written meanwhile, and the log got steps 1, 3 and 2 (PUB-13).
- **Cause:** the retry listed the directory again, and sorted it by the markers' times.
- **Fix:** such a checkpoint is retried before the next listing. A watcher that restarts meanwhile has no record of the order, and follows the markers, as documented.
- **Cost:** that checkpoint is published even if the trainer has outpaced the watcher since.
- **Test:** `test_future_marker_whose_publish_failed_precedes_a_later_checkpoint`.
