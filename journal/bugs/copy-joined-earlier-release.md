# A backup that ran this release ignored its original, which ran an earlier one

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** in a rehearsal of the upgrade, the copy published a test model to the shared archive, and the original cluster served it.
- **Cause:** an earlier release's heartbeat names no cluster, and the copy discarded it.
- **Fix:** a starting origin watches those heartbeats too, and stays inactive while they change. Unchanged ones cause no takeover, so an upgrade still works on a full storage.
- **Limits:** an earlier release does not read the owner, so its origins must not resume after a copy has taken over.
- **Cost:** the first start on an earlier release's archive takes 7 s longer.
- **Tests:** `test_copy_is_refused_while_origins_of_an_earlier_release_run`, `test_upgrade_on_a_full_storage_is_no_takeover`.
