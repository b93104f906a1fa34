# A running evaluation kept a gateway's only reachable slot

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** after the gateway lost its link to the other host, a training session's turn got 410 after 124 s (VER-2).
- **Cause:** only a version's first copy displaced an evaluation.
- **Fix:** so does a training version whose retainers are all unreachable, if no reachable host has another slot.
- **Cost:** the evaluation waits, and can end at the resume timeout.
- **Test:** `test_training_displaces_a_running_evaluation_from_the_only_reachable_slot`.
