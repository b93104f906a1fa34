# A version whose delta did not rebuild was acknowledged

- **Found by** the project's own fault tests, and listed as a limit until a model-run review of the journal called it lost data.
- **Symptom.** `publish` succeeded, no host served the version, and `fetch` failed for good. It took a payload or a row of the chunk table that
  changed after the encoder's check, or a kernel that computed a wrong digest or accepted a wrong delta.
- **Cause.** The proof of the committed rows ran after the commit, and used the same kernels as the encoder.
- **Fix.** Each chunk is proved before it is sent, with the archive's numpy decoder and the hash libraries. A chunk that fails is sent raw. The proof
  keeps a copy of the row. After computing the digests to commit, each rank compares its rows with those copies, and the ranks compare
  their digests. The pass after the commit is gone. The encoder's numpy path already was such a proof, so only kernels' deltas are decoded twice.
- **Rejected.** A rebuild by the origins before the commit: 110 to 150 MB/s, and with object storage they would carry every byte.
- **Cost.** Measured with 1% of 1 GiB changed, at a load average of about 25 on 32 cores, one run of `benchmarks/publish_latency.py` each:
  the median `publish` took 0.48 to 0.83 s by kind of input, against 0.19 to 0.54 s. The proof takes 0.66 s of CPU time per GiB. `publish_async` returns
  before it starts, so its upload no longer overlaps the comparison. A version whose tensors move, or whose chunks shrink, is encoded without kernels.
- **Tests.** `tests/publisher/test_payload_proof.py` and `tests/archive/test_base_proof.py`. The fault checker no longer excuses such a version.
