# Aborted groups ended a TRL run on a small data set

- **Found by:** a model-run tester, from reading. A model-run fixer reproduced it on real processes.
- **Symptom:** with TRL's limit set to 1, as for one prompt, an abort failed the run with "the rewards of each group were equal".
- **Cause:** TRL counts consecutive groups without samples, up to the number of prompts. One fault can abort all groups in flight.
- **Fix:** an aborted group leaves that count unchanged. The limit on consecutive aborts remains.
- **Test:** `test_each_group_has_one_version_and_its_true_staleness`.
