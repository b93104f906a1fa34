# The audit exited with 0 for an external output of the neighboring version

- **Found by:** the project's own sensitivity benchmark.
- **Symptom:** 0 of 48 outputs were rejected under the next version at learning rates up to 1e-4, and the exit status was 0.
- **Cause:** an output within the logprob tolerance counted as passing. One RL step changes logprobs by less than a server's kernels and batching do, so no tolerance separates the two.
- **Fix:** such outputs give the new exit status 5. Only exact verification gives 0.
- **Cost:** a program that audits external outputs must accept status 5.
- **Test:** `test_output_within_the_tolerance_is_not_verified_and_exits_with_5`.
