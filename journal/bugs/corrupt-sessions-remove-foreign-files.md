# A corrupt session file took an operator's backup with it

- **Found by:** a model-run tester of the origins.
- **Symptom:** an origin that started with a corrupt `sessions.sqlite3` also removed `sessions.sqlite3.backup`.
- **Cause:** it removed everything that matched `sessions.sqlite3*`.
- **Fix:** it removes the four names that SQLite creates. Every other removal in `src/` was read: each names its file exactly, matches a generated name, or stays in a directory that the process created.
- **Cost:** none.
- **Test:** `test_corrupt_file_is_removed_without_foreign_files`.
