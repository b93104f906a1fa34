# A pin outlived its directory and read another version

- **Found by:** a model-run tester of hosts and replicas, on real processes.
- **Symptom:** after an agent restarted with an empty directory, `load_tensors` on an old pin of version 1 returned version 4's values, and `check` passed.
- **Cause:** the files were opened by path, which named the new agent's slot, while `check` read the old, unlinked record.
- **Fix:** a pin is valid only while its path names the record that it locked, unless the engine has its own copy. `duplicate` compares the digest.
- **Cost:** a `stat` per check. Direct requests on mapped weights end when the directory is deleted; gateways resume theirs.
- **Test:** `test_pin_ends_when_its_path_names_the_slot_of_another_agent`.
