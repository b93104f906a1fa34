# The watcher ignored checkpoints after the clock had stepped backward

- **Found by** a model-run tester, on real processes.
- **Symptom.** After a step of an hour, each new checkpoint was ignored as older for an hour.
- **Cause.** Positions from before and after the step were compared.
- **Fix.** A position begins with the number of backward steps that had passed a listed marker's time when it was first listed. A renamed checkpoint keeps its position.
- **Left.** A step of a file server's clock alone is not seen: its markers look like those of old checkpoints that are moved in.
- **Test.** `test_checkpoints_that_follow_a_backward_clock_step_are_published`.
