# One `untag` removed a tag twice

**Found by** reading the registry's consensus for what many concurrent callers change, and shown by `benchmarks/limits/untag_applies_twice.py`.

**Symptom.** `weightcast untag best` was cut off from the origins after its removal had become visible. Another client set `best` to version 2, which was confirmed, and made 32 other changes.
When the link returned, the command removed the new tag and exited with 0. With 10 other changes the tag stayed. That breaks linearizability, and releases a version that a confirmed tag keeps.
Moves and `config set` use the same proposer. An adapter's publish on a new base makes two changes of the base's tags, so 16 adapters suffice.

**Cause.** A proposer that misses the replies to its accept phase runs another ballot, and applies its change again unless the value names it. The value names only the last 32 proposers (`RECENT_PROPOSER_COUNT`).

**Fix.** A proposer remembers the IDs of each value that it has changed. Its own ID would precede those, so a later value that has one of them, and lacks its own, does not include the change.
If a full list has none of them, the outcome is unknown, and the call raises `OperationTimeoutError`, which has always meant that. The list has 256 IDs, or 8 KiB in each vote; its format is unchanged.
The first version kept every attempt until the call ended, and 10 of about 960 contended calls then failed as unknown. An attempt is now forgotten once a later value is chosen without it.
The script keeps the later tag with 32 other changes (exit status 0) and with 300 (the error).

**Test.** `test_unconfirmed_change_never_applies_twice` and `test_lost_attempt_is_forgotten_once_a_later_value_is_chosen`.
