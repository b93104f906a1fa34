# An origin that was cut off removed a pinned version from the storage

**Found by** a model-run checker of the fix that made retention count pins, on real processes.

**Symptom.** An origin that reached the storage but not the cluster removed a version that an open session pinned.

**Cause.** It learned new versions from the storage, but pins only from its peers and the hosts.

**Fix.** Before each removal, an origin reads the pins from a majority, and removes nothing without one.

**Cost.** One round among the origins per removed pack.

**Tests.** In `tests/storage/test_object_retention.py`: `test_an_origin_without_a_majority_removes_no_version`.
