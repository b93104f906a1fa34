# Fault testing

## Problem

The promises P1-P8 concern the whole system, and each part had been tested only by its author. The
harness in `tests/faults/` was written separately, from the design and the public interface. It runs
real processes, and judges them only by what clients sent and received.

## Decisions

| Choice | Reason |
|---|---|
| The checker has its own engine, weights and safetensors reader | A bug shared with `weightcast audit` would otherwise cancel out |
| Weights are a function of two integers, and the log maps a version to its `request_id` | A history stays small (about 450 bytes per request) and can be checked on another machine |
| One clock, on the driver | A request is admitted after it is sent, so "sent after X was seen" proves P3 and P5 violations without synchronized clocks or tolerances |
| Health comes from the fault schedule | The system's own membership view would excuse its own mistakes |
| Learners are separate processes | They can be killed, paused and partitioned. A crash point counts calls and replies, so new protocol steps are covered without a list |
| Packets are corrupted by nftables on veth devices | The test kernel has no netem, and veth does not verify TCP checksums, so the byte reaches the process |
| Safety mechanisms are patched out by a wrapper entry point | The product has no switch that could be left on |
| P7 is reported but enforced only on request | On a busy machine the ratio is noise: 0.35 to 0.94 across campaigns |

Recomputing tokens on four threads gained little: a run with 4.0 million tokens took about 250 s in
all, and one with 3.7 million on one thread about 270 s, under different load. The checker uses one.

## Failures found in the system

Until the second check (below), no run showed a wrong token, a lost or changed version, a version that
decreased, or admission beyond the lag. The failures were of progress. Each is fixed.

| Found by | Failure | Cause | Regression test |
|---|---|---|---|
| Reading, before the first run | A corrupt byte between worker and gateway could change a token (P1) | Their link was authenticated, but its frames had no MAC | `corrupt_packets_change_no_output` |
| Scenario | An acknowledged session expired when all origins restarted | Sessions were only in memory | `whole_cluster_restart_keeps_the_log_and_sessions` |
| Scenario | A traceback on SIGTERM of an origin during a publish | Handlers outlived the archive's thread pool | `origin_and_gateway_faults` |
| Campaign, after 105 and after 15 faults | A restarted agent never served again, and logged nothing (P4) | It adopted three versions with no current one. Only versions older than the current one could be evicted, so the head never got a slot | `agent_restarts_behind_the_head_with_every_slot_pinned` |
| Campaign | Requests were aborted while 3 of 7 hosts retained versions that no client had used for 30 to 110 s (P8) | Sessions that no client held stayed open and outranked running requests. The first guess was a refused creation, and a test confirmed that case. The run itself had no loss of quorum at that time: there the planning origin had restarted and missed the deletions | `refused_sessions_hold_no_slot` |
| Reading, while tracing that | A deleted session could run again (P6) | An origin that had missed the deletion and an empty one formed a majority | The checker's session rule |
| Scenario, intermittently | The only request in a 6-host fleet was aborted for lack of a slot (P8) | Demand for a version lasted 3 s after its request had ended, and a refusal took 1.5 s, so hosts reloaded versions for requests that were already aborted | `publish_burst` |
| Scenario | An origin that started on a full disk never refilled its archive | The default archive limit was computed once, at start | `restart_on_full_disks` |
| Campaign, and a scenario on 4 cores | An assertion failed in an origin: the upload "has a writer" | A refill began between an upload's check and its creation of the writer | `whole_cluster_restart_keeps_the_log_and_sessions` |
| Scenario, on 4 cores | One flipped byte stopped an origin at every start | A corrupt SQLite `user_version` was taken for a newer format | `origin_starts_with_a_corrupt_database_header` |

The stuck agent is the lesson: every scenario passed with it, because none restarted an agent at a
moment when all three slots were full. The random campaign reached that state within minutes, twice.

## Failures of the tests

| Test | Mistake | Replacement |
|---|---|---|
| The P8 rule | It reported 12 aborts in three runs. It counted pins only at the instant of the abort, and omitted direct requests and aborted requests whose version the client never saw. All of these occupy slots | It counts them, and takes the peak over the last second, since the planner learns by heartbeat. Sessions whose creation got no response count too. This is a weaker rule; it then found both P8 failures above |
| `slot_is_needed_while_a_request_runs` | It expected one long request to be evicted, but a host may retain one old version forever | Five requests on five versions |
| `paused_worker_emits_nothing_from_a_revoked_slot` | On 4 busy cores, its 6 s request ended before the pause | Requests that never end |

## Runs

Measured on a 32-core AMD EPYC virtual machine shared with other jobs (load average 10 to 60; over
600 during part of the last two). Every random campaign is listed. The schedule depends on the seed; the interleaving does not repeat.

