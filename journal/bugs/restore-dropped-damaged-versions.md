# A restore dropped versions that other origins had intact

- **Found by** a model-run tester.
- **Symptom.** After one flipped bit on the first origin, changing the number of origins lost a tagged version. Every command exited with 0, and the procedure's last step removed the intact copies.
- **Cause.** `restore` refused only a damaged head, and removed every other damaged pack with a warning.
- **Fix.** It refuses if an unrevoked version below the selected head has a pack that cannot be rebuilt, or if a tagged version has none. It cannot know whether a better directory exists, so `--drop-damaged-versions` declares the loss.
- **Not covered.** An untagged version whose pack file is absent looks like one that retention has dropped. `sync` waits for such versions.
- **Test.** `test_restore_drops_an_earlier_version_only_if_told`.
