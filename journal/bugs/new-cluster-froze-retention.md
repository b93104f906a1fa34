# A cluster that continued an archive removed nothing for `max_pin_seconds`

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** after `init`, 6 of 13 publishes raised `InsufficientSpaceError` on a storage with 125% of the limit.
- **Cause:** the versions' ages were only on the previous origins' disks.
- **Fix:** origins also write them to the storage, and a new cluster adopts them. As in a [restart](restart-freezes-retention.md), the time without a process counts only within one boot.
- **Limits:** an earlier release has not written them.
- **Cost:** each origin writes one small object after each publish.
- **Tests:** `test_a_new_cluster_keeps_the_ages_of_the_versions`.