| Seed | Origins, hosts, model | Faults | Finished outputs | Result |
|---|---|---|---|---|
| 1 | 3, 8, 4 MiB | 105 | 48,063 | Stuck agent; sessions that held slots |
| 2 | 3, 8, 4 MiB | 15 | 22,049 | Stuck agent; outputs not checked |
| 3 | 3, 8, 4 MiB | 82 | 21,424 | Clean, on a copy with a workaround for the stuck agent |
| 4 | 5, 6, 16 MiB | 86 | 29,850 | The same |
| 5 | 3, 8, 4 MiB | 218 | 101,351 | No violation; the "has a writer" assertion |
| 6 | 3, 10, 64 MiB | 107 | 36,458 | Clean |
| 7 | 5, 10, 4 MiB | 128 | 72,033 | Clean |
| 8 | 3, 8, 4 MiB | 210 | 103,479 | Clean |
| 9 | 3, 5, 24 MiB | 126 | 35,183 | Clean |
| 1 | 3, 8, 4 MiB | 248 | 101,510 | Clean, at commit 4210232 |
| 11 | 5, 10, 64 MiB | 108 | 64,989 | Clean, at the same commit |

The host-failure schedule ran twice; `docs/guarantees.md` has the second, worse run. The first had
maxima of 4.0 s (kill), 7.2 s (pause) and 7.5 s (partition). Their worst throughput windows during an
update were 43% and 53% of steady state, with saturated workers, faults every 12 s and other jobs on
the same cores. A run without faults (paced inference, 4 hosts, 64 MiB, load average 10) gave 88%.
Only that last figure is a usable check of P7, and it is a single run.

## Second check

A reader who wrote neither the system nor the harness repeated the check on commits `ae7a2dc` and
`e9a849a`, whose sources differ by the protocol version number and one deleted, unused property. Reading
the data path found three bugs that no campaign had reached. Each test failed before its fix.

| Failure | Cause | Fix | Regression test |
|---|---|---|---|
| **Wrong tokens under a correct version and digest (P1)** | Only admission waited for the agent. A worker that restarted first pinned a resumption's version straight from the directory. Slots are not fsynced, so after a power loss a record can outlast its weights | A pin needs the record of an agent that this worker has reached, and an agent listens only after hashing its slots. Until then resumptions get `version_unavailable` | `worker_that_starts_before_its_agent_resumes_nothing_on_unverified_files` |
| An agent exited on an assertion | A lagging origin announced, as staged, a version that the restarted agent had adopted but never seen as the head | Such a notice is dismissed | `lagging_origin_announces_a_resident_version_as_staged` |
| A download requested a verified chunk forever | A second delta was reserved before the event loop had handled the failure of the first, which then marked the chunk as missing | A chunk is reserved once | `delta_arrives_again_before_the_loop_handles_its_rejected_copy` |

The first attempt to show the P1 failure resumed through a gateway, and passed without the fix. The
resumption had to be sent straight to the worker. The campaign never does that, and it restarts a
host's processes together.

### Changes to the tests

The history of `tests/faults/` shows no changed seed, timeout or numeric limit, apart from the P8
rule. These changes were reviewed:

| Change | Verdict |
|---|---|
| The P8 rule | Too weak. Each abort without a label counted as another version, so a mass abort excused itself. Such a pin is now limited to the versions that P5 permits. The peak over 1 s remains |
| `slot_is_needed_while_a_request_runs` | It accepted one eviction in five, although the bound requires three. It now expects three |
| `paused_worker_emits_nothing_from_a_revoked_slot` | As strict |
| `gateway_lost` became an accepted code, and learners allow schema changes | As strict: P8 still applies to that code, and the schema changes add coverage |
| The newer-format tests set `application_id` with `user_version` | As strict. A newer release writes both; `origin_starts_with_a_corrupt_database_header` covers a change to one. A future migration must set both, or this release takes the file for corrupt |
| The publisher's tests bound encoded bytes instead of uploaded bytes | Not a fault test, but weaker: they no longer notice a chunk that is uploaded twice |

### Results

Measured on the same machine, at a load average of up to about 55. Every campaign is listed. None had a
violation, a traceback or an exit, and no `fetch` or log read failed.

| Seed | Commit | Origins, hosts, model | Faults | Finished outputs | Gateway aborts | Longest activation |
|---|---|---|---|---|---|---|
| 20 | `afa8760`, edited to use codec processes from 1 MiB, one per core | 3, 6, 24 MiB | 86 | 41,430 | 101 | 7.9 s |
| 21 | `ae7a2dc` | 3, 8, 4 MiB | 140 | 64,815 | 19 | 7.2 s |
| 22 | `ae7a2dc` | 5, 10, 64 MiB | 111 | 110,185 | 0 | 15.6 s |
| 23 | `ae7a2dc` | 3, 4 (8 workers), 24 MiB | 127 | 68,209 | 332 | 4.6 s |
| 24 | `e9a849a` | 3, 6, 16 MiB | 92 | 38,667 | 55 | 6.0 s |

