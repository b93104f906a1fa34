# An agent at the same path confirmed a revocation for another directory

- **Found by:** a model-run tester of the core, on real processes in mount namespaces.
- **Symptom:** `revoke` succeeded while the worker of a killed agent kept sending new tokens of that version.
- **Cause:** the host's ID came from the boot, the device, the path and the address. Two containers had all four in common, but not the admission file.
- **Fix:** an agent inherits the ID only from a holder file that names the device and inode of its own admission file, and otherwise draws one. The ID survives an upgrade.
- **Cost:** if one of those two files was deleted, `revoke` waits for the earlier agent as for a lost host, unless that stopped cleanly.
- **Test:** `test_agent_at_the_same_path_does_not_confirm_for_another_admission_file`.
