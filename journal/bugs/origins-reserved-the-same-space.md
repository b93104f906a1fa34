# Five origins with the default limit filled a disk that they shared

- **Found by:** a model-run tester of [the fix that caused it](disk-filled-during-a-publish.md). Reproduced with the accounting alone, on disks of 29 to 44 versions.
- **Symptom:** publishes raised `InsufficientSpaceError`, and no origin dropped a version.
- **Cause:** each origin counted three versions of the same free space in its peak, below which it drops nothing. The five peaks exceeded the disk.
- **Fix:** origins tell each other which file system they use. With the default limit, each reserves at most its share of the free space. An origin on its own disk reserves as before.
- **Cost:** on a shared disk with fewer than three free versions for each origin, another program's files can again cost the rest of that reservation. `OriginProgress` has one more field, with a default.
- **Limit:** origins on different machines do not recognize one network file system.
- **Tests:** `tests/archive/test_shared_disk.py`.
