# An interrupted `fetch --overwrite` left a model of two versions

- **Found by:** a model-run tester, from reading the code.
- **Symptom:** after an error, a kill or a power loss between two renames, the directory had shards of two versions, and loaded without an error.
- **Cause:** files were replaced one by one, with no fsync.
- **Fix:** the new files are synced, the old ones are removed, largest first, and the new ones are renamed, largest last, with a sync of the directories between the steps. Exchanging the whole directory would drop the operator's other files, and fails on a mount point.
- **Cost:** `fetch` waits for the disk. With several files, some are briefly absent.
- **Tests:** `test_interrupted_overwrite_leaves_files_of_one_version`.
