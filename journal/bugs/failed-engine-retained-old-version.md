# A host whose engine could load nothing was an old version's only retainer

- **Found by:** a model-run tester of the core, with llama.cpp.
- **Symptom:** an evaluation or a session's turn ended with `worker_lost` after 63 to 93 s, although two healthy hosts had free slots (P8).
- **Cause:** the planner ignored only draining and silent workers.
- **Fix:** the other hosts are planned without a host whose workers have no version loaded, and have failed on one that is not newer than the fleet's newest loaded one.
  So a head that no engine loads excludes no host. The versions of its waiting requests count as awaited. Both of the tester's requests now take 0.2 s.
- **Rejected:** treating it as a host without workers. It would evict its retained versions during a short restart of its server, and a full fleet would abort their requests.
- **Cost:** a server that exits once can cause a reload that turns out to be unnecessary.
- **Not covered,** by reading: a gateway still tries a failed holder, so it can give up during a slow reload.
- **Tests:** `test_version_is_reloaded_on_a_host_whose_engine_has_not_failed`, `test_no_request_is_handed_off_to_a_failed_engine`.
