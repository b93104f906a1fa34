# The archive dropped the version of an evaluation whose host was cut off

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** 39 s into a partition, or after its agent's death, a publish removed the version of a running request, which then aborted when it had to move.
- **Cause:** origins forgot the pin 30 s after the host left the roster, although a request continues for up to `max_pin_seconds`.
- **Fix:** they keep the versions of a departed host's running evaluations until it returns or that time has passed.
- **Open:** a restarted origin keeps such a pin for only 30 s, because its marks name no host. Keeping every saved pin for `max_pin_seconds` would hold finished evaluations' versions after each restart. A request that no heartbeat has reported also has only the gateway's 30 s. A session has neither limit. The expected failure is `test_evaluation_on_a_cut_off_host_stays_pinned_across_a_restart`.
- **Cost:** a host that dies during an evaluation keeps that version archived for `max_pin_seconds`.
- **Test:** `test_evaluation_of_a_departed_host_stays_pinned`.
