# A replacement host confirmed a revocation for its predecessor

- **Found by:** a model-run tester of request histories, as a lead. Reproduced on real processes.
- **Symptom:** `revoke` succeeded while a worker of an earlier host with the same address could still generate on the version.
- **Cause:** origins knew hosts by address, so that a restarted agent could answer for its predecessor.
- **Fix:** the key also covers the boot and the agent's directory. Only agents with those in common write the admission record that the same workers read.
- **Cost:** after a host reboots or gets a new container, `revoke` waits for it like for a removed host.
- **Test:** `test_replacement_host_does_not_confirm_for_its_predecessor`.
