# Hosts take an origin's last descriptors

- **Found by:** a model-run tester of the limits, with the step `limit-descriptors` of `benchmarks/limits/host_scale.py`.
- **Symptom:** with 1,100 hosts and a hard limit of 1,024, or 150 hosts and 256, every publish fails with "Too many open files". `/health` does not answer, and `status` says only that each origin timed out.
  Connected hosts keep serving. The origins recover 2 to 23 s after the surplus hosts stop.
- **Cause:** `accept_connections` accepts until the limit, and keeps no descriptor for the archive, a peer or an operator. Every origin has every host's connection, so all fail together.
- **Fix:** the highest eighth of the descriptors, from 64 to 1,024, is a reserve. The kernel assigns the lowest free number, so a socket's number shows whether it is in the reserve, without any count.
  Such a socket serves `/health`, `/metrics`, a bulk ticket or the publish token. A host or a reading command gets `LimitExceededError` with the limit, and redials within 10 s.
  Accepted sockets take at most half of the reserve. An origin's `/health` is 503 while only the reserve is free.
- **Measured:** with 1,100 hosts and a limit of 1,024, 852 hosts admitted, a publish took 0.15 s, the commands `publish` and `rollback` worked, and `status` named the limit.
- **Cost:** a process holds up to an eighth fewer connections. Unix sockets and the port of `ReplicaVersions` have no reserve.
- **Test:** `tests/operations/test_descriptor_limit.py`.
