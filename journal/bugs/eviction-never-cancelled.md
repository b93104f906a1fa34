# An eviction continued after its slot was no longer needed

**Found by** the run at 140 GB.

**Symptom.** All slots were full at an activation, so the host began to hand off a version. An older one drained first, but the hand-off
continued, and left a pinned version with one holder. When that died, its requests needed a reload of minutes.

**Cause.** Neither the host nor the worker could take an eviction back.

**Fix.** The host cancels an eviction that is not urgent once the version fits again, and gives up a drained backup copy to make it fit.
The worker then cancels its remaining hand-offs and accepts the version's requests again. In a replica, the leader completes a hand-off
that a member began, but every host keeps the files.

**Cost.** A drained version's backup copy is dropped in favor of a version with requests.

**Test.** `test_eviction_is_cancelled_when_another_version_drains_first`.
