# An origin's own log stopped its uploads

**Found by** a model-run tester, on real processes. It was a regression from the fix of [the full disk](full-disk-dropped-old-versions.md).

**Symptom.** An origin was alone on its disk, with `--archive-limit-bytes` equal to the disk's size. Once the archive was full, every publish raised `InsufficientSpaceError`.

**Cause.** The log's growth lowered the archive's capacity below its peak. That counted as another program's space, for which no version is dropped, although the reserve for the logs was unused.

**Fix.** The archive can refill its peak while a quarter of the reserve stays free. It still grows only while all of the reserve does.

**Left.** With such a limit, uploads are refused once other files, the log included, have grown by three quarters of the reserve: 192 MiB on a disk of 4 GiB or more.

**Test.** `test_growth_of_the_log_stops_no_upload_if_the_limit_is_the_whole_disk`.
