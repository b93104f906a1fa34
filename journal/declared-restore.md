# A restore is declared

## The problem

Restoring a backup meant copying it over every origin. The origins could not know that, so the code inferred it afterward from
checkpoints, recovery incarnations, epoch grants and the epochs of earlier entries. A design review labelled 19 bug files as caused by that inference
(model-labelled), and 11 of them called themselves the remainder of an earlier fix. The worst case stayed open. In the review's
measurement, a learner that had committed versions 3 to 5 published other weights as version 3, without an error, and a worker went from 5 to 2.

The earlier proofs that no fix exists assumed that the operator may not say that a restore happened, and that the system may not refuse.

## The design

`weightcast restore` writes one new directory: a new `cluster_id`, and one entry that serves the backup's head under a number that the operator declares.
The existing `cluster_id` checks then fence old publishers, old disks and old sessions, with no further rule.

### How to skip numbers

| Option | Result |
|---|---|
| One no-op entry for each skipped number | The review's prototype. A skip to 100,000 took 3 s (measured there), so a million would take 30 s and 100 MB of memory on each origin (extrapolated), and recovery would copy 22,000 pages. Every reader must filter them |
| A first version for each cluster, and a second log for the older ones | Not built. Every read of an old version would need a second path |
| **One entry with `skipped_count`** | The command took 0.93-1.13 s for a skip of 0, 0.81-1.04 s for a million and 0.87-1.02 s for 10^12, and the log had 12,288 bytes each time (measured, three runs each, a 70 KB backup, load average 86) |

The gap costs a binary search where there was an array index. The array of versions replaces the array of epochs. An acceptor refuses
any gap that the cluster's settings do not prescribe. The first run of the test with 10^12 found one caller that paired a range of numbers with its
entries, so that test and the one with real processes keep the number: a loop over skipped numbers cannot finish.

### Where to wait for the old leases

A cut-off host admits a lost version until its lease ends, so the new head must stay invisible for one lease.

| Option | Why not |
|---|---|
| Each origin waits while its head is the restore's entry | Stateless, but every later cold start before the first publish is then an outage of one lease |
| A deadline in the stored state | It needs a clock that survives a reboot |
| Rely on the empty majority to hold the cluster until `init` | One origin, or two, have no empty majority |

The directory is pending until `init` clears that, and `init` waits one lease after every address has answered. An interrupted `init` waits again.
The first publish then waits a second lease, because recovery finds no lease table. Skipping that needs proof that no origin was active under the new identity,
which an old copy of the pending directory would falsify. It costs 60 s once, so it stays.

### `init --accept-data-loss`

An online variant would have to verify a head, drop sessions and change the identity inside several running processes. It needs `--next-version` anyway, so
old commands break either way. It now refuses and names `restore`, which takes a surviving directory as its backup. With an archive URL the storage has
every version, so the option still works there and `restore` refuses.

### A restore of an archive's storage

A review returned the storage to a copy from version 2 after version 5. Hosts stopped, but the next publish was version 3 again, and no command could skip.

| Option | Result |
|---|---|
| `restore --archive-url`, offline | Not built. The operator would need the storage's credentials, and nothing would show that the origins have stopped, so the wait for the leases would have no start |
| The new origins propose the entry through Paxos | Not built. Hosts would see the old head first, and acceptors would have to allow gaps |
| **`init --next-version`: the first origin appends the entry before the new cluster claims the archive** | The origins import it like any archived entry. Paxos and the ownership rules are unchanged |

The record takes the number that the new cluster has registered, so of two concurrent commands one fails. It has no generation, so the next claim treats its predecessor as unknown:
a backup's heartbeats can say `stopped` although a later generation has run. That costs a second lease and 7 s, once.

A record's number was its version plus the count of claims. After a skip, a reader falls back to a listing and a binary search, and an archive without one pays nothing.

### A log that the backup lacks

With named models, a log can be newer than the backup, omitted from it or empty in it. It has no entry to serve as N, and a review found that it counted from 1 again.

