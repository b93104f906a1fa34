# A served version's number was given to other weights

**Found by** a model-run tester of the storage, on real processes with MinIO.

**Symptom.** The storage failed between an upload and its log record. Workers served version 3, the job
stopped, and the next cluster on the same URL published other weights as version 3 and removed the first.

**Cause.** Origins announced an entry as soon as a majority had accepted it, but a new cluster continues
from the archived log. Only `publish` waited for the record.

**Fix.** With an archive URL, an origin reports a chosen entry as undecided to hosts and readers until
it has seen the record on the storage, and accepts no entry whose parent lacks one. Votes still name the
entry, so Paxos is unchanged. The publisher's wait for the record now compares the entry's digest, and ends
with `PublisherFencedError` if another cluster's claim has taken the record's number.

Reporting the previous head as decided instead would keep reads available. But one origin may already
have seen the record and announced it, and a read from the other two would then go back.

**Cost.** Hosts activate a version one write to the storage later. If an outage begins between the commit
and that write, log reads wait until it ends: `versions`, `rollback`, `revoke` and starting agents. Running
hosts keep their leases and serve the previous version.

**Tests.** In `tests/storage/test_archive_consistency.py`: `test_no_client_sees_a_version_until_its_entry_is_archived`,
`test_another_entry_of_the_same_version_is_not_confirmed`, `test_a_publish_whose_record_a_new_cluster_has_taken_is_fenced`.
