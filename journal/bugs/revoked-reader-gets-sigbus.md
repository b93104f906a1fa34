# A revoked reader gets SIGBUS on a tmpfs that fills later (open)

- **Found by:** the project's list of known issues.
- **Cause:** the agent frees the pages of a file that a smaller model cannot reuse. A read through a mapping allocates them again, which fails on a full tmpfs.
- **Tried:** never freeing them. The test then passes, but `test_paused_loader_keeps_its_version_until_revoked` fails: a paused reader keeps a version's memory beyond the host's bound.
- **Why the agent cannot have both:** a mapped page either stays allocated, or needs free space at its next read. A tmpfs reserves space only by allocating
  pages, and only the reader can replace its own mapping.
- **Not fixed:** the memory bound protects every process on the host. The crash also needs a full file system, and ends only a reader whose result is invalid.
- **Test:** `test_revoked_reader_survives_a_smaller_model_and_a_tmpfs_that_fills_later`, an expected failure.