Six aborts were `worker_lost`, while a gateway's packets were being corrupted; the rest were
`version_unavailable`. The histories also pass the original P8 rule, and a stricter one that does not
count the head version. Seed 20 is the only campaign that ran the decoder processes, which otherwise
start at 1 GiB.

The scenarios at `ae7a2dc` gave 91 passes and 3 failures. The three runs with a patched-out mechanism
did not start: the harness replaced `PYTHONPATH`, so their servers imported another checkout with
another protocol version. With that fixed, all 94 pass at `e9a849a`.

## Third check

The documents promised more than the harness ran or the checker required.

| Gap | Change |
|---|---|
| TLS, zones, an archive at its limit | A scenario each, and campaign options. Campaigns also cut off or kill a whole zone |
| `weightcast.Client` | A small process serves it over HTTP and is listed as a gateway, so every fault and rule applies. Inside the driver it could not have been killed or partitioned |
| `publish_async` | Every second publish of a campaign, with all tensors inverted as soon as it returns |
| A wrong base and a corrupt delta were tested only within one process | A scenario each. The learner corrupts a delta before its payload digest is computed, so relays forward it |
| No test established that an uncommitted version was completely staged | The learner stops between its upload and its log entry, and another takes the version number |
| Failed fetches, publishes and log reads were ignored, so losing a pinned version broke no rule | They need a fault that explains them. With an archive limit, the reader fetches the oldest version that may be pinned |
| P8 counted the head, which needs no retained slot, and a lack of slots excused any code, even `session_expired` | Neither does now. The unit test for unlabeled aborts expects a violation with one host fewer |
| P7's steady state included the time before the first token, which could lower its median | That time is omitted. `--only-updates` enforces P7 per version |

The campaign's added faults come from a second generator, so the CI campaign keeps its other faults.

P8's allowance of 1 s stays. None of the 104 `version_unavailable` aborts below needed it, but without
it the rule is unsound: the planner decides from heartbeats up to 0.5 s old, and a gateway reuses the
decision for 1 s, so a correct abort can follow the release of a slot. It is already below that sum.

Measured on 8 cores shared with other jobs, at a load average of 20 to 106 on the machine. Every
campaign is listed; each had two zones and one Python client. Seeds 31 and 32 preceded the stricter
availability and P8 rules, and were checked again with them.

| Seed | Origins, hosts, model | Options | Faults | Finished outputs | Result |
|---|---|---|---|---|---|
| 31 | 3, 6, 4 MiB | TLS | 96 | 9,520 | Clean |
| 32 | 3, 6, 4 MiB | Archive of 48 MiB | 92 | 19,312 | Clean; 63 publishes refused for space |
| 33 | 5, 4, 16 MiB | TLS, archive of 160 MiB | 111 | 8,121 | **One P4 violation: 31.0 s** |
| 34 | 3, 4, 64 MiB | `publish_async` | 72 | 23,104 | Clean |
| 35 | 3, 6, 4 MiB | All three | 119 | 9,909 | Clean |

In seed 33, at the peak of the load, a restarted agent finished nothing for 10 s while the head moved on,
then took 19.2 s for 16 MiB that its neighbor received in 5.4 s. The cause is not established. The pacer
allows 22 s from the start of each download, even on a host that refuses all work. But a recovering
origin, which is not paced, took 14 s, so the low-priority bulk threads may simply have been starved.
At the same load, `learner_death_at_each_step` exceeded pytest's 300 s in its final `fetch`.

`--only-updates` ran once, on those shared cores, and reported 61%, 107% and 32%. That shows only that
the mode fails a run. With TLS, uvloop in the driver sometimes logs `Fatal error on SSL protocol` for a
connection that is already closed. No server logged it, and six kinds of abrupt close did not provoke it.

## Fourth check

A model that wrote neither the system nor the harness reviewed the changes from `c89f0c9` to `dec323b`
(the pacer, log entry eviction, session recovery, layout reuse) and repeated the runs. Reading found one
bug, of progress. No campaign receives enough chunks to reach it.

| Failure | Cause | Regression test |
|---|---|---|
| After 524,288 chunks in its lifetime (60 versions of 140 GB), an origin would decode each delta version at the rate of the pacer's 22 s deadline, and so delay every sparse commit | Only agents record samples, and only a sample reset the count of unsampled chunks, which is subtracted from the allowance. That had limited only an origin's requests, until the pacer also came to limit decoding | `origin_is_never_paced_however_many_chunks_it_has_received`, which timed out before the fix |

### Changes to the tests

