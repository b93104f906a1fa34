# `restore` accepted a backup with a damaged write-ahead log or missing protected versions

- **Found by:** a tester of the operator's tools.
- **Symptom:** one changed bit in `log.sqlite3-wal` lost two versions, a tag and a revocation. Missing files lost a kept and a protected version. `restore` exited with 0.
- **Cause:** SQLite ignores every frame after an invalid one, as after a crash. `restore` expected a pack only for a tag.
- **Fix:** without `--drop-damaged-versions`, it refuses two or more commits among the ignored frames, a log that ends before the head in `retention.json`, and a missing version that those marks protect or that an unchanged `keep_every` keeps.
- **Cost:** a backup of an origin that had not yet copied a recent version needs the declaration too.
- **Not detectable:** damage within the last transaction, which looks like a crash; the loss of the oldest protected versions, which looks like a drop after the marks were saved; and a missing multiple of a `keep_every` that `config set` chose, which may have been dropped earlier.
- **Test:** `tests/models/test_damaged_backup.py`.
