# Hosts take an origin's last descriptors

- **Found by:** a model-run tester of the limits, with the step `limit-descriptors` of `benchmarks/limits/host_scale.py`.
- **Symptom:** with 1,100 hosts and a hard limit of 1,024, or 150 hosts and 256, every publish fails with "Too many open files". `/health` does not answer, and `status` says only that each origin timed out.
  Connected hosts keep serving. The origins recover 2 to 23 s after the surplus hosts stop.
- **Cause:** `accept_connections` accepts until the limit, and keeps no descriptor for the archive, a peer or an operator. Every origin has every host's connection, so all fail together.
- **Open:** keep a reserve, and refuse further hosts by name.