| Change | Verdict |
|---|---|
| The soak's rule for an encoder's shared memory | Changed after a failed run, but not weaker than before: encoders were not sampled at all. The bound is the right one, since an encoder maps only the publisher's files, whose growth is still checked. It misses a leaked mapping until the total exceeds the publisher's |
| The reference weights are drawn in place | As strict: old and new bytes were equal for 3 sizes and 6 contents |
| `test_pacing.py` | The unit tests of the deadline and of outstanding requests became a test of a real download, and a bound on the loss per second was added. One assertion has no successor: that half of the chunks are due at half of the deadline. `test_allowance_keeps_a_paused_download_on_schedule` restores it |
| The wire-format fingerprint changed without a new protocol version | Correct, as the mixed runs below show. The previous release logs one warning per `PausePushes`: 805 on three origins in 90 s with saturated hosts |
| The checker's availability and P8 rules | Stricter. No seed or limit was relaxed |

### Results

Measured on 5 cores per campaign, at a load average of up to about 80. Every campaign is listed. Seeds
41 to 44 ran at `8b2159c`, before the fix above, and seed 33 at `32bc9bb`. None had a violation, a
traceback or an exit. One `fetch` failed, while every origin was down.

| Seed | Origins, hosts, model | Options | Faults | Finished outputs | `version_unavailable` | Activation: p50, maximum |
|---|---|---|---|---|---|---|
| 41 | 3, 8, 4 MiB | | 123 | 54,628 | 35 | 0.4, 14.0 s |
| 42 | 3, 8, 4 MiB | TLS, archive of 48 MiB | 129 | 20,629 | 3 | 0.9, 9.3 s |
| 43 | 5, 6, 64 MiB | | 133 | 112,865 | 23 | 5.3, 23.4 s |
| 44 | 3, 20, 4 MiB | | 139 | 58,126 | 0 | 0.8, 8.7 s |
| 33 | 3, 8, 4 MiB | | 229 | 100,719 | 108 | 0.4, 7.0 s |
| 33 | 5, 4, 16 MiB | TLS, archive of 160 MiB | 122 | 20,993 | 51 | 0.9, 9.7 s |

The last row has the options of the run that violated P4 in the third check. The interleaving and the
load do not repeat, so it does not show that the new deadline removed that cause. In seed 43, 29% of the
downloads were paced, and the slowest activation is close to the pacer's 22 s.

Two runs moved a loaded cluster from `c89f0c9` to the new code and back, hosts first, and then restarted
all of it on the directories that the old code had written. One had the new publisher and saturated
hosts; the other had the old publisher and 90 versions, more than a replica keeps in memory. Their
26,061 outputs had no violation, a session survived the restart, and version 1 was fetched. Seconds
until three saturated one-core hosts served 64 MiB, from one run on a busy machine:

| Origins, hosts | Dense | Sparse |
|---|---|---|
| Old, old | 2.7-3.5 | 0.4-0.8 |
| Old, new | 12.2-13.6 | 2.4-3.6 |
| New, new | 9.3-10.7 | 2.0-2.8 |
| New, old | 9.1-10.6 | 0.5-1.1 |

A `SnapshotFactory` that reused its layout gave the same files as a new one for 3,200 random inputs:
numpy and torch, mappings and iterators, with changing dtypes, shapes, strides, ties and order.

The simulation passed seeds 0-99. It had passed 380 others at `a5f744a` and `3f0bc07` (7,470 faults).

## Fifth check

