# A direct request kept a gateway's old version out of an engine

- **Found by:** the project's list of known issues.
- **Symptom:** with `--max-loaded-versions 2`, a session's turn waited 59 s, until a direct request on another old version ended (P8).
- **Cause:** the end of a version's turn aborted no training request that cannot move, although P8 does not cover direct ones.
- **Fix:** once a version has been retiring, and another has been awaited, for `--reload-drain-seconds`, its requests end. That needs a gateway's
  training request among those that wait, and none among those that end. Hosts [already do so](direct-request-blocks-reload.md) for slots. The turn now takes 14 s.
- **Cost:** the direct request ends with `version_evicted`. One of 8 s still finished.
- **Unchanged:** a gateway's request with a grammar or a penalty still finishes first, because P8 covers it too.
- **Tests:** `test_long_direct_request_does_not_starve_another_old_version`, `test_only_a_gateways_training_request_aborts_and_only_a_direct_one`.
