# XXH3 misses some changes of two words

- **Found by** a model-run review of the journal.
- **Symptom.** A constructed change of two bytes leaves a chunk's checksum equal. It needs two 32-bit words of the weights that relate to XXH3's secret. A host never noticed it, even after a receiver had rejected the chunk.
- **Cause.** Hosts checked their own memory and decoder only with XXH3.
- **Measured,** in CPU-seconds per GiB, with chunks of 1 and 4 MiB, three runs each on a shared machine: XXH3 0.04-0.08, with a seed 0.04-0.07, CRC-32 0.21-0.36, BLAKE3 0.20-0.23.
- **Rejected.** A secret seed would pass the test, but only moves the weak words: an accidental fault stays as likely to collide. CRC-32 costs as much as BLAKE3.
- **Fix.** Each pass of the background check hashes another eighth of the chunks with BLAKE3. So does a relay for a rejected chunk, and the agent for a whole version that an engine has copied, before it reuses the slot.
- **Cost.** The check uses 0.3% of a core instead of 0.2%, so that it finds a bit flip as soon as before. Evicting a copied version takes 0.15 more CPU-seconds per GiB.
- **Second fix.** Agents, `fetch` and `audit` also hash each rebuilt chunk with BLAKE3 before it counts as verified. So do an origin that rebuilds a chunk, and a rank that writes a full copy.
- **Its cost,** on a shared machine. Rebuilding 1% deltas in one thread rose from 0.16 to 0.34 CPU-seconds per GiB, and with the kernels from 0.20 to 0.35 (medians of five).
  In `benchmarks/update_cost.py --agent-count 2`, two alternating runs each at a load average of about 80, an agent's CPU-seconds per 256 MiB rose from 0.11 and 0.10 to 0.18 and 0.17 if sparse,
  and from 0.30 and 0.27 to 0.30 and 0.36 if dense. Raw chunks cost no more.
- **P4 and P7, extrapolated.** A host with 8.75 GB of a 140 GB model needs 1.2 to 2.4 more CPU-seconds, on eight cores. On a saturated core the deadline stays, so a dense update of 256 MiB takes
  0.2 to 0.4 more points of throughput, where P7 had almost no margin. The size limit of sparse updates falls by a quarter. Throughput was not measured.
- **Simulated.** `busy_host_recovery` slows a host until a rebuild without BLAKE3 takes half of a publish interval, so it now takes all of it. One of 400 seeds then missed the bound on convergence; that seed passes with [the later pacing fix](agent-burst-hid-saturation.md), possibly by its timing alone.
- **Left with XXH3.** The publisher's check of its encoder, but [not that of its base](base-damage-kept-checksum.md). [A change after a host's check](changed-slot-bytes.md) is another bug.
- **Tests.** `test_recheck_finds_a_change_that_keeps_the_checksum`, `test_relay_reports_a_rejected_chunk_that_keeps_its_checksum`, `test_copy_of_changed_bytes_does_not_outlive_its_slot`; `test_host_detects_every_change_of_two_bytes`,
  `test_delta_on_a_changed_base_fails_although_the_checksum_matches`, `test_fault_of_the_decompressor_fails_although_the_checksum_matches`, `test_full_copy_gets_no_chunk_that_only_has_the_right_checksum`.
  Two forgeries that only the table digest used to show are now rejected on arrival, so they moved to `test_wrong_payload_that_its_row_names_is_rejected`.
