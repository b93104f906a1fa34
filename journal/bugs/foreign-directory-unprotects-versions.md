# An origin on another cluster's directory ended the protection of every version

- **Found by:** a model-run tester of request histories and operations.
- **Symptom:** an inactive origin on an earlier run's directory reported that run's oldest protected version. Its peers adopted the number, and dropped versions that were under a minute old.
- **Cause:** the archive's state had no cluster ID, and inactive origins counted.
- **Fix:** origins adopt progress only from active peers of their own cluster.
- **Cost:** none.
- **Test:** `test_origin_on_the_directory_of_another_cluster_unprotects_nothing`.
