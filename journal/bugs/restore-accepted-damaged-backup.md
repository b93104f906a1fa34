# `restore` accepted a backup with a damaged write-ahead log or missing protected versions

- **Found by:** a tester of the operator's tools.
- **Symptom:** one changed bit in `log.sqlite3-wal` lost two versions, a tag and a revocation. Missing files lost a kept and a protected version. `restore` exited with 0.
- **Cause:** SQLite ignores every frame after an invalid one, as after a crash. `restore` expected a pack only for a tag.
- **Fix:** without `--drop-damaged-versions`, it refuses two or more commits among the ignored frames, a log that ends before the durable version in `retention.json`, and a missing protected or kept version that those marks list as stored.
- **Cost:** the marks have an inventory. A first fix inferred it from the head and the protected range, and so refused the intact backup of an origin that was refilling, or was killed before it saved a learned entry.
- **Not detectable:** damage within the last transaction, which looks like a crash; the loss of the oldest protected versions, which looks like a drop after the marks were saved; and, in the backup of an earlier release, whose marks have no inventory, a missing untagged version or a truncated write-ahead log, which look like a refill and a crash.
- **Test:** `tests/models/test_damaged_backup.py`.
