# `cluster up` left a file in `/dev/shm` if an origin had been stopped

- **Found by:** a model-run developer, who saw the files after test runs.
- **Symptom:** after SIGTERM to an origin and then to `cluster up`, an empty `weightcast-leases-*` remained. `demo` left none, nor did SIGTERM, SIGINT or SIGKILL to `cluster up` alone.
- **Cause:** an origin creates that marker at a clean stop, and only its next start removed it.
- **Fix:** a local cluster consumes its origins' saved leases when it closes.
- **Cost:** none.
- **Not fixed:** the empty file remains if an origin is stopped with SIGTERM and the launcher then gets SIGKILL.
- **Test:** `test_cluster_removes_the_lease_marker_of_an_origin_that_was_stopped`.
