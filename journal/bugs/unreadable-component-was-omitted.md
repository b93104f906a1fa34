# An unreadable subdirectory was taken for one without a model

- **Found by** a model-run review of the source.
- **Symptom.** If `value/` could not be listed, the version had only `policy/`, or the run's data files.
- **Cause.** `Path.glob` hides permission errors.
- **Fix.** The directories are listed with `iterdir`, whose error refuses the publish. `exclude` omits such a directory.
- **Test.** `test_unreadable_component_is_refused`.
