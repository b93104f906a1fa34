# Long runs

## Problem

A training run lasts for weeks, and the fault tests last for seconds. Does anything grow with the
number of versions or requests, and does anything fail only once a limit has been reached?

## Method

`benchmarks/soak.py` runs the fault harness without faults: its checker recomputes every token.
`benchmarks/resource_usage.py` reads each process's anonymous and shared memory, descriptors, threads
and mappings from `/proc`, and each data directory's size. It compares the medians of five equal
windows. The publisher's encoder subprocesses are not sampled.

Resident memory hides a small leak. Two more runs, of 500 and 4,000 versions, therefore counted
every live object and container in each role, with a temporary `sitecustomize` thread.

All figures are measured, on loopback, on a shared 32-vCPU virtual machine whose load average reached
1,200 during the first runs. The timings are not performance figures.

## Defects

No run that the checker verified had a violation of P1-P6 or P8. The runs found four other defects.
Each has a test.

| Symptom | Cause | Fix |
|---|---|---|
| Agents, origins and the publisher grew by 14-19 MiB over 1,000 versions of 4 MiB | The payload cache evicted only at its byte limit, though a chain uses at most 16 deltas | It keeps the last 17 updates |
| One publish in 1,002 raised `InsufficientSpaceError`, and three more failed on one origin, while old versions could be dropped | An upload and a periodic full copy both counted on the same freed space. Origins copy the same versions, so a majority can fail together | A write that does not fit drops old packs and retries |
| After such a failure, an origin held a fourth version until the run ended | The error's traceback, in a reference cycle, held views of the mapping | The writer clears the traceback's frames |
| `versions --json` printed truncated JSON with status 0, in the 4,000-version run | With `PYTHONUNBUFFERED`, Python drops the rest of an interrupted write | The command adds a line buffer to its output |

The last one ended that run before its outputs were checked; only its resource samples are used.

## 1,000 quick versions

8 hosts, 4 MiB, a version every 0.45-0.55 s, `max_pin_seconds=10`, an archive limit of 128 MiB.
Private memory in MiB, highest process of the role, in the first, third and fifth window:

| | Before the fixes | After |
|---|---|---|
| Agent | 36.4, 43.1, 50.4 | 35.5, 37.2, 37.5 |
| Origin | 36.5, 43.8, 51.5 | 35.6, 36.6, 37.1 |
| Publisher | 38.9, 47.5, 58.2 | 35.5, 35.7, 36.0 |
| Worker | 34.1, 34.4, 34.7 | 34.0, 34.3, 34.6 |
| Gateway | 33.7, 33.8, 33.8 | 33.7, 33.8, 33.8 |
| Finished outputs; verified tokens | 60,779; 615,033 | 56,593; 574,171 |

After the fixes every publish succeeded and no gateway request was aborted. 81 requests sent straight
to a worker ended with `version_evicted`, as documented. Descriptors and threads were flat, a host
held 12 MiB, and an origin's directory 129-130 MiB (peak 135, with the SQLite files).

## The real cadence

16 hosts with 3 slots, 64 MiB, 20 versions 90 s apart, the default lease. Twelve trajectories of ten
minutes start on each version; those of the last six versions end with the run. They pinned 7
versions at once. The servers used 1.2 cores.

Before the fixes: all 240 trajectories finished, 168 of them of full length, among 145,088 outputs
with 1,065,771 verified tokens. No request was aborted. Descriptors, threads and slots were flat once
the number of trajectories had settled. The archive did not reach its limit.

Private memory was not flat: agents rose from 38 to 65 MiB and the publisher from 89 to 114 MiB, mostly
in a few steps. For agents the largest steps came with compressed dense updates.

A second run, with the first three fixes, verified 145,483 outputs without an abort. Agents rose from
38 to 69 MiB, origins from 36 to 48 and the publisher from 89 to 120, so **the benchmark still reports growth for this
preset**. Twenty versions are too few to tell a warm-up from a leak, so two runs used more versions of
64 MiB on 8 hosts. Every output verified. Private memory in MiB, in five windows:

| Run | Agent | Origin | Publisher |
|---|---|---|---|
| 45 versions, 11 s apart | 39, 59, 63, 64, 64 | 42, 47, 50, 52, 54 (reported as growth) | 100, 106, 119, 119, 121 |
| 200 versions, 2 s apart; compressed payloads stay cached | 110, 110, 160, 154, 131 | 111, 106, 160, 160, 162 | 220, 220, 262, 254, 242 |

Agents and the publisher level off. The origin's rise slows, but had not ended. The likely cause,
not confirmed, is freed memory that glibc keeps in each thread's arena, which the thread count would
bound: at 4 MiB the object counts showed no growth but what is listed below.

## What still grows

- An origin keeps every log entry in memory: from 39 to 46 MiB over 4,000 versions, about 2 KiB each
  with short metadata. Extrapolated to a version every 90 s, that is 60 MiB a month, plus the metadata.
- A worker's step samples fill during its first ten minutes, by about 1 MiB, and then stay at 6,000.
