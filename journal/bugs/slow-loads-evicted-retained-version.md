# Loads that outlasted the publish interval left no slot for a retained version

- **Found by:** a model-run tester of the core.
- **Symptom:** on four default hosts with loads of 7 s and a publish every 5 s, the only request stalled after 101 of 250 tokens.
- **Cause:** the version in service, the loading one and the next download needed all three slots, so each publish evicted the retained version.
- **Fix:** the download waits until the load ends, since the engine could start no other before then. It does not wait for a late load, which the
  worker abandons only once the host has a newer version.
- **Rejected:** evicting the loading version prevents every load. Evicting the version in service refuses new requests most of the time.
- **Cost:** on such a host, the next download follows the load instead of overlapping it, and the host relays nothing of it meanwhile.
- **Not fixed:** a replica's load can itself wait for a member's download, and a `LocalVersions` process needs the head at once. Those hosts do not wait, and need a fourth slot.
- **Tests:** `tests/agent/test_deferred_update.py`.
- **Tried later:** waiting beside a `LocalVersions` process too (one run each). With loads of 7 s every 5 s, the request finished in 25 s instead of stalling, and that process was never refused.
  With a publish every second, it stalled either way. Not adopted: that process would get each version up to one whole load later, and P4 ranks above P8. A limit to short loads may be a net gain, and was not tried.
  The expected failure is `test_slow_load_evicts_no_retained_version_beside_a_process_with_pins`.
