# An origin took 20 s to stop while its storage stalled

- **Found by:** a model-run tester, on real processes.
- **Cause:** at its exit, the interpreter joins every executor thread, including one in a storage call.
- **Fix:** once the origin has closed its log and saved its leases, the remaining threads get 1 s. The process then exits with status 0. Every storage call is already safe against a crash. The tester's script now measures 4.1 s, of which 3 s are the last heartbeat's timeout.
- **Cost:** none.
- **Test:** `test_origin_stops_while_its_storage_stalls`.
