# An evaluation on another kind of engine keeps the only reachable slot (open)

- **Found by:** a model-run tester of the fixes, on real processes.
- **Symptom:** with two kinds of `engine_parameters`, a training turn whose holder is unreachable gets 410 at the resume timeout, while an evaluation runs on the other kind (VER-2).
- **Cause:** `rank_for_version` counts an evaluation's slot as occupied, and ranks a free slot above reachability. The version stays in the unreachable group.
- **Not fixed,** and no change was tried, for lack of time to test a new ranking. It should count such a slot as available to a waiting training request, below a free one.
- **Test:** `test_training_displaces_an_evaluation_on_another_kind_of_engine`, an expected failure.
