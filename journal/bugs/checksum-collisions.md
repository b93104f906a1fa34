# XXH3 misses some changes of two words (narrowed)

- **Found by** a model-run review of the journal.
- **Symptom.** A constructed change of two bytes leaves a chunk's checksum equal. It needs two 32-bit words of the weights that relate to XXH3's secret. A host never noticed it, even after a receiver had rejected the chunk.
- **Cause.** Hosts checked their own memory and decoder only with XXH3.
- **Measured,** in CPU-seconds per GiB, with chunks of 1 and 4 MiB, three runs each on a shared machine: XXH3 0.04-0.08, with a seed 0.04-0.07, CRC-32 0.21-0.36, BLAKE3 0.20-0.23.
- **Rejected.** A secret seed would pass the test, but only moves the weak words: an accidental fault stays as likely to collide. CRC-32 costs as much as BLAKE3.
- **Fix.** Each pass of the background check hashes another eighth of the chunks with BLAKE3. So does a relay for a rejected chunk, and the agent for a whole version that an engine has copied, before it reuses the slot.
- **Cost.** The check uses 0.3% of a core instead of 0.2%, so that it finds a bit flip as soon as before. Evicting a copied version takes 0.15 more CPU-seconds per GiB.
- **Still open.** A rebuilt chunk is checked with XXH3, so such a change is served for up to eight passes, and `fetch` can write it. BLAKE3 would add 0.2 CPU-seconds per GiB to a sparse update that takes 0.08,
  and 27 at 140 GB (extrapolated), where P4 and P7 have no margin. [A change just after that check](changed-slot-bytes.md) would still be served.
- **Tests.** `test_recheck_finds_a_change_that_keeps_the_checksum`, `test_relay_reports_a_rejected_chunk_that_keeps_its_checksum`, `test_copy_of_changed_bytes_does_not_outlive_its_slot`; the expected failure `test_host_detects_every_change_of_two_bytes`.
