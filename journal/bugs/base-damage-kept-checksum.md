# Damage that kept a chunk's XXH3 gave a delta that nobody could rebuild

- **Found by** a model-run review of [the journal](checksum-collisions.md).
- **Symptom.** With a constructed change in the publisher's copy of the head, the encoder accepted a delta against the changed bytes.
- **Cause.** A chunk of the base without a linear checksum was checked with XXH3 alone.
- **Fix.** It is checked with its BLAKE3 digest, and sent raw if that differs.
- **Cost.** One BLAKE3 pass, about 0.2 CPU-seconds per GiB by the earlier measurement, in the first sparse publish after a raw one and in each delta without the kernels. Later sparse publishes use the linear checksum, as before.
- **Test.** `test_corrupt_base_that_keeps_its_checksum_gives_no_delta`.
