# `tag --move` could raise "there is no tag 'moving…'" after it had taken effect

- **Found by:** reading the code. It was reproduced only with a mock of the log.
- **Symptom:** that error, although the tag named the new version.
- **Cause:** an attempt that set the tag directly can be chosen after a later attempt has planned a temporary tag. `commit_tag` handled only the opposite order.
- **Fix:** it uses the temporary tag only if the chosen value has it, or if every attempt added it.
- **Test:** `tests/publisher/test_tag_attempts.py`.