A model that wrote neither the system nor the harness reviewed `e3afc3f` (the pacer's weights), found no
bug, and repeated the runs at that commit. No test was changed. Every campaign is listed; they ran
concurrently, on 7 or 8 cores each. None had a violation, a traceback, an exit or a failed `fetch`.

| Seed | Origins, hosts, model | Options | Faults | Finished outputs | `version_unavailable` | Activation: p50, maximum |
|---|---|---|---|---|---|---|
| 51 | 3, 8, 4 MiB | TLS, archive of 48 MiB | 128 | 25,552 | 0 | 0.6, 8.0 s |
| 52 | 3, 20, 4 MiB | | 133 | 82,152 | 0 | 0.4, 8.0 s |
| 53 | 5, 6 (12 workers), 16 MiB | | 138 | 85,607 | 170 | 0.4, 8.8 s |
| 54 | 3, 4, 64 MiB | Saturating inference, one core per host | 133 | 21,893 | 95 | 5.2, 18.3 s |

Only seed 54 exercised the pacer much: 120 of its 242 downloads paused. Its gateways also refused 163
requests with `version_lag_exceeded`, as P5 requires when hosts fall behind the publishes.

**`--only-updates` failed with saturating inference.** It ran once in each mode, on the idle machine.

| Inference | `steady_p5_ratio` | Dense: worst 1 s | Dense: activation | Sparse: worst 1 s | Sparse: activation |
|---|---|---|---|---|---|
| Saturating | 0.91 | 88.7, **78.5**, **82.2**, 88.9% | 22.2-22.3 s | **82.6**, **83.3**, 94.2% | 2.9-6.8 s |
| Paced | 0.97 | 93.0, 96.4, 95.7, 95.5% | 9.3-11.4 s | 92.5, 93.4, 98.4% | 1.2-2.3 s |

With saturating inference, all 16 dense downloads ended at the 22 s deadline, so the deadline set their
rate and a larger weight cannot slow them further. They received up to 55 duplicate chunks (11% more
bytes). The mean throughput of an update was 93-106% of the steady median, and single seconds reached
121%. So the machine's own variation is about as large as the 15% that P7 allows, and one run cannot
separate it from the transfer's cost. The cause of the two sparse misses is not established.

## Sixth check

A model that wrote neither the system nor the harness reviewed `6208d52` (the window of pushes to a
host) and repeated the campaigns at that commit. No test was changed. They ran concurrently, on 7 or 8
cores each. None had a violation, a traceback or an exit. One `fetch` failed, while every origin was down.

| Seed | Origins, hosts, model | Options | Faults | Finished outputs | `version_unavailable` | Activation: p50, maximum |
|---|---|---|---|---|---|---|
| 61 | 3, 8, 4 MiB | TLS, archive of 48 MiB | 129 | 25,400 | 17 | 0.5, 7.9 s |
| 62 | 5, 20, 4 MiB | | 125 | 66,335 | 0 | 0.4, 8.3 s |
| 63 | 3, 3 (6 workers), 120 MiB | | 121 | 83,559 | 93 | 2.1, 9.8 s |
| 64 | 3, 4, 64 MiB | Saturating inference, one core per host | 135 | 102,699 | 32 | 5.2, 26.7 s |

Of the 26.7 s, the `publish` call took 19.5 s, under faults of the learner. The next three activations
took 23.3-23.8 s, with downloads that ran to the pacer's 22 s deadline. Three requests ended with
`worker_lost`, each while the packets of its worker or its `weightcast.Client` were being corrupted.
`--only-updates` was not repeated.

Seed 63 targets the change. It was first started with 128 MiB and stopped during startup, because that
size has only 17 sparse chunks (8 MiB each), and 120 MiB has 31. A further run with its options, 45 faults
and a log line per push had no violation either: 641 of 1,401 pushes of small deltas exceeded the old
window of 6, with up to 31 outstanding, and none of the 18,377 other pushes did.

The simulation passed seeds 0-99, with the same totals as at `e3afc3f`. Its versions have too few chunks
to reach the change.

Reading found no bug of safety or progress, and no new use of memory: a host never waited for a delta's
decoding before it acknowledged the push. It found one gap in pacing, which is not fixed. The window follows
the payloads that an origin received, not those that it sends, and a delta that has left the cache is sent
raw. With 65 MiB of a later version's deltas in the cache, a `Supply` pushed 48 raw chunks to one mock
host, where the limit was 6. The effect on throughput was not measured.

## Seventh check: other engines, ranks and restores

The campaigns had used only the stand-in engine, one publisher, a seed in every request and a minority of
old disks, so they missed wrong results elsewhere. A model that wrote none of the fixes extended the harness.

| Mode | Design | Alternatives |
|---|---|---|
| `--engine transformers` | A two-layer Llama in float64 numpy recomputes the logprob of every token to 1e-3, and the argmax of greedy ones. Sampled outputs that were interrupted are repeated with their seed and must agree | Running transformers in the checker would share its loader with the product. Copying the sampler's random draws would check an implementation, not a promise |
| `--engine process`, `reload` | The mock's function gives tokens and logprobs. A reloading server starts, and restarts, on weights that no version has. A server's fault excuses lag, but never a broken connection to its worker | |
| `--rank-count` | One record per rank. A definite failure on any rank contradicts a version on another, or in the log | One record per call would hide exactly that |
| `--restore-origins` | The history is split into one branch per restore, and the existing checks run on each. A request belongs to the branch that has its (version, digest) | A restore case inside every rule would have changed the rules for runs without one |
| `--omit-seeds` | Tokens are recomputed from the reported seed, which a resumption must keep. No seed may occur three times | Requiring distinct seeds fails by chance: 100,000 seeds of 31 bits have about two collisions |
| `--unloadable-versions` | The version lacks one tensor. A refusal by a healthy worker at most 3 behind is a violation, and `status` must give the cause within 30 s | |

The stand-in's sparse update flips the lowest bits, which float32 logprobs would not show. The other models
multiply each element by an odd constant first, so the same update redraws 1% of their values.

Three rules differ by design. A server that reloads in place has no slot for an old version, so P8 accepts its
abort unless a healthy worker still ran that version afterward. It also admits nothing during a failed reload,
for which it gets 10 s. After a restore, P4's 30 s start one lease later.

Agents now notice ordinary writes to a slot. The tests that model damaged memory therefore write through a
hard link and keep the modification time; otherwise they would no longer reach the checksums.

### The checker detects each fault

| Run | Result |
|---|---|
| The restore scenario at `bffed30` | 5,831 violations of P2 and 2 of P4; a campaign had 452 of P2 |
| `--omit-seeds` before random seeds | 580 violations |
| The unloadable scenarios before their fix | No cause in `status` on any engine; 661 and 669 needless refusals in process and reload mode |
| The engine and rank scenarios, every run | Each output of 8 tokens or more is given the previous version's label, and must violate P1 |

### Faults found

| Fault | Cause |
|---|---|
| After a restore, gateway requests on a lost version stayed open until `max_pin_seconds` | The first rules bounded only tokens, so the scenario passed, in 127 s. A rule now bounds the request's end too |
| In reload mode, good versions took 24.6 and 13.4 s, instead of 1.5 s, after a restore removed unloadable ones with their numbers | Load failures were remembered by number |

The first campaign with ranks drew no fault of a rank in 46 faults, so each cycle now has four.

Both were fixed. With the second fix, those versions took 0.9 and 1.1 s.

One violation came from the harness. On SIGTERM, the process that serves `weightcast.Client` dropped its open
session blocks, whose finalizers sometimes deleted the sessions without a record: in 1 of 8 stops, and in none
of 40 once it exits without finalizing them. No rule was changed. Seed 17 was then run again.

### Results

Measured on a shared 32-core machine, at a load average of up to about 55, with 3 to 6 hosts. Every campaign is
listed, except two clean trials of the mock modes and the two on unfixed code above. None had a traceback or an
exit. Seed 4 preceded the rule on a request's end, and had four requests that hung until `pin_timeout`.

| Seed | Commit | Modes | Faults | Versions | Finished outputs | Violations |
|---|---|---|---|---|---|---|
| 2 | `e6726f7` | standin, 3 ranks | 46 | 86 | 4,777 | None |
| 3 | `e6726f7` | transformers | 41 | 37 | 2,622 | None |
| 4 | `693bd22` | standin, restores, no seeds | 82 | 345 | 12,620 | None |
| 5 | `6e0edc7` | process, unloadable, no seeds | 64 | 124 | 11,385 | None |
| 6 | `6e0edc7` | reload, unloadable, no seeds | 71 | 121 | 10,224 | None |
| 7 | `6e0edc7` | transformers, unloadable, no seeds | 64 | 181 | 9,457 | None |
| 8 | `6e0edc7` | standin, 3 ranks | 43 | 125 | 18,110 | None |
| 9 | `7e9a69b` | process, restores, no seeds | 38 | 39 | 2,893 | None |
| 10 | `7e9a69b` | reload, restores, no seeds | 42 | 75 | 3,119 | None |
| 11 | `7e9a69b` | standin, restores, no seeds | 63 | 341 | 18,370 | None |
| 12 | `7e9a69b` | transformers, restores, no seeds | 42 | 90 | 4,776 | None |
| 13 | `d427d9a` | standin, no seeds, TLS, archive limit | 99 | 133 | 19,060 | None |
| 14 | `d427d9a` | standin, 3 ranks, restores | 46 | 260 | 11,735 | None |
| 15 | `d427d9a` | standin, restores, no seeds, 5 origins | 93 | 298 | 26,184 | None |
| 16 | `d427d9a` | reload, restores, unloadable, no seeds | 71 | 93 | 8,085 | None |
| 17 | `d427d9a` | process, restores, unloadable, no seeds | 64 | 112 | 6,992 | **One of P8, from the harness** |
| 18 | `d427d9a` | transformers, restores, unloadable, no seeds | 60 | 139 | 10,212 | None |
| 19 | `d427d9a` | standin, 3 ranks, restores, no seeds | 47 | 192 | 13,532 | None |
| 20 | `d427d9a` | reload, restores, unloadable, no seeds | 59 | 152 | 5,816 | None |
| 17 | `d427d9a` | process, restores, unloadable, no seeds | 64 | 107 | 6,413 | None |
| 21 | `d427d9a` | standin, restores, no seeds | 81 | 296 | 15,411 | None |
| 22 | `0c440b4` | process, restores, unloadable, no seeds | 47 | 62 | 4,509 | None |
| 23 | `0c440b4` | reload, restores, unloadable, no seeds | 40 | 54 | 3,699 | None |
| 24 | `0c440b4` | transformers, restores, unloadable, no seeds | 42 | 98 | 6,173 | None |
| 25 | `0c440b4` | standin, 3 ranks, restores, no seeds | 27 | 147 | 5,680 | None |

## Eighth check: the new data path

A model that wrote none of the new data path ported the harness to it and repeated the check.

| Hook | Change |
|---|---|
| Corrupt deltas | The publisher proves each delta, so a corruption before the proof never leaves it. There are now three stages: before the proof, between the proof and the payload's digest, and after both. Only the second publishes a version that does not rebuild; the checker excuses the `fetch` and P4 of that version alone, and requires the previous one to keep serving |
| `verification` | It disables the checks of payloads, rebuilt chunks, tables, packs and stored slots, and the background recheck |
| Leases | The harness's 2 s is below the minimum, so no run had a lease that follows the cadence. A scenario now uses the defaults, and campaigns take both bounds |

### Faults found

None gave a wrong output. Each was found by a scenario, and is fixed.

| Failure | Cause | Test |
|---|---|---|
| `publish` hung until its timeout when the origins ran out of space, or all restarted, in mid-upload | It asked for their state only once it had the digests, but its encoders wait for the origins | `origin_without_space`, `publish_outlasts_a_restart_of_every_origin_in_mid_upload` |
| Up to 1.86 copies crossed a slow link to a zone | See `late-chunks.md` | `about_one_copy_crosses_to_a_zone_of_eight_hosts` |
| After a restore, the log had a version that no archive had (P2) | A paused learner's commit taught the origins its lost predecessor | `restore_between_an_upload_and_its_commit` |

A campaign would have excused the first: its publishes time out after 20 s, and the checker accepts a failure
without 17 unimpaired seconds.

### Changes to the tests

| Change | Verdict |
|---|---|
| The simulation's `outpaced_host` got a slower link, a longer interval and 15 s instead of 10 s | Needed to detect its defect, but weaker. The first case passes, and is a schedule again |
| The process that serves `weightcast.Client` exits without finalizers | It also hid a failed start and leaked tasks. Both now raise |
| The simulation's model sizes, its renamed defects, and its P3 and P5 checks, which pause for one lease after a restore | As strict for runs without a restore |
| Rules for ranks, restores, seeds and unloadable versions; damage that keeps a file's metadata | As strict for the earlier modes |

### Results

Measured on a shared 32-core machine at a load average of 25 to 90, with two or three campaigns on 12 cores.
Every campaign is listed. None had a violation, a traceback or an exit. Three fetches failed, each of a version
that a restore had removed.

| Seed | Commit | Origins, hosts, model | Options | Faults | Versions | Finished outputs | Longest activation |
|---|---|---|---|---|---|---|---|
| 101 | `9da9550` | 3, 20, 8 MiB | One zone | 50 | 84 | 20,524 | 7.7 s |
| 102 | `9da9550` | 5, 4, 128 MiB | None | 62 | 85 | 21,835 | 10.2 s |
| 103 | `9da9550` | 3, 6, 4 MiB | TLS, archive of 48 MiB | 57 | 58 | 7,586 | 5.0 s |
| 104 | `dbe4e8d` | 3, 12, 32 MiB | One zone, 100 Mbit/s, leases of 2-20 s | 53 | 26 | 18,864 | 15.0 s |
| 105 | `dbe4e8d` | 3, 5, 16 MiB | 3 ranks, restores | 48 | 188 | 22,696 | 4.1 s |
| 106 | `dbe4e8d` | 3, 3, mock | process, restores, unloadable | 40 | 165 | 4,577 | 3.9 s |
| 107 | `0c70563` | 3, 4, mock | reload, restores, unloadable | 50 | 160 | 7,291 | 5.4 s |
| 108 | `f8a0b40` | 3, 4, 64 MiB | Saturating inference | 66 | 64 | 52,470 | 11.2 s |
| 109 | `f8a0b40` | 3, 10, 24 MiB | 200 Mbit/s, TLS, 3 ranks, archive of 400 MiB | 62 | 100 | 16,333 | 8.2 s |
| 110 | `f8a0b40` | 5, 24, 12 MiB | 100 Mbit/s, default leases | 75 | 64 | 21,904 | 14.6 s |
| 111 | `2e0b006` | 3, 3, Llama | transformers, restores, unloadable | 44 | 193 | 5,584 | 3.0 s |
| 112 | `f360154` | 3, 9, 96 MiB | One zone, 500 Mbit/s, leases of 1-10 s | 61 | 65 | 27,017 | 8.7 s |
| 113 | `f360154` | 3, 16, 8 MiB | TLS, restores | 52 | 165 | 11,327 | 5.1 s |

In seed 110 a publish timed out after 20 s on the lease of an agent that had restarted on an old directory,
so that it could not release its predecessor's lease. In seed 108, two publishes with a timeout of 5 s failed.
Dense uploads took up to 8.7 s there while a campaign with 24 hosts shared the cores, and mostly about 1 s in its last minute.

## Not covered

- Power loss and clock steps need separate machines, so no automated test has real ones.
- The harness has no real inference server, no SGLang mock, no adapter mode and no holders. Its ranks share a machine.
- A backup is taken while no publish runs.
- A worker that never served the last loadable version may refuse while the head cannot load.
- With an archive limit, the checker accepts every `InsufficientSpaceError`.
- No campaign had more than 20 hosts in a zone, or a delta that does not rebuild.
- In campaigns the P8 rule is lenient: a publish every 0.7 s often pins more versions than the fleet
  has slots, and then any abort is accepted.

## Separate machines

The first run, at `5252a45`, had 64 hosts, 600 clients, two power cuts of all origins and two destroyed
hosts: 136,376 outputs, 84 versions and no violation. Its worst second of throughput was 60%, faults
included; P7 was not enforced. It preceded the last three fixes, so we repeated it at `e9a849a` on 16
hosts: 136,964 outputs, 73 versions, no violation, and a worst second of 98%.

The third run, at `dec323b`, had 234,766 outputs, 219 versions and no violation. Its worst fault-free
second was 15%, which measures the recorder: that process paused about every 10 s, for up to 1.8 s as its history grew
(probably garbage collection). Every second below half of the median had such a pause, or no origin.

The fourth run, at `e3afc3f`, is in `docs/guarantees.md`. Its worst fault-free second was 24%, and the
recorder again paused, for up to 1.3 s outside the faults.

## Kernels, rollbacks and revocations under overload

Up to ten campaigns ran beside the test suite, at a load average of 100 to 190 on 32 cores. No output was wrong.

| Failure | Cause | Outcome |
|---|---|---|
| An origin with a corrupt disk exited at its start, which ended one campaign | Byte 18 of SQLite's header makes the file read-only. A test of every header byte then found that byte 20 fails only the first write to an empty table | The log checks the first, and runs `quick_check` when it opens |
| `close` hung after 1% of interrupts at random times in 2 MB publishes | The lock leaked between its acquisition and the start of the publish thread | Fixed. About 1 in 5,000 still hangs, where the interrupt leaks a lock inside Python's `threading.Event` |
| P4: two restarted hosts took 50 s to download 520 MiB | Probably CPU starvation: with less load the same seed took 0.3 to 5 s | Open |

The allocator threads run at niceness 10 even while an empty host waits for their pages, which may add to the last one. With 24 busy
processes on an agent's four cores, its first download took 7.1, 11.4 and 12.3 s, and 3.1, 5.2 and 11.7 s with allocators at normal
priority. That is too noisy to justify a change that could cost P7.

## The unexplained failures, run again

With protocol version 5, on 32 shared cores at a load average of about 15 to 50. That is lower than in most of the original runs, and a
seed does not repeat a real interleaving, so a pass does not establish the original cause.

| Failure | Result |
|---|---|
| P4 at 31.0 s in seed 33 | No violation in 57 and 111 faults; the slowest activations took 5.9 and 8.1 s. The first run ended early: protected versions filled its archive for 120 s, and the harness waits 90 s for a publish. The second had `--max-pin-seconds 30` |
| `learner_death_at_each_step` above 300 s | It passed in 68 s, in one run |
| Publishes with a 5 s timeout in seed 108 | None timed out among 120, with 66 faults and four hosts on two cores. **The run had one P8 violation:** `version_unavailable` came 1.1 s after a fifth old version had drained, and the rule allows 1 s. The probable cause is a decision from older heartbeats. Open, and not repeated |
| `Fatal error on SSL protocol` | Twice in the driver in the first run of seed 33, and in no server. uvloop's `SSLProtocol._do_read` writes pending TLS bytes to a transport that is already closed. The checker found no violation in that run. Not fixed |
| Another trace hash for seed 203 | One hash in 15 runs with different `PYTHONHASHSEED` values. 24 other campaigns also repeated their hashes |
| Three sources for one chunk | [It still happens](bugs/relays-finish-evicted-chunks.md), in 1 of 24 seeds. The original trace was not recorded, and those 24 seeds pass just before `aef2dda` |
| `bench` exits at its start with 16 GiB | Its resource check refuses: with the default updates it needs 475,200 MiB of disk, and says so |
| False growth in the soak | [Fixed](bugs/soak-reported-false-growth.md). `quick` passed once before that change |
| The slowest host at 140 GB, and idle workers on saturated hosts | Not run: they need separate machines, and an idle one |

## Campaigns on earlier code

The first row is from protocol version 5, and the others from version 4.

| Command | Result |
|---|---|
| `python -m tests.faults campaign`: three runs on an overloaded machine: with `--control-versions` and evaluations; with `--in-place`, `--tls` and an archive in a directory; and with `--control-versions` | 375 faults and 94,988 outputs. No violation |
| The same: 17 runs with 3 to 8 hosts and 4, 80 or 520 MiB, most on an overloaded machine. They combine an archive in a directory, up to 3 ranks, replicas, engines that hold one version, TLS, archive limits, restores, unloadable versions, evaluations and gateways of several processes | 875 faults, 116 rollbacks, 67 revocations and 190,977 outputs. No violation of P1-P3, P5, P6 or P8. **One run fails P4:** at a load average above 120, two restarted hosts took 55 s to serve 520 MiB. With the same seed and less load, such a download took at most 5 s |
| The same with `--partition-count`: 3 replicas of 3 hosts, and 4 of 2 with TLS and restores | 228 faults and 27,292 outputs. No violation |
