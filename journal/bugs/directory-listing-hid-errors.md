# A directory's listing omitted files whose `stat` failed

**Found by** a tester's script, `spec_directory_listing_hides_errors`.

**Symptom.** `fetch latest` returned an older version, and `audit` passed a revoked one, both with status 0.

**Cause.** The library drops an entry from a local listing after any error of `stat`.

**Fix.** `Bucket` lists a directory with `os.scandir`, and skips only a file that no longer exists. An origin's own archive directory is no longer listed with `glob`, which hides a PermissionError.

**Test.** `test_directory_listing_fails_if_stat_fails`.
