# `/health` showed causes, paths and addresses to anyone

**Found by** a review of the earlier bug lists (J28).

**Symptom.** A request without a secret got error messages with directories, storage URLs and the addresses of other servers.

**Cause.** The route must be open for probes, and had one body for every caller.

**Fix.** The status is unchanged. A gateway or worker adds texts only for the API key. An origin or agent has no API key, and the fleet token never crosses the network, so they add texts only for requests from their own host.

**Cost.** A remote check that reads more than the status needs the key, or must run on the host. A proxy on an origin's or agent's host that forwards to loopback counts as that host.

**Test.** `tests/operations/test_health_exposure.py`.
