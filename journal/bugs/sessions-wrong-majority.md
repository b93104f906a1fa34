# Sessions counted the wrong majority

- **Found by:** model-run testers of operations and of the gateway, from reading the code.
- **Symptom:** a gateway that listed one of three origins took it for a majority. An origin of another cluster with the same secrets stored, answered for and copied sessions.
- **Cause:** session messages named no cluster, and the client never compared its origin list with the cluster's `origin_count`.
- **Fix:** the client reads the settings from a majority of the log, which checks the count. Every read, write and copy carries the `cluster_id`, and an origin refuses another.
- **Cost:** a gateway's first session call needs a majority of recovered logs, and one more round trip.
- **Tests:** `test_short_origin_list_is_no_majority`, `test_origin_refuses_another_clusters_messages`.
