# A chunk that was corrupt on every origin lost versions that hosts still held

- **Found by:** a model-run reader of the manual, which called it a limit. Reproduced on real processes.
- **Symptom:** `fetch` failed for the chunk's version and all its deltas, including the head that every host was serving.
- **Cause:** origins repaired only from each other.
- **Fix:** if no peer can supply a pack's chain, an origin copies the version in full from a host that holds it, one for each partition. Every chunk is verified against the table that the log entry binds.
- **What remains:** a version that no host holds has no intact copy anywhere, so no repair is possible. Uploads of release 0.1.0 have no digest for a compressed payload, so they are not taken from hosts.
- **Cost:** a full copy for each such version.
- **Test:** `test_chain_that_is_corrupt_on_every_origin_is_repaired_from_a_host`, with unpartitioned hosts.
