# Over a storage link below 4.5 MB/s, a dense publish never finished

- **Found by:** a model-run tester, on real processes with MinIO behind a 3 MB/s link (`spec_slow_storage_link_never_publishes.py`).
- **Symptom:** a publish of 272 MiB stored no segment, whatever its `timeout_seconds`.
- **Cause:** the library's `timeout` covers a whole request. Sixteen writes of 16 MiB shared the link, all ended at 60 s, and all began again. Full copies, indexes and every read had the same kind of limit.
- **Fix:** the bucket's timeout is now the library's `read_timeout`, which each received part of a body restarts, so a read never loses progress.
  The library reports no progress of an upload. So a write of 256 KiB or more gets twice the duration of the slowest of the last 32 writes of a similar size.
  A write that times out counts only if the storage then answers a listing, so an outage raises nothing. The limit is 64 times the timeout: about 70 kB/s for a rank.
- **Rejected:** a timeout from an assumed minimum rate is the same guess at another value, and delays the retry of every stalled request. Fewer concurrent writes still fail below 0.3 MB/s, and leave full copies and reads as they were. A multipart upload leaves parts that no listing shows.
- **Cost:** a `Publisher` loses its first 60 s on such a link, and 120 s more below 2.2 MB/s, and so on. A large write that times out in an outage reports it one timeout later.
  A storage that stalls writes and answers listings raises the timeout, so a stalled write can outlast that stall by the stall's length. `AWS_READ_TIMEOUT` now replaces the timeout, also with a longer one.
- **Test:** `tests/storage/test_slow_link.py`.
