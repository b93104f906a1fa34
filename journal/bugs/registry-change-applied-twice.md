# One `untag` removed a tag twice

**Found by** reading the registry's consensus for what many concurrent callers change, and shown by `benchmarks/limits/untag_applies_twice.py`. **Open.**

**Symptom.** `weightcast untag best` was cut off from the origins after its removal had become visible. Another client set `best` to version 2, which was confirmed, and made 32 other changes.
When the link returned, the command removed the new tag and exited with 0. With 10 other changes the tag stayed. That breaks linearizability, and releases a version that a confirmed tag keeps.
Moves and `config set` use the same proposer. An adapter's publish on a new base makes two changes of the base's tags, so 16 adapters suffice.

**Cause.** A proposer that misses the replies to its accept phase runs another ballot, and applies its change again unless the value names it. The value names only the last 32 proposers (`RECENT_PROPOSER_COUNT`).

**Possible fix.** Count the changes in the value. A proposer that has sent an accept, is not named, and finds more than 32 changes since, cannot know its outcome, and must say so.

**Test.** `test_change_applies_once_although_many_others_precede_its_retry`, an expected failure.
