# Simulating a whole cluster

## Problem

The log had a model check and a simulation, and the broadcast had a simulation. Nothing ran the
steps between them together from a seed: upload, commit, staging, slots, admission, retention,
hand-off, sessions and reload. The fault harness runs them on real processes, but it cannot replay a
failure, and it cannot stop a process between two given system calls.

## Options

Only the last was built, so the others have no figures.

| Option | Why not, or why |
|---|---|
| Drive the state machines from one scheduler, as the log's simulation does | Only the planner, the eviction rule and the log are free of I/O. `Host`, `Updater`, `Executor` and `Dispatcher` are coroutines, so the simulation would restate the code whose order is in question |
| One asyncio loop with virtual time, inline executors and a fake broadcast | It removes the threads: pack writers, streams, the worker's link and the publisher. Cancelling tasks is not a crash, because `finally` blocks run. Every fake is a seam that a refactoring breaks |
| Replace the operating system under the unmodified processes | Chosen. It needs no seam, and it reuses the fault harness's clients, workload and checker as they are. The cost is speed |

Each simulated thread is a real one that runs only while the kernel has selected it; greenlets would
have added a dependency. `threading.Lock`, `socket.socket`, the selector and the clocks are replaced,
and the standard library's conditions, futures and asyncio transports run on those. Files, `flock`
and SQLite are real, on tmpfs. A killed process's threads are never selected again, so each run is a
forked process that exits without unwinding them.

## Determinism

| Source of variation | Remedy |
|---|---|
| Sets of tasks, connections and generations, ordered by address | Their hashes are counters in a simulation |
| Sets of addresses, ordered by `PYTHONHASHSEED` | Three production loops are sorted |
| A real thread's exit, which overlaps the next thread | Real threads never exit; they are reused |
| The garbage collector's finalizers | It is off |
| The temporary directory's name, in error messages | Every path starts with `/proc/self/cwd` |

The trace hash covers the time, the event count and the content of every received segment. CI compares it for two short
campaigns under two values of `PYTHONHASHSEED`.

Seed 203 of `transfer_campaign` once gave another hash in 1 of 15 runs. The most probable cause is the reaper process of
`fetch`: `Popen.wait` polls it in real time, and sleeps in simulated time between polls. Another branch took the reaper out of the
simulation, and was merged four minutes before the difference was noted. Without that merge, one forced extra poll changes this
seed's hash; with it, nothing is polled. The difference did not recur unforced, in 30 runs without the merge and over 70 with it.

Starting a real process now fails the run. `concurrent.futures.wait` locks futures in the order of their addresses; that was not
the cause, but they are numbered now. Another allocator and `MALLOC_PERTURB_` changed nothing. Modification times and inode numbers are still real.

## Speed

Measured on a 32-core AMD EPYC virtual machine with a load average of 35 to 70. One campaign of 259,000
events took 48 CPU-seconds on four cores and 35 pinned to one (one run each), because a thread switch then wakes no
other core. Over 250 campaigns, a simulated second cost 0.32 CPU-seconds and an event 82 µs. A profile
has no hot spot: the simulator is about a quarter, and asyncio and the production code are the rest.
So CI gets two short campaigns, and the depth comes from forced schedules of about 0.5 CPU-seconds each.

## CPU time and pacing

Simulated code takes no time, so the pacer would never pause. `processor.py` charges an agent for its
bytes, and the kernel blocks the thread for that long and subtracts it from the idle time in the machine's
`/proc/stat`. The real `Pacer` and `monitor_cpu_load` read those. A saturated host has no idle time.

| Work | ms per MiB | Rounded from, per 256 MiB |
|---|---|---|
| Receive, hash and copy; send | 1.2; 0.3 | 0.35-0.45 s for a minimal relay. The split is a guess |
| Rebuild with the checksum | 0.2 | 40 ms |
| Checksum alone | 0.04 | 11 ms |

Campaigns multiply these by 4 or 8, so that a chunk of 256 KiB costs what a read of 1 or 2 MiB does. The
invariant is P7's budget: at most 15% of a saturated host's cores in every window of 1 s. It exempts
urgent updates, and the 1.1 s in which two samples notice a change. The model gives the agent priority over
inference and omits the event loop and interrupts, so it checks the rule, not the real throughput.

## Chunk sizes

Shrinking the chunk constants would have been cheaper, but the digest's leaves depend on them, so the models
grew to 6 MiB instead: 25 chunks when dense, 2 when sparse. A chain needs deltas in both sizes, so every
third sparse update also rewrites 40% of the elements (`weights.py`). A token reads 2 KiB, which
would miss most wrong bytes at that size, so every slot is compared with the learner's weights at its commit.

Most faults of `campaign` meet an idle data path. `transfer_campaign` has no requests, and starts each
fault during a publish. It also waits for the head in half of its rounds, because a later version hides a stall.

## What it found

