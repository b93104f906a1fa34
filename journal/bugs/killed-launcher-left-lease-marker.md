# After SIGKILL, `cluster up` left a lease marker in `/dev/shm`

- **Found by:** a model-run developer, as the remainder of [an earlier fix](local-cluster-left-lease-marker.md).
- **Cause:** a marker's name was random, so the reaper could not know it.
- **Fix:** the name begins with a hash of the data directory's path, and the launcher registers that pattern with the reaper. This replaces the cleanup in `LocalCluster.close`.
- **Cost:** none.
- **Test:** `test_killed_launcher_leaves_no_lease_marker`.
