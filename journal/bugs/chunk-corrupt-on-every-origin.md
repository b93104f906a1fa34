# A chunk that was corrupt on every origin lost versions that hosts still held

- **Found by:** a model-run reader of the manual, which called it a limit. Reproduced on real processes.
- **Symptom:** `fetch` failed for the chunk's version and all its deltas, including the head that every host was serving.
- **Cause:** origins repaired only from each other.
- **Fix:** if no peer can supply a pack's chain, an origin copies in full the oldest version since the damage that a host holds, from one host for each partition. The later deltas then rebuild again. Every chunk is verified against the table that the log entry binds.
- **What remains:** a version that no host holds has no intact copy anywhere, so it is lost. Uploads of release 0.1.0 have no digest for a compressed payload, so they are not taken from hosts.
- **Attempt, not landed:** the [storage's parity](changed-byte-lost-dense-version.md) after each payload of a pack, and a correction in place before the refill. `test_version_that_no_host_holds_survives_corruption_on_every_origin` passed. But a limit that held 6 versions of 64 MiB then held 5, so an archive sized by the manual would refuse publishes after the upgrade. The prototype also copied every payload, wrote to sealed packs, and failed 13 of the other 156 tests in `tests/archive`, among them repairs of records and rows. That risk to every archive outweighs a fault that must hit one chunk on all origins before any of them repairs it.
- **Cost:** one full copy. The first fix copied every held version, which overfilled the archive; a model-run tester of the fix found that.
- **Test:** `test_chain_that_is_corrupt_on_every_origin_is_repaired_from_a_host` and `test_repair_from_hosts_adds_one_full_copy`, with unpartitioned hosts.
