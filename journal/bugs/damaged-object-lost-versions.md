# One changed byte on storage lost up to 32 versions

**Found by** a model-run review of the project's own journal, where it was listed as a limit. The false reports were a lead of a model-run tester of the storage.

**Symptom.** After a changed byte or a lost object, no version of that chain could be fetched, audited or reloaded, including those acknowledged afterward.
A lost index of a full copy made the origins remove its segments as unfinished. A pack that a peer was removing was logged as corrupt.

**Cause.** The storage held the only copy, nothing read it, and nothing wrote it again.

**Fix.** Origins scrub the storage and repair what they find. A delta can be subtracted, so any later version of the chain yields the lost chunk: one on a host,
or the full copy that the learner writes once the chain is known to be damaged. The origin verifies the result against the chunk table and stores it raw,
beside the segment. Indexes are rewritten from the origins' caches, and that of a full copy also from its upload's.

| Rejected | Why |
|---|---|
| Read the chain before each commit | A whole version through three origins, on the critical path |
| Rewrite the damaged segment | It needs the same bytes from the encoder, which another release or zstd may not give |
| A full copy of the damaged version | The whole version through one origin, for one chunk |
| Divide the scrub and report damage to the peers | The finder repairs alone, and passes that begin at different chunks find damage as early |
| Let hosts write | They have no credentials. The origin downloads from them, and trusts only the digest |

A model-run checker of that fix changed a byte on MinIO's own disk. MinIO then breaks off the response, which the scrub took for an outage.
A read that fails twice with a server or I/O error, while another object is readable after each attempt, now counts as damage. Throttling and timeouts do not.
A wrong verdict on a payload costs one full copy or one raw chunk. For an index, see [unread-index-removed-bases.md](unread-index-removed-bases.md).

Still lost: a chunk with no source, such as one of a dense version that no host holds, unless [parity](changed-byte-lost-dense-version.md) corrects it.

**Cost.** By arithmetic, each origin reads a chain once at 64 MiB/s, and then at most 9 MiB/s. Origins hash each payload that they send from the storage.

**Tests.** `tests/storage/test_object_repair.py`.
