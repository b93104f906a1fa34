# One gateway process aborted small streams for another's outputs

- **Found by:** a model-run tester of the new memory limit.
- **Symptom:** with two processes, streams with 341 unsent bytes ended with `memory_limit_exceeded`.
- **Cause:** a process compared the total of all, but chose only among its own requests.
- **Fix:** each process shares the size of its largest output, and aborts only while that is the largest of all. Each checks the total every 0.1 s. Beyond 125% of the limit a process stops waiting for another, which may be paused.
- **Cost:** several processes can exceed the limit by a quarter.
- **Tests:** `test_process_leaves_the_abort_to_the_one_with_the_largest_output`.
