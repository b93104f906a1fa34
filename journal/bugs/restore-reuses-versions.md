# A restore of every origin reuses version numbers and loses revocations (open)

- **Found by:** a model-run reader of the manual, which calls it a limit.
- **Symptom:** without an archive URL, a restore of all origins loses the later versions, revocations, request IDs and session deletions. Numbers are used again, and a host that is cut off admits on a lost version until its lease ends.
- **Why no fix is possible:** take two runs that agree up to a backup. In one nothing else happens. In the other the cluster publishes and revokes, those clients and hosts then stop or are cut off, and every disk is restored. The origins and all that they can reach have the same state in both, and the first run must go on with the next number. So the second does too. Likewise, the cut-off host sees the same as in an outage of the origins, through which it must admit.
- **Options that were considered:**
  - Hosts as witnesses. They have only the fleet token, which must not change the log, and they may be the ones that are gone.
  - Skipping numbers after a restore. Origins cannot know how many, and the log has no gaps.
  - Treating a missing lease marker as a restore. A crash or a reboot looks the same.
- **What was fixed around it:** a rolled-back lease table is no longer trusted ([saved-leases.md](saved-leases.md)), so from version 5 on, no number is reused while a cut-off host still admits. A disk from before the restore cannot fork the log ([abandoned-disk-forks-log.md](abandoned-disk-forks-log.md)). State outside the origins prevents the loss of versions and revocations: use an archive URL.
- **Tests:** `test_restore_of_every_origin_reuses_no_version_number`, `test_restore_of_every_origin_keeps_a_revocation` and `test_host_that_is_cut_off_stops_admitting_at_a_restore`, as expected failures.

## Second examination

Origins could sign each revocation with the publish token, so that a surviving host can return it without being trusted. That helps only if a host survives, and only after it
has reconnected. If the revoked version is the restored head, the fleet would serve nothing, although the manual promises that it serves that head.
A signed entry could return in the same way, but not the lost entries before it, nor weights that no host holds, and the log has no gaps. Neither was built.

## Proofs for the three tests

Each compares the test's run R with a run N that has no restore. In N, every origin loses power at the moment of the backup and restarts.
A snapshot keeps inodes and times, and wall clocks may not matter, so the origins start from equal disks and empty memory in both.

| Test | What N requires | Why R must do the same |
|---|---|---|
| Version numbers | The next publish gets the backup's head + 1 (LOG-1) | The new learner knows nothing, and the old one sends nothing more. So R gives that number a second time |
| Revocation | Version 1 stays usable (B3) | `revoke` has returned and sends nothing more. The origins get equal messages, so they report no revocation |
| Cut-off host | The host admits through 73% of its lease while it reaches no origin (LOG-7) | It receives no message in either run, so it admits in R too. Origins could stay inactive until its lease ends, but then also in N, which ends admission on every connected host |

Survivors cannot close the gap. A run in which one is slow equals, until it speaks, a run in which it has died, where the origins must not wait for it.
Even when it speaks first, what it knows is not enough:

| Survivor | Knows | Why the origins cannot use it |
|---|---|---|
| Agent | Its head's entry, a few versions' weights, the revoked numbers | Unsigned, any holder of the fleet token could raise the head or revoke (SEC-1). Signed, it lacks the entries and weights between the backup and its head (LOG-1, P2). A revocation of the restored head contradicts OPS-1 |
| Gateway | Version numbers and digests | The same, without weights |
| `Publisher` | Its last entry and those weights | It may write, but could only fill the lost numbers with other weights, which is the reuse itself. It sees no revocation when it is made |
