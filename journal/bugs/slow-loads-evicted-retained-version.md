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
