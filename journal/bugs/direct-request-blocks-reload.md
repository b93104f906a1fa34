# A direct request blocked a reload for which gateway requests waited

**Found by** the retention planner's author, who listed it as not done.

**Symptom.** A host was to reload a version into the slot of one that it had handed off. A direct request on that one kept the slot, and
the waiting requests aborted, although the fleet had a slot for each version (P8).

**Cause.** A reload never took the slot of the next download, and only a committed version could end a request that cannot move.

**Fix.** The plan names the reloads for which training requests wait. Such a reload does not wait for evictions, and takes the last slot. If there is none for 10 s, the
evicting version with the fewest requests is evicted at once. Reloads for idle sessions and evaluations do neither.

**Cost.** Such a direct request ends with `version_evicted` one publish earlier, or after those 10 s. The next version is not staged.

**Test.** `test_requests_that_cannot_move_do_not_block_an_awaited_reload`.
