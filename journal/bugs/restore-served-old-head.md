# Restored origins served the backup's head although the archive had later versions

**Found by** two model-run testers, of the storage and of operations, on real processes.

**Symptom.** After the documented restore, workers went back from version 7 to 2, streams ended with
`version_evicted`, and log reads lacked published versions, until the origins had read the archive.

**Cause.** A replica became active after recovery from its peers. The import of entries and revocations
ran afterward. A new cluster had the same interval, and listed the revocations before its claim.

**Fix.** The import is the last step of recovery. It writes no entry, so a full storage does not block it.
A replica with an empty log also imports before it reads its peers, because recovery takes an empty log
to have no leases. The origins of a new cluster import only after all have read each other; otherwise the
last one would find entries, assume unknown leases, and delay the first publish.

**Cost.** An origin that starts during a storage outage, or after another cluster has taken over the archive, neither
votes nor answers. If a majority does so, admission stops within a lease.

**Tests.** In `tests/storage/test_archive_consistency.py`: `test_restored_origins_answer_only_after_they_have_read_the_archive`,
`test_a_restore_of_an_empty_log_assumes_that_hosts_have_leases`.
