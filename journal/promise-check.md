# The promise check of release 0.2.0

Someone who had not written the code listed the promises, read the checker for excuses, and recorded real processes under load while nodes failed.
No run gave a wrong answer or lost a confirmed version. The check found seven defects, one of which left confirmed versions out of backups.

To repeat it, as root and with `$MINIO_SERVER`: `python -m tests.faults.promise_check /tmp/run`. It runs ten campaigns with new seeds.
One whole run took 561 s and 3,500 CPU-seconds (measured).

## The promises, and how each was checked

| Promise | Check |
|---|---|
| One version per output, also for an adapter and its base | Every received token is recomputed from the checker's own weights, in aborted and resumed outputs too |
| Durable publication | Publish results, log reads and fetches agree in real-time order. A version that may be pinned can be fetched |
| Monotonic versions; bounded staleness | Each worker is probed 10 times a second. For adapters, each gateway's answers are compared |
| Timely updates | No worker has 30 fault-free seconds without a version, and every worker must serve the head after each six rounds of faults |
| Explicit aborts; request completion | Every response is whole or has a documented code. A gateway's abort needs a cause in the schedule |
| A session or resume token works only on its own model | The load sends them to other models, and alters resume tokens |
| Revocation | No token follows a confirmed revocation |
| Restore: no number is reused, and requests on lost versions end | 17 restores under load, each with one paused and one dead host |
| Tags are linearizable, and keep their version | New: one client moves, removes and reads tags, and fetches their versions, also from archives at their limit |
| Storage faults lose nothing | New: MinIO behind a proxy that refuses, stalls, resets, repeats or delays requests, or drops replies, during the other faults |
| Every server recovers | New: at the end, every origin must be healthy, and every gateway must serve the head |
| A backup restores what was confirmed | An experiment, below |
| No model publishes below `--next-version` | By hand, on disks and on storage: a new model's first version at 10^12, then tags, rollbacks, replaced origins, a whole restart, and a second restore or a takeover |

**Not checked here:** steady throughput, which needs an idle machine; live changes of `max_pin_seconds`; `wait_for_fleet`; real engines; and, on real processes under load,
a full storage, takeovers and restores of several models. The simulation has the full storage and the takeovers.

## Runs

Measured on 16 cores that other work shared, at load averages of 100 to 260. Each run has its own seed. The code changed between runs, as defects were fixed.
An outage of the storage counts as two faults.

| Campaign | Runs | Faults | Finished outputs | Recomputed tokens | Versions | Failed runs |
|---|---|---|---|---|---|---|
| `models`: two models and two adapters | 4 | 294 | 111,331 | 1,361,477 | 1,432 | |
| `storage-models` | 4 | 194 | 52,781 | 682,062 | 744 | Defect 3 |
| `storage-limit`: engines that hold one version | 3 | 163 | 23,565 | 341,620 | 254 | |
| `ranks`, on storage | 2 | 79 | 27,627 | 362,986 | 98 | |
| `one-version`, four runs with TLS | 5 | 268 | 47,782 | 723,783 | 605 | Defects 2 and 7 |
| `one-version-replicas`, with restores | 4 | 263 | 37,816 | 534,556 | 586 | |
| `replicas` | 3 | 196 | 11,888 | 114,182 | 561 | |
| `restores`, on five origins | 2 | 121 | 23,614 | 281,285 | 255 | |
| `archive-limit` | 3 | 212 | 34,544 | 430,063 | 411 | |
| `reload`, with unloadable versions | 3 | 129 | 31,344 | 426,192 | 366 | |
| All | 33 | 1,919 | 402,292 | 5,258,206 | 5,312 | 3 |

Four simulated campaigns ran with eight new seeds each, and 598 faults. One run failed, through defect 4.