| Option (reasoned, not measured) | Result |
|---|---|
| An entry without content in each log | A model that does not exist yet has no log, and every reader would have to handle a head without weights |
| The operator lists the lost models | Nothing records a model that is newer than the backup, so nothing could check the list |
| **`min_next_version` in the cluster's settings** | Every model inherits it. The first publish skips to it with `skipped_count`, through Paxos. Publishers and acceptors compute the number from equal settings, so one slot still has one number |

Hosts take no lease on an empty log, so the skip waits for none. With an archive URL the number is also an empty object, which later clusters inherit. That replaced the agent's search for a skip in the log.

### Revocations and a missing head

A restore can serve, as N, a head V that was revoked after the backup. `revoke V` then succeeded while workers served the same weights. Revoking N with it is impossible,
because the head cannot be revoked, so `revoke` refuses while the head has the same upload. That includes ordinary rollbacks. It reads the head again after it has decided the rollbacks in progress.

### Refusing an undeclared restore

| Evidence of a copy | Why not |
|---|---|
| Device number | It changes at a remount |
| Change time | It changes with `chown`, which Kubernetes runs on a volume |
| Inode number | File systems reuse it at once after a deletion, and some do not keep it across a mount |
| **Birth time** | It misses block-level snapshots and overwrites in place. A file system without one skips the check |

Recovery stores the birth time with its result, so a copy counts as a lost disk until it has recovered. The existing rule, that a majority of
lost disks stops the cluster, does the rest. The model checker's scenario `undeclared_restore` (1,265 states) passes with the rule, and finds a read that misses a chosen entry without it.

Witnesses cover what birth times miss. A publisher and an agent each remember one entry, and stop if the log lacks it. My first rule let an agent follow any new `cluster_id`, as it
does for a new cluster. Then a `--next-version` that is too low would take it backward. The settings therefore name the first cluster of the lineage, and the number of the last restore.

## What each change gains by itself

| Change | Gain |
|---|---|
| New identity and skip | No reused number. An abandoned disk is another cluster's |
| Wait in `init` | Without it, the simulated paused host admits a lost version after the restore (`restore_waits_for_no_lease`) |
| Birth times | Copied directories are refused even if no process has survived |
| Witnesses | A survivor neither goes backward nor reuses a number after a block-level rollback |
| `restore` verifies the head | An origin stores an entry when it learns it, as the model checker assumes, and no vote waits for weights |
| Host tables only with the last page | Recovery reads them once, instead of twice for every 45 entries. The review measured 44 MB per peer for 900 versions at 10,000 hosts; I did not repeat that |
| One history in the fault checker | P3 and P5 apply across a restore. The checker had split the history into branches, each excused outside its own time |

## Wrong guesses

- **Keeping the backup's corrupt packs.** Their intact chunks seemed worth having. But the empty origins retried them forever, and `/health` stayed 503. `restore` now reads every pack, and drops the corrupt ones from its copy.
- **Dropping all retention marks.** Every version of a full archive would be protected again for `max_pin_seconds`, which refuses publishes. The first protected version stays true, so it is kept. Pins and ages are dropped.
- **Real birth times in the simulation.** They travel in recovery's messages, so two runs of one seed had different traces. The simulation numbers them.
- **Cleaning up after a failed `restore`.** A reviewing model killed the command and followed the manual's next step. The directory looked empty, `init` created a new cluster, and a worker went from version 3 to 1. The staging directory now stays as a marker, which an origin refuses.
- **Treating every new `cluster_id` without a lineage as a new run.** The same review returned an archive's storage to an older state, and a worker went from 5 to 2. Clusters with one archive URL now share a lineage.
- **Falling back to the newest intact version.** An origin that had the last entry but not yet its weights lost a confirmed version, with only a warning. The command now fails, and names the `--head-version` to pass.

## Not done

Origins cannot notice that a storage has returned to an older state; only surviving hosts and publishers do. Without an archive URL, hosts still follow a plain `init` on empty directories from version 1, as a new run needs.

Birth times on NFS, Lustre and overlay file systems are untested. So is a real remount; the check reads no device number. The largest restored backup had 1.5 MB of packs, or 4 MiB versions in the fault tests.
