# Restarted origins removed a version that an evaluation pinned

- **Found by** a model-run tester of the origins' fixes, in 2 of 7 runs.
- **Symptom.** After a clean restart of all origins, a scan of the storage deleted a version whose host had not yet reconnected.
- **Cause,** from reading. An origin adopted a peer's horizon before it had loaded its own saved pins.
- **Fix.** The horizon neither follows a peer's nor advances until then. The tester's script then passed 8 of 8 runs.
- **Test.** `test_starting_origin_adopts_a_peers_horizon_only_after_its_saved_pins`.
