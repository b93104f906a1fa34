# `init` took the archive from a cluster that might still serve

- **Found by:** a model-run developer. It is the remainder of [an earlier bug](superseded-cluster-without-storage.md).
- **Symptom:** the old origins could not reach the storage, and `init` on their URL succeeded after 7 s. Their hosts then served versions that were any number behind the new cluster's head.
- **Cause:** `init` took silent heartbeats for a stopped cluster. The storage shows the same for origins that are dead, paused or cut off from it.
- **Fix:** unless every previous origin has recorded its stop, `init` and `cluster up` refuse before they write anything, and name `--previous-cluster-stopped`. `--next-version` implies it, because a restore already requires stopped origins.
  The watch of the heartbeats, the fence and the wait for leases all remain, so a false declaration does no more harm than every takeover did.
- **Rejected:** a lease on the storage, which stops the whole fleet in each long outage. The earlier file has the measurement.
- **Cost:** a script that starts a new cluster after a crash needs the option. The Slurm script passes it after a requeue, and for the archive in its own run directory. `PrepareStorage` has one more field, with a default.
- **Open:** a copy of the origins' directories needs no `init`. Its start equals a restart after a crash, which must need no operator.
- **Tests:** `test_takeover_from_a_cluster_that_may_run_needs_a_declaration`, `test_takeover_after_a_clean_stop_needs_no_declaration`. The fixture `start_cluster` and the simulation always declare, so their tests of takeovers keep their schedules.
