# An engine kept a copy of changed bytes for good

- **Found by:** the manual, which listed it as a limit.
- **Symptom:** an engine that copies its weights, and a keeper above all, went on serving a slot's changed bytes if the slot was reused before the background recheck reached it.
- **Cause:** the copy's pin is detached at the eviction, and after that nothing can revoke it.
- **Fix:** the agent compares a copied version with its checksums before it evicts it, while the pin is still attached. Rejected: hashing in the worker after each load. It has only the BLAKE3 digest, and the time would count as out of service at every reload. **Still open:** tokens between a change and its detection. Preventing those needs a check of every byte at every step; journal/host-integrity.md lists the ways to block the write that were tried.
- **Cost:** such an eviction takes one XXH3 pass longer, on up to 8 paced threads.
- **Test:** `test_copy_of_changed_bytes_does_not_outlive_its_slot`.
