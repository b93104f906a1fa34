# After Ctrl-C during the start of `cluster up`, the next one was refused

- **Found by:** a model-run tester, by reading. [The refusal of takeovers](takeover-from-a-cluster-that-may-run.md) exposed it.
- **Symptom:** the next `cluster up` on the same archive URL asked for `--previous-cluster-stopped`. So it did after any start that failed after `init`.
- **Cause:** the orderly stop was registered only once the start had succeeded. Until then the launcher killed the origins, which may have claimed the archive.
- **Fix:** a failed or interrupted start runs the same stop. An interruption first waits for a running `init`, because an origin that has claimed the archive and is not active yet records no stop.
- **Cost:** Ctrl-C during `init` takes up to 20 s more. If the storage keeps `init` from ending by then, the next start may need the declaration.
- **Test:** `test_interrupted_start_records_the_stop_of_the_origins`.
