# A full `file://` archive never freed space after a restart

- **Found by:** a model-run tester.
- **Symptom:** after kept versions had filled the directory and the origins had restarted, releasing them dropped nothing, and every publish failed.
- **Cause:** at a start, the default limit became the archive's size plus one version, even beyond the file system's size.
- **Fix:** at a start, that part of the limit is at most half of the file system. Read only: on ZFS the total shrinks as other datasets grow, so a start on a nearly full pool can drop unprotected versions.
- **Test:** `test_protected_versions_that_fill_a_directory_raise_no_limit_at_a_start`.
