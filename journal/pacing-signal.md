# Pacing for inference only

## Problem

On [500 one-core machines](three-regions.md#what-stands-in-the-way), inference used 3% of a core, and nearly every download was paced. The pacer took every other process for inference, including the tunnel that carried the update.

## Design

Each worker reports two shares, four times a second: its process's CPU time, and its event loop's wait in a run queue. The load is the smaller of the kernel's total and

    max(sum of the workers' CPU time / cores, any one worker's CPU time + wait)

The rest of [the rule](pacing.md) is unchanged, so no host is paced more than before.

- **A worker that is always runnable counts as the whole host.** It loses steps to any thread on its core. Its CPU time alone would fall as the agent displaces it, and the wait makes up for that.
- **The worker measures itself,** because an agent cannot read a process in another PID namespace. The report is local, and an older worker sends none.
- **An unknown load keeps the kernel's total.** That covers external servers, `LocalVersions`, a kernel without `schedstat`, and the transformers engine while it has a request or a load. The run-queue signal of 0.1 went because it missed such processes.
  **So a host with vLLM, SGLang or llama.cpp gains nothing from this signal.**
- **No baseline is needed,** so generation that resumes with the new version counts once it is reported, up to 0.25 s later than the kernel's total shows it.
- **CPU time is scaled to the time that was not stolen.** Otherwise a busy worker with 50% steal time would seem half idle.

A gateway or a reward function on a host's cores is not protected either, unless a worker there is busy.

## Results

All figures are measured. `benchmarks/unrelated_load.py` ran three one-core hosts with TLS and 256 MiB, on a machine that other jobs shared. The learner, the origins and the clients had three more cores.
Times are seconds from the call to the slowest worker's token, as the range over all updates. The commit, at 0.1-0.2 s for sparse updates and 1.1-2.0 s for dense ones, is the limit here. The signal is the only change.

| Unrelated process | Workers, requests each, step | Alternating runs | Sparse, old; new | Dense, old; new | Worst second, old; new |
|---|---|---|---|---|---|
| 45% of the core | 2, 2, 0.1 s | 1 | 0.33-0.37; 0.27-0.33 | 3.2-3.7; 1.4-1.5 | 98; 97% |
| Always runnable | 2, 2, 0.1 s | 1 | 14-17; 0.25-0.30 | 23-24; 2.8-2.9 | 97; 98% |
| 25%, and a real-time process takes 50% in place of steal time | 2, 2, 0.1 s | 1; 2 | 4.5; 0.56-0.57 | 24; 4.1 | 96; 98% |
| None | 1, 16, 0.02 s | 1 | 0.26-0.29; 0.18-0.25 | At the commit | 99; 99% |
| 45% | 1, 16, 0.02 s | 1 | 1.2-1.6; 0.27-0.40 | 9.2-11; 2.0-2.4 | 98; 98% |
| 45% | 1, 16, 0.004 s | 2 | 5.1-5.2; 0.43-0.44 | 23-25; 3.8-4.4 | 95; 94% |
| Always runnable | 1, 12, 0.004 s | 2 | 4.0-10; 0.39-0.41 | 21-22; 4.4-4.6 | 92; 95% |
| None | 1, 12, 0.002 s | 2 | 0.35-0.44; 0.30 | 2.0-2.4; 2.1-2.3 | 84.8; 89% |

Two further runs of the last row's new code had 88 and 91%. An unpaced engine beside an always runnable process is still paced: 64 MiB took 2.5 and 12 s, with a worst second of 99%.

## The threads' priority

A sparse update of 4.4 GB ended 0.3 s after its commit on an eight-core host that was nearly idle. `experiments/thread_scheduling` changes the policy before each update. Three runs of two updates each, on a quiet AMD EPYC with Linux 6.18:

| The agent's threads | Seconds from the commit to the token |
|---|---|
| `SCHED_BATCH`, and streams at niceness 10, as before | 0.28-0.34 |
| The same, with each decoder pinned to a core | 0.27-0.48 |
| Niceness only | 0.16-0.31 |
| **Neither** | 0.00-0.05 |
| Neither, and pinned | 0.01 or less |
| Neither, and a GIL switch interval of 0.3 ms | 0.00-0.14 |

The decoders' time asleep was about the same with neither, so the wait for the GIL, [our earlier guess](update-profile.md#attempts), is not what delayed the end. Probably the streams waited behind the decoders.

**Tried and dropped: `SCHED_BATCH` only on a saturated host.** It gained 0.03-0.12 s. On one-core hosts with 16 requests at 0.004 s a step, two of four dense updates had a worst second of 83.6 and 87.0%, against 97% or more with the policy.

**Kept: neither, if the host has several cores and inference needs at most a third of one.** No thread of such inference is always runnable. A host with a busy engine keeps the low priority, and its cost.
Three alternating runs of four updates, on another EPYC with some steal time:

| 4.4 GB, sparse | Commit to token, each update | Median | Call to token, median | Worst second |
|---|---|---|---|---|
| Old | 0.21, 0.44, 0.39, 0.48; 0.00, 0.22, 0.31, 0.24; 0.16, 0.28, 0.35, 0.31 | 0.30 s | 1.44 s | 95% |
| New | 0.01, 0.00, 0.26, 0.17; 0.00, 0.13, 0.01, 0.15; 0.00, 0.00, 0.01, 0.01 | 0.01 s | 1.13 s | 91% |

On two-core hosts with 12 to 16 requests at 0.004 to 0.01 s a step, the worst second of 16 updates was 96%, as before.

## From the commit to the token

With timestamps in every process, a host that has verified an upload before its commit gives a token within 10 ms of learning of it, and a three-core host within 5 ms. The rest is the download's end, from the priority above or from a late start.

**A late start is a shortage of holders.** With three slots, a publish every 1.5 s and requests of up to 20 s, six of eight uploads found both old versions in the host's plan or in use.
Three got a slot after 0.16-0.33 s, when requests ended or the plan changed. Three waited for the commit, and their token followed it by 0.12 s for 1 GiB. `SlotCache._blocked_times` is not involved: it concerns the fills of old versions.

This stays. An upload that may never commit would take a slot from running requests for its whole duration, which the simulation rejects as `staging_evicts_a_version`. [Enough slots](../docs/retention.md#sizing) avoid it.

## The worst second of the standard benchmarks

These ran on six cores of a shared machine, with smaller fleets than the documented ones. The quiet machine was not free. Old is `b6c3b32c`.

| Benchmark | Old, by run | New, by run |
|---|---|---|
| `consecutive_updates.py`: three saturated one-core hosts, two sparse updates and a dense one. New is the signal alone; the priority does not change on one core | 86.2, **78.1**, 88.6; 89.9, 88.4, 88.3; **74.3**, **75.5**, 86.5% | **84.3**, 92.1, 87.3; 95.3, 93.4, 93.8; 90.5, 92.8, 88.6% |
| Its slowest update | 15.9; 16.7; 15.3 s | 14.5; 14.9; 16.2 s |
| `update_policies.py`: four hosts, two dense updates | 98.4; 99.0; 98.6% | 98.5; 98.4; 98.6% |
| `version_allocation.py`: 16 one-version engines that load in 0.1 s, three publishes | 90.6, 85.8, 87.4; 91.2, 89.8, 90.4% | 88.8, 85.2, 86.7; 91.7, 89.3, 90.0% |
| The same, with loads of 1.8 s | 90.5, **84.4**, 88.6; 91.6, 86.2, 86.9% | 88.2, **83.7**, 85.1; 90.6, 86.9, 89.6% |

In the last three rows, new is `4fc67534`, which has other changes too. The one-version runs were simultaneous, and the second swapped their cores.

**P7 is still missed, by old and new.**

- **Saturated hosts:** one of nine updates, against three. That is no gain, because both pace such a host alike. In the runs with a miss, the last baseline was 8-31% above the first, and it sets the 100%.
- **One-version engines:** one of twelve publishes, in both. The model has 4 MiB, and the worst second came 41 and 68 s after its publish, so the transfer is not the cause. Nearly every client was running, and half of the workers or more kept old versions.
  The load generator paused for up to 0.7 s in those runs, and for 0.2 s at most in the runs without a miss.

## Not done

- No run had separate machines, real steal time of 50%, a real engine, or workers in another PID namespace.
- Workers that exhaust a quota of their own still do not slow an agent that sees idle cores.
- A server that the worker launches could be measured through its processes, and an idle one could count as idle. That needs the certainty that nothing else sends it requests.