A second checker, which shares no code with `tests/faults/`, ran twice. With an archive URL it accepted 7,055 records, and noticed eight planted errors.
On three replicas that hold one version, it flagged 8 of 4,473: one documented refusal of `revoke`, and seven stalls of over 10 s. Old versions outnumbered the two holders there, so turns probably explain the stalls.

## Defects

| | Defect | Fix |
|---|---|---|
| 1 | A backup by the manual's procedure could lack confirmed versions | `weightcast sync`, below |
| 2 | An agent exited if its plan changed while it cancelled a reload. It used state from before an `await` | It starts its step again |
| 3 | A rollback on storage timed out while the learner published every second. Its hold covered one number, which a publish took first each time | A hold covers every lower number too, so a repeated one names a number ahead of the learner |
| 4 | A rollback waited for its whole timeout on a superseded cluster whose origins had restarted. They answered `NotReadyError` | Ballots, holds and dials of named models get `ArchiveTakenOverError`. The first fix covered only ballots, and a new seed found the holds |
| 5 | With TLS, corrupt packets in a handshake failed a publish with `AuthenticationError`. The checker excused any error during a fault of the learner | Only a refused certificate, or a server without TLS, is that error. The checker never excuses it |
| 6 | `restore` accepted a `--next-version` below that of the backup's own restore, if the models that had used it were omitted. Found by reading | It refuses |
| 7 | A rollback loses every race if its six round trips take longer than the publish interval. At a load average of 260, one lost to 22 publishes | **Open.** Its error now names the cause. An origin would have to append the entry itself |

### Backups

`/health` permits an origin to be 3 s behind, because a majority suffices to commit. The experiment paused one of three origins during a publish of 16 MB, resumed it,
and followed the manual: wait for `/health`, stop it, restore its directory. **12 of 12 backups lacked the confirmed version. With `sync`, 0 of 12 did** (measured).

| Option | Why not |
|---|---|
| `restore` adopts the accepted entry | That entry may never have been chosen, and the origin may have accepted nothing |
| A stricter `/health` | It would fail after every publish |
| An origin catches up on SIGTERM | It delays every restart, cannot report a failure to the operator's script, and does not help a snapshot |
| **`weightcast sync ADDRESS`** | Chosen. It reads each model's head, revocations and tags from a majority, and waits until that origin has fsynced them and the weights |

## Excuses that remain in the checker

- A request's abort is accepted if a majority of origins, or its gateway, had a fault at any time during it. In these runs that hid little: gateways returned no `worker_lost`,
  and `version_unavailable` only in campaigns with restores. In the two such runs that were read, the messages named lost versions.
- A total outage of the storage counts as a fault of every origin. Intermittent errors excuse nothing.
- Faults follow each other so closely that few workers have 30 fault-free seconds. Some activations took up to 43 s, on engines that hold one version.
- A refusal for lack of space is accepted if every base that an adapter has ever used could fill the archive. A base that is never released would pass. Tagged versions count too.
- The campaign's restore tries each origin's copy until one has the head, so it does not test the manual's procedure. `tests/support/restore.py` does.

The recent changes to the simulation's checks were read too. The excuse for bases is the only one that they added. The one changed timeout lets a revocation confirm, which makes its check stricter.

## A keeper whose agent restarts

Admission enforces monotonic versions and bounded staleness by itself, so the version that a keeper asks its agent to lease can cost only time.
A keeper names its fallback to a restarted agent only if it has itself failed on the head. If only other workers have, its lease rises to the head, and it serves nothing until a version loads.
That is now a [known issue](../docs/known-issues.md), as are a hung planner's `/health` and a single worker that gives old requests no turn.

## The repetition

At `ad14ee44`, after the fixes above and those to the broadcast, `python -m tests.faults.promise_check` passed all ten campaigns with new seeds: 776 faults, 161,521 outputs and 2.0 million recomputed tokens.
At `3e682e00`, after two fixes to a keeper's lease, all ten passed again: 722 faults and 1.9 million tokens.
