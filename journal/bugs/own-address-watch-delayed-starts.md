# The watch for a copy at the same addresses kept healthy origins inactive

- **Found by:** a model-run tester of [that fix](copy-at-the-same-addresses.md), which caused it.
- **Symptom:** after a reboot of all origins, they stayed inactive for 31 s on a full storage, and without end on a read-only one. An origin whose list had another order took a peer for a copy.
- **Cause:** each step of the watch wrote a probe. The heartbeat was chosen by index, but the lists were compared as sets.
- **Fix:** this watch writes only once it has seen a copy, and a heartbeat counts if its own list has this origin's address at its index. A first fix required the same order, and so missed a reordered copy, as another tester found.
- **Cost:** a copy at the same addresses is not refused on a read-only storage.
- **Tests:** `test_origin_starts_after_a_reboot_on_a_storage_that_refuses_writes`, `test_origin_with_a_reordered_list_takes_no_peer_for_a_copy` and `test_copy_at_the_same_addresses_in_another_order_is_refused`.
  The test of a replacement recognized a watch by its probe. It now changes the heartbeat, so that a watch refuses the origin.
