# A crash of a new cluster's origins shortened its wait for the earlier cluster's hosts

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** a cluster with a shorter `--lease-seconds` and `--max-pin-seconds` continued an archive, and its origins crashed together. It then confirmed a revocation while an earlier host kept generating, and published until that host admitted requests 4 versions behind. The message of the wait also named the shorter lease.
- **Cause:** the inherited records existed only in memory. Recovery replaced them with unknown leases and hosts of the new cluster's durations, and the next heartbeat overwrote the longer ones. A single origin that restarted between two steps of `init` assumed nothing at all.
- **Fix:** before it becomes active, an origin with unknown hosts reads the last heartbeats, and assumes the records that outlast the unknown ones. That includes a restore and a takeover by a copy. An origin that starts a cluster without having handled `PrepareStorage` assumes all of them.
- **Cost:** such a start lists the archived log once more and reads the heartbeats. The downtime does not count toward an inherited wait, which then applies to every version up to the head at the crash.
- **Tests:** `tests/storage/test_previous_hosts.py`.
