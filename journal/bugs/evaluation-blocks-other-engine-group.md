# An evaluation on another kind of engine kept the only reachable slot

- **Found by:** a model-run tester of the fixes, on real processes.
- **Symptom:** with two kinds of `engine_parameters`, a training turn whose holder was unreachable got 410 at the resume timeout, while an evaluation ran on the other kind (VER-2).
- **Cause:** `rank_for_version` counted an evaluation's slot as occupied, and ranked a free slot above reachability. The version stayed in the unreachable group.
- **Fix:** for a waiting training request, an evaluation's slot counts as available. Among the groups that can start the request, one with a free slot ranks first.
  On real processes, the turn ended with 200 after 14 s, instead of 410 after 30 s.
- **Cost:** the evaluation waits, and can end at the resume timeout.
- **Test:** `test_training_displaces_an_evaluation_on_another_kind_of_engine`.
