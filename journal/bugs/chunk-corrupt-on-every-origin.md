# A chunk that was corrupt on every origin lost versions that hosts still held

- **Found by:** a model-run reader of the manual, which called it a limit. Reproduced on real processes.
- **Symptom:** `fetch` failed for the chunk's version and all its deltas, including the head that every host was serving.
- **Cause:** origins repaired only from each other.
- **Fix:** if no peer can supply a pack's chain, an origin copies in full the oldest version since the damage that a host holds, from one host for each partition. The later deltas then rebuild again. Every chunk is verified against the table that the log entry binds.
- **What remains:** a version that no host holds has no intact copy anywhere, so no repair is possible. Uploads of release 0.1.0 have no digest for a compressed payload, so they are not taken from hosts.
- **Cost:** one full copy. The first fix copied every held version, which overfilled the archive; a model-run tester of the fix found that.
- **Test:** `test_chain_that_is_corrupt_on_every_origin_is_repaired_from_a_host` and `test_repair_from_hosts_adds_one_full_copy`, with unpartitioned hosts.
