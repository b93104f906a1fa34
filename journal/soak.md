# Long runs

## Problem

A training run lasts for weeks, and the fault tests last for seconds. Does anything grow with the
number of versions or requests, and does anything fail only once a limit has been reached?

## Method

`benchmarks/soak.py` runs the fault harness without faults: its checker recomputes every token.
`benchmarks/resource_usage.py` reads each process's anonymous and shared memory, descriptors, threads
and mappings from `/proc`, and each data directory's size. It compares the medians of five equal
windows.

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
38 to 69 MiB, origins from 36 to 48 and the publisher from 89 to 120, so the benchmark reported growth for this
preset. Twenty versions are too few to tell a warm-up from a leak, so two runs used more versions of
64 MiB on 8 hosts. Every output verified. Private memory in MiB, in five windows:

| Run | Agent | Origin | Publisher |
|---|---|---|---|
| 45 versions, 11 s apart | 39, 59, 63, 64, 64 | 42, 47, 50, 52, 54 (reported as growth) | 100, 106, 119, 119, 121 |
| 200 versions, 2 s apart; compressed payloads stay cached | 110, 110, 160, 154, 131 | 111, 106, 160, 160, 162 | 220, 220, 262, 254, 242 |

Agents and the publisher leveled off. The origin's rise slowed, but had not ended.

## The causes of that growth

A temporary thread in each process logged `mallinfo2`, the anonymous pages of each arena from `smaps`
and the size of the payload cache, over the same 20 versions 12 s apart on 6 hosts. One agent rose
from 34.3 to 54.3 MiB between updates. The count of Python objects and the main arena were flat, and
thread-local codec contexts were not a cause: `malloc`'s bytes in use rose only with the cache.

| Cause | Measured share | Fix |
|---|---|---|
| `malloc_trim` skips the top of every arena but the main one. Each receiving thread kept up to 5 MiB there after a compressed update | 13 MiB in the agent, 4 in an origin | Agents and origins use one arena |
| The cache kept the deltas of 17 updates, also those before a dense or reshaping update, which no chain can use | 7 MiB in all three roles | Once traffic stops, it keeps only the chains to the two newest updates |
| For a reshaping update, each publisher thread copied its base range into a 4 MiB array, which stayed in its arena | 4 MiB per thread | That buffer is a mapping. The allocator settings of a learner are not ours to change |

One arena alone made sparse updates of 256 MiB fault 57,000-113,000 pages in seven servers, against
about 2,500 in most runs before: the heap's top was trimmed and regrown for each chunk. With both
`malloc` thresholds at 16 MiB it is 900 (33,000 in one run of three).

Separate clusters on loaded cores gave 13-15% more server CPU per sparse update with these settings, and
no consistent difference for dense ones. Old and new agents in one cluster, 24 sparse updates each,
are the better comparison: 307, 311, 286 and 279 ms of CPU per update before, and 310, 320, 298 and
284 ms after. That is a cost of about 2%. Activation times on idle cores were not compared.

With the fixes, private memory in MiB in the five windows of `cadence`, on 4 shared cores:

| Agent | Origin | Publisher | Encoder |
|---|---|---|---|
| 34.9, 35.4, 35.1, 35.2, 35.2 | 34.6, 35.3, 35.2, 35.3, 35.8 | 89.2, 93.8, 93.6, 93.6, 93.9 | 16.3 throughout |

Two reports of growth in those runs were errors of the benchmark:

- `cadence` exited with status 1 for the encoders' shared memory, which it sampled for the first time.
  An encoder maps those chunks of the publisher's two snapshots that it happens to process: 28 to 80
  of the same 128 MiB. The benchmark now fails if an encoder maps more than its publisher. The run's
  samples pass that rule; the run was not repeated.
- In `quick`, the publisher's process alternated between 31, 35 and 39 MiB, and its last window was
  39. The test learner freed a 4 MiB array for each dense update, and the heap is trimmed only when
  traffic stops. The learner now draws the same weights in place, and the windows were 32.4 to 34.2.

## Trimming a learner's heap

An idle publisher called `malloc_trim` every 5 s in the learner's process. The call holds each arena's
lock while it visits every free block, so the trainer's allocations wait. On a synthetic heap of
blocks of 1 to 30 KB, every second one freed, one run each:

| Heap | First trim | Each later trim, which releases nothing |
|---|---|---|
| 0.3 GB | 53 ms | 11 ms |
| 3 GB | 2.3 s | 110 to 150 ms |

Nothing trims a learner's heap any more. Encoder processes and servers trim their own.

## The log in memory

An origin kept every entry. It now keeps 32, and for each older one the `request_id` and `update_id`
in a packed string: every accept looks up the first, and archive retention the second.

| 100,000 entries with 1 KB of metadata, three runs | Before | After |
|---|---|---|
| Private memory | 191.7 MiB | 9.5 MiB |
| CPU to open the log | 1.2-1.6 s | 1.0-1.2 s |
| Look-up of an unknown `request_id`, once per accept | A dictionary | 1.1-1.6 ms, linear in the log |

An index in SQLite would bound the memory strictly, but changes the stored format and adds a disk read to
every commit. A replica that needs an evicted entry raises before it votes, and its caller repeats
the request with the entry, so the replica still does no I/O. The model check runs without eviction;
a seeded test compares every reply with and without it.

Recovery now stores each page before it asks for the next. An empty origin that stops halfway
discards those pages at its next start, because it has not yet stored which cluster they belong to.
Memory is no longer a second copy of old entries, so one that fails its checksum is fetched from a peer.

## Steps of 4 MiB on the second data path

Agents, origins and the publisher rose in steps of one chunk at random times, which failed `quick`
whenever a step came late. The steps were freed buffers: they go away with a trim, and `tracemalloc`
found only 6 and 77 KB more in two agents over 90 s.

| Cause | Fix | Cost |
|---|---|---|
| A server's heap kept as many chunk buffers as it had ever used at once. Origins never trimmed it, and agents only after 5 s without traffic | A thread trims it every 5 s | CPU per run: origins 1-3% more, agents 3-5% |
| Without encoder processes, the publisher staged each window in the calling thread's arena. One more thread, at version 737, meant one more arena | That buffer is a mapping | 3 to 4 ms more CPU per publish, of 24. Mapping and filling alone takes 0.3-0.5 ms instead of 0.2 |

Private MiB in the first, third and fifth window of `quick`. One run each, on successive commits at a
load average of 40 to 80, so the costs above are rough:

| | Agent | Origin | Publisher | Result |
|---|---|---|---|---|
| Before | 36.1, 36.7, 37.3 | 45.7, 49.3, 49.6 | 39.0, 39.2, 43.4 | Growth |
| Periodic trim | 34.8, 35.6, 35.9 | 35.6, 38.3, 35.1 | 39.1, 39.4, 39.5 | Passed |
| Both fixes | 35.1, 35.5, 35.8 | 37.7, 38.6, 39.0 | 31.9, 32.0, 32.2 | Passed |

An origin's samples now depend on whether it rebuilt a chunk since the last trim, so its window medians
vary by up to 4 MiB, against a tolerance of about 3. That can report growth where there is none.
`cadence` has not been run on this data path.

## What still grows

- The IDs of evicted entries: 100 bytes a version, extrapolated to 33 MiB a year at 90 s.
- An origin's catalog of packs, until the archive reaches its limit.
- The deltas of an unbroken run of sparse updates, up to 16. No run in `cadence` is that long.
- A worker's step samples fill during its first ten minutes, by about 1 MiB, and then stay at 6,000.