| Finding | Found by | Fix |
|---|---|---|
| An origin with an old or empty disk answered session reads once its first copy attempt had ended, even if that failed. With the other holder down, a deleted session ran again | Suspected from the code, shown by `deleted_session` | It applies the log's recovery rule, and `/health` waits for it |
| An origin could acknowledge a deletion, lose it and catch up before a second one stored it. The session ran again | Suspected from the code, shown by `overlapping_deletion` | The writer confirms on the same connections: one more round trip, no fsync |
| A corrupt `Sec-WebSocket-Key` made a worker log a traceback | A random campaign | Status 400 |
| A chunk that moved to the parent that had declined it was never requested, and waited 2 s for the resubscription | `agent_restart`, 10 of 10 seeds | A declined assignment no longer counts as subscribed |
| An origin declined every receiver once it had sealed a dense update, because the pack had no deltas | The same trace | A pack lacks deltas only if the publisher sent some |
| An origin rebuilt a whole window of an upload in progress, and read chunks that had not arrived | Reading the code | It rebuilds one chunk |
| A finished upload kept scratch files until a garbage collection | The check for leaked descriptors, in 4 of 50 campaigns | The sink is closed |
| The agent's own CPU time counted as idle, so it still took 44% of a core 1.1 to 2.1 s after inference had returned | Suspected from the code, shown by `inference_during_update` | It counts only up to 8 times the idle time |
| An origin that finished an upload after the publisher had left kept a peer's corrupt row for good | Suspected from the code, shown by `corrupt_row` | Each pack is compared with its entry |

Two alarms were the simulator's own. Agents shared one builder of expected weights, and NumPy's lock let
the kernel switch threads inside it. And the simulated thread pool kept a failed future in its own
traceback, which looked like a leaked descriptor.

Left as it is: a worker reports its pins every 0.125 to 0.25 s. If the only requests on a version are
younger than that when the next one is activated, every host takes the version for unused and evicts
it. They then wait for a reload. The `handoff` schedule showed this with publishes 0.13 s apart.

## Sensitivity

Each of 45 injected defects is detected by one of 28 schedules. Random campaigns are much weaker. Before
the data path was rebuilt, ten of the defects ran for four seeds each:

| Defect | Seeds that detected it |
|---|---|
| A staged version is served; a resumption repeats a token | 4 each |
| A fenced publisher takes another epoch | 2 |
| A worker leaves the deadline to its agent; the archive drops a base | 1 each |
| A revocation is not checked; a restarted agent serves its disk; a lost version is not reloaded; hosts hand a version to each other; sessions are answered before catching up | 0 |

No random campaign found either session bug, in 121 runs of the code that had both. Hosts that hand a
version to each other cost only a reload, which no promise forbids, so its schedule counts reloads.

A first version of the archive's schedule, with space for 8 dense versions, detected neither of its
defects. It now has space for 5, and publishes more deltas.

## Where each interleaving is checked

The names are those in `tests/support/log_defects.py` (L) and `tests/simulation/defects.py`. Those
marked U are detected by a unit test, which CI runs with the defect.

| Rule | Defects |
|---|---|
| Recovery at every start | L: `old_disk_votes_without_recovery`, `recovering_replica_counts_itself`, `recovery_skips_*`, `recovery_proceeds_after_timeout`; unmatched replies have a test of their own |
| Confirmation; unique ballots and incarnations | L: `no_confirmation_after_*`, `ballots_repeat`, `incarnations_repeat` |
| Reading the head; unknown outcomes | L: `head_is_highest_chosen`, `accepted_entry_is_served`, `unknown_outcome_is_a_failure` |
| Bytes before the entry | L: `entry_before_content`. `entry_is_accepted_without_its_bytes`, `bytes_of_an_undecided_entry_expire`, `origin_is_healthy_before_its_refill`, `unnamed_upload_never_expires` |
| Fencing | L: `lower_epochs_propose`, `epoch_is_granted_twice`, `first_round_is_reused`. `fenced_publisher_takes_another_epoch` |
| The archive keeps what may be pinned | `archive_drops_*` |
| A download finishes; no herd | `outpaced_host_never_finishes`, `late_chunks_are_never_moved`, `subscriptions_are_never_repeated`. U: `stalled_hosts_all_fall_back_to_an_origin` |
| Every byte is verified | `*_is_not_compared*`, `recheck_does_not_revoke`. U: `rebuilt_chunk_is_not_verified` |
| Deltas | `origin_stores_a_delta_without_its_base`, `chain_joins_deltas_of_different_chunk_sizes` |
| Pacing | `streams_are_not_paced`, `pacing_ignores_*`, `own_cpu_time_counts_as_idle_time` |
| Staging | `staging_evicts_a_version`, `staged_version_is_served`, `staged_version_is_kept_after_another_wins` |
| Slots and the exclusive lock | `download_is_not_counted_as_a_slot`, `slot_is_refilled_without_the_exclusive_lock`. U: `two_agents_share_a_directory` |
| A restarted agent; a paused worker | `restarted_agent_drops_pinned_versions`, `restarted_agent_trusts_its_slots`, `paused_worker_blocks_its_host`, `revocation_is_not_checked_before_a_token` |
| Pins vanish with a dead worker | None: the kernel does it. `test_pins_vanish_with_a_killed_process` checks it |
| The planner | `hosts_hand_a_version_to_each_other`, `lost_version_is_not_reloaded`. U: `second_copies_outrank_distinct_versions` |
| Hand-offs | `attempts_are_not_numbered`, `resumption_*`, `pin_age_restarts_at_a_handoff`. U: `handoffs_start_together`, `burst_keeps_the_handoff_window`, `evicting_host_accepts_a_resumption` |
| The lease | L: ten defects. `origin_ignores_leases`, `worker_leaves_the_deadline_to_its_agent`. U: `admission_is_checked_before_the_pin`, whose test was missing |
| Admission after a restart | `worker_trusts_a_stored_admission_record`, `restarted_agent_serves_its_disk` |
| Commits count only from an origin | U: `agent_believes_any_commit_notice` |

## A tightened timeout

The drain after the last fault may take 60 simulated seconds, where it first had 300. The clients' and
gateways' own timeouts are longer than 60 s, and would otherwise end a stall before the check saw it.
