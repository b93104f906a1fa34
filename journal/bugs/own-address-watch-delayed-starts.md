# The watch for a copy at the same addresses kept healthy origins inactive

- **Found by:** a model-run tester of [that fix](copy-at-the-same-addresses.md), which caused it.
- **Symptom:** after a reboot of all origins, they stayed inactive for 31 s on a full storage, and without end on a read-only one. An origin whose list had another order took a peer for a copy.
- **Cause:** each step of the watch wrote a probe. The heartbeat was chosen by index, but the lists were compared as sets.
- **Fix:** this watch writes only once it has seen a copy, and only a heartbeat with the same order counts.
- **Cost:** a copy at the same addresses is not refused on a read-only storage, nor with a reordered list.
- **Tests:** `test_origin_starts_after_a_reboot_on_a_storage_that_refuses_writes` and `test_origin_with_a_reordered_list_takes_no_peer_for_a_copy`.
  The test of a replacement recognized a watch by its probe. It now changes the heartbeat, so that a watch refuses the origin.
