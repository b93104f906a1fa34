# `sync` succeeded while the origin lacked a tagged version

- **Found by:** a model-run tester of the operator's tools, on real processes. The second cause was found by reading.
- **Symptom:** an origin had dropped a version that its peers stored. `tag` and then `sync` succeeded, and the restored cluster had the tag without its weights.
- **Cause:** `sync` checked the registry's ballot, but listed the missing versions from a set that only periodic work refreshes. An origin that had heard from no peer since its start also took a tagged version for lost.
- **Fix:** the origin refreshes the set for each check, and confirms nothing until it has recent replies from enough peers to form a majority. One of those stores each tagged version.
- **Cost:** `sync` can take one more poll, 0.5 s.
- **Tests:** `tests/archive/test_sync.py`.
