# Directories that root created stopped the retention of a directory archive

- **Found by:** a model-run tester of the operator's tools, as a lead. Reproduced with a learner as root and an origin as `nobody`.
- **Symptom:** every scan failed with `Permission denied`, and the archive kept 7 versions instead of 4.
- **Cause:** the learner created `segments/`, `indexes/` and each pack's directory as root, so the origins could remove nothing in them.
- **Fix:** a writer that is root gives each directory on an object's path to the owner of `weightcast-archive/`. It follows no symbolic link and changes no file's owner, so the owner gains no access elsewhere.
- **Limits:** the directories of existing packs need one `chown -R`. The origins must be able to read root's files, which a umask of 077 prevents.
- **Cost:** none.
- **Test:** `test_directories_that_root_creates_belong_to_the_owner_of_the_archive`.
