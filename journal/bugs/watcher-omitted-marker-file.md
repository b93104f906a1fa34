# The watcher omitted a marker that was a model's file

- **Found by** a model-run tester, on real processes.
- **Symptom.** With `--marker generation_config.json`, the version lacked its EOS tokens, and outputs ran past their end.
- **Cause.** The marker was always excluded, to keep it out of the warning about omitted files.
- **Fix.** It is excluded only if neither its name nor `--include` can select it.
- **Test.** `test_marker_that_is_a_selected_file_is_published`.
