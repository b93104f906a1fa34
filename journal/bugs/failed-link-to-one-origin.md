# One failed link to the first origin hid a host, or stopped a gateway's reloads

- **Found by:** a model-run tester of hosts and replicas, on real processes.
- **Symptom:** a host that could not reach the first origin vanished from every gateway, with its replica. A gateway that could not reach it got no version reloaded, and aborted requests.
- **Cause:** gateways read one origin's roster, and only the origin that hosts follow plans. Origins passed neither heartbeats nor awaited versions to each other.
- **Fix:** hosts and gateways name the origins that they cannot reach, and their selected origin relays to those that answer it. Selecting the largest roster was rejected: with two such hosts no roster is complete.
- **Cost:** origins probe each other once a second. When a link fails, the host is missing from that roster for up to one heartbeat, and a relayed host that dies leaves it only by silence.
- **Test:** `test_host_that_cannot_reach_the_first_origin_is_in_its_roster`, `test_gateway_that_cannot_reach_the_planner_gets_a_version_reloaded`.
