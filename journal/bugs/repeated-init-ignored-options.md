# A repeated `init` ignored `--keep-every`

- **Found by:** a model-run tester.
- **Symptom:** after Ctrl-C, the repetition exited with 0, the inherited `keep_every` stayed, and the archive dropped versions that the option should have kept.
- **Cause:** only the process that had chosen the cluster's ID replaced inherited settings, and the check of the options read the stored settings, not the live ones.
- **Fix:** a repetition compares each model's live settings, and refuses with the `config set` command to run. It cannot tell an inherited value from one that `config set` chose, so it does not overwrite it.
- **Cost:** with `--archive-url`, repeating an option that `config set` has since changed now fails.
- **Test:** `test_the_options_of_init_override_what_each_model_inherits`.
