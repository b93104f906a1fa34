# A new keeper got no slot on a host with several one-version workers

- **Found by:** a model-run tester of the core, and by a developer who followed a lead on slow turns.
- **Symptom:** with three slots, two workers, loads of 8 s and a publish every 6 s, an idle session's turn had no answer in 300 s. With eight
  workers it got 410. With two slots, it never ran once requests had taken its keeper.
- **Cause:** the other workers' versions in service and in loading occupied every slot and outranked the keeper's, which each publish evicted.
- **Fix:** if every engine on the host copies its weights, an old version that none is loading yields its slot, and the keeper's version is evicted last.
  The first case now takes 8.3 to 9.0 s. This caused [three regressions](keeper-displaced-other-workers.md).
- **Cost:** during the keeper's load, another worker may lose the files of its fallback version, or restart its load on a newer version.
  `weightcast_agent_urgent_evictions_total` has the new cost `keeper`.
- **Tests:** `tests/fleet/test_engine_load_eviction.py`.
