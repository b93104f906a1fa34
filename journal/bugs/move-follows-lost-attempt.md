# A move of a tag could succeed without moving it

**Found by** a tester who read the registry's consensus. It was not shown on real processes.

**Symptom.** `tag --move` would return with the tag on its old version, and leave its temporary tag behind.

**Cause.** `commit_tag` finished the move only if its last attempt had added the temporary tag. That attempt can build on a concurrent `untag` that is never chosen, while an earlier attempt is.

**Fix.** The chosen value decides: the move is finished whenever it has the temporary tag.

**Test.** `test_tag_moves_if_an_earlier_attempt_than_the_last_is_chosen`, which injects the lost attempt.
