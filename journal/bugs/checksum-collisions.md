# XXH3 misses some changes of two words (open)

- **Found by** a model-run review of the journal.
- **Symptom.** A constructed change of two bytes leaves a chunk's checksum equal. It needs two 32-bit words of the weights that relate to XXH3's secret.
- **Cause.** Hosts check their own memory and decoder with XXH3. Bytes from other processes are verified with BLAKE3.
- **Considered.** BLAKE3 everywhere. Over 1 GiB in chunks of 1 MiB it took 0.27-0.30 CPU-seconds, and XXH3 0.09-0.16 (three runs on a shared machine).
  At the same CPU share, the scan of resident bytes would be two to three times slower, so every ordinary bit flip would be served that much longer, in order to detect one double fault in 2^32.
  A rebuild of 140 GB would take about 20 more CPU-seconds (extrapolated), where P4 has no margin. The change was not made.
- **Test.** `test_host_detects_every_change_of_two_bytes`, an expected failure.
