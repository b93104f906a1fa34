# The version store: an undo log, with slots as its cache

## Problem

An old version was a scarce full copy. Five uses competed for three slots, so the agent ranked evictions in ten classes, and a host gave a version up only
after another had acknowledged it. A lost last copy came from the archive: six minutes for 140 GB. A design review attributed 65 recorded bugs to this (model-labelled).
Yet each host had just received the deltas that lead back to those versions, and subtracting a delta was already implemented for the publisher.

Figures are measured on a 32-vCPU Xeon virtual machine that other work kept at a load average of 30-70, so times are upper bounds and CPU seconds are inflated too.

## What a step stores

| Option | Result |
|---|---|
| The old chunk | A full copy per version, because an update of 1% touches every chunk |
| The delta that arrived | 0.7% of a version, and no work: the step refers to the buffer in the payload cache. But a literal patch, and the last 1-7 bytes of a file, lose the old bytes |
| That delta if it can be subtracted; else a delta from new to old; else the old chunk | Chosen. The second case also covers chunks that arrived raw, and rollbacks. A dense chunk costs one sample of 480 words before the step is given up |

I first planned one record per chunk index. That was wrong: a dense upload has other chunk sizes than a sparse one, so the first version of every run would have been
unreachable. Changes are addressed by byte range instead, and a rebuild works in ranges of the route's largest chunk size.

Steps join uploads, not version numbers, and a breadth-first search finds the nearest resident one. That one rule covers skipped versions (a chain of deltas is one step), rollbacks
(the head's upload is an old node, and its successors are reached forward), and numbers that skip. A rollback's local copy became a route without steps.

**Recording holds no slot.** Delaying the predecessor's eviction would delay the next download. The thread reads both slots unprotected, and afterward compares what it read with the
chunk tables. A step that loses the race is fetched like any other missing one. The usual sparse step reads no slot at all.

**Trust.** Nothing in the log is trusted. A rebuild compares the table with the entry's digests, and each chunk with the table. So steps can come from any holder of the fleet token,
which can only force a read of the archive. That was false at first: a forged change could begin in one range and end in a neighbor that was already verified. A range now refuses such a change.
Manifests are not bound by the entry on a partitioned host, so they still come from the origins.

**New hosts.** From the origins, 1,000 hosts would read 330 copies' worth (extrapolated), and fill the limit on archive readers. Only the 8 roots of each group's relay trees do; the others ask a parent.
The origins store no old bytes for a delta that cannot be subtracted, so a root reads the base's whole chunk. A 6 MiB test model whose size was no multiple of 8 then got no history: one chunk exceeded the limit.

**Memory limit.** Reserving the log's limit before each slot would have refused the third slot on hosts that were sized by the earlier documentation. The log takes what three slots leave instead.

## Speed

Seven steps of 1% back, chunks of 4 MiB, BLAKE3 included, in one process without pacing:

| Change | CPU-s for 512 MiB, one thread | CPU-s for 8.75 GB, 8 threads |
|---|---|---|
| One kernel call per step, each with its copy and XXH3 | 1.01-1.18 | 27-30 (load 70) |
| One call that applies every delta to each 16 KiB while it is in the L1 cache | 0.57-0.59 | |
| Parse each delta once; search a list of keys | 0.50-0.60, no measurable gain | 9.6-10.3 (load 40), in 2.3-3.8 s |

Of 3.9 ms per chunk, 0.7 ms is Python and holds the GIL, which bounds 8.75 GB at 1.4 s on this machine under that load. The next gain would be one call for several chunks.

On real processes (`benchmarks/version_history.py rebuild --model-mib 8344`, three rebuilds, paced, on eight cores that other work shared at a load average of 25) seven versions back took 1.73, 3.48 and 4.33 s,
with no read of the archive. The target is 1.5 s; I had no idle machine to measure on.

### The second attempt: the miss was pacing, not the GIL

The benchmark then measured 2.6 s (2.6-3.3). We blamed the GIL, and that was wrong: a sparse upload of this size has chunks of 16 MiB, not 4 MiB. Python takes 1.0-1.2 ms for each of 522,
which is 0.6 s in all. Counters around `rebuild_version` in a copy of the agent (CPU time, pauses, run queue wait, page faults) gave the cause:

| Real processes, old code, eight cores | Wall, s | CPU-s | Cause |
|---|---|---|---|
| 1 GiB, paced, other work saturates the cores | 5.1-5.6 | 1.2-1.3 | The pacer grants 0.24 cores, and each thread is paused for 92% of the time |
| 8.75 GB, pacer disabled, others use 0.3-2.0 cores | 1.47 (1.31-1.80) | 9.1-9.4 | 0.4-2.5 s on run queues, summed over the threads |

The pacer takes every other process on a host's cores for inference, and grants `cores * (1 - 1.5 * load)`. So a rebuild takes its CPU time divided by that rate, and 2.6 s
implies a foreign load of 37% (extrapolated: that run had no counters). We left the rule, because it keeps P7. Page faults are no cause: the spare slot was allocated, and system time was at most 0.1 s.
A rebuild into a new slot was not measured.

What remains is to reduce CPU time. Measured on one thread, in ms per chunk of 16 MiB with seven deltas, at a load average of 55-65:

| Change | Gain by itself | Result |
|---|---|---|
| BLAKE3 in the patching pass instead of an unused XXH3; it prefetches the next source and output | Kernels 10.5-12.0 to 7.4-8.6 | Kept. Copy and XXH3 take 4.6, BLAKE3 4.1, and copy with BLAKE3 5.4, because hashing hides the cache misses |
| That also for a range of several chunks, as of a dense upload | None: its digest matches no row, and it was hashed twice | Removed |
| One call reads all stored planes of a patch | With the next row, Python 1.2 to 0.95; alone, within the noise | Kept: it replaces two functions |
| `PyObject_AsReadBuffer` for addresses (0.7 against 1.9 us each) | About 0.1 | Dropped: 1% does not justify a deprecated call |
| A file's short last range starts first; numpy needs 0.1 s for it | Wall time of 1 GiB on eight threads: 0.35 to 0.28 s, medians of 15 | Kept |

| All together | Old | New |
|---|---|---|
| One process, 8 threads, unpaced, load average 18; 1 GiB, extrapolated to 8.75 GB | 0.90 s (0.85-1.23), 6.1-7.0 CPU-s | 0.69 s (0.56-0.71), 4.1-5.1 CPU-s |
| Real processes, 2 GiB, pacer disabled, both clusters at the same time | 1.60 CPU-s (1.44-1.98) | 1.24 CPU-s (1.06-1.58) |
| Real processes, 8.75 GB, pacer disabled; not comparable | The row above, at a load average of 40-55 | 1.42, 1.57, 2.33 and 2.46 s, 8.1-8.3 CPU-s, at a load average of 60-85, with 1.8-7.1 s on run queues |

The target has not been measured with the pacer on idle cores. With 5-8 CPU-s it holds up to a foreign load of 20-40% (extrapolated).

A chunk now costs 11 ms: BLAKE3 4.1, the copy 1.4, the changes 2.4, zstd 2.7, and Python 0.9. BLAKE3 alone would bound 8.75 GB on eight cores at 0.27 s.
A download still patches and hashes in two passes (5.2 and 4.1 ms), which the same kernel could join; it also needs the XXH3.

## Memory

`benchmarks/version_history.py memory`: 12 workers that copy their weights, ten sparse versions in use, 256 MiB. Slots plus the growth of the agent's private memory are 2.09 copies (2.08-2.11), against 3 slots before.

My first version kept unused versions until their slot was needed, as a cache should. On such hosts the third slot then never became spare at an activation, which is when it is deleted, and the hash before an eviction ran during the next download.
They now evict an unused version at once. Hosts whose engines map files keep three slots, so that no update has page faults. The first two measurements gave 3.09 for another reason too: the benchmark waited with `LocalVersions`, which counts as a process that maps files.

## What I could not delete

- **The wait for a load.** I removed deferred downloads, expecting a cheap refill to make them needless. With loads of 4 s and a publish every 3 s, a request then got no token for 64 s: each publish evicted the refilled version before its load ended.
  With the wait its longest gap is 0.1 s. The new wait has no state but its deadline. It may exceed what P4 leaves only while no process could use the download.
  With two slots no wait helps if two loads do not fit between publishes, and a request hung for 67 s. After three interrupted fills or loads in a row a host now reports the version as failed, so the request ends with `version_unavailable` (after 19 s there).
- **The reload throttle.** After dense updates old versions still come from the archive, and convergence.md shows what an unthrottled reload does to a narrow link. I did not measure that again.

## On idle cores

With the pacer on, the final kernel and nothing else on the host's eight cores, seven versions back at 8.75 GB took 1.26 s (1.08-1.31), and the request 1.28 s. That meets the target of 1.5 s. The same command took 2.6 s on the earlier kernel beside other work.

## A blocked fill that never ended

On one host with four old versions, a request hung in 9 of 72 loaded runs. The plan omitted a version whose handed-off requests had returned to the same worker, so its slot stayed pinned. The next version should have taken that slot after 10 s, but
the cache had one timer, which each turn in the other slot restarted. With a timer for each version, 72 of 72 runs finished. Such a turn still started 10 s late, because a worker hands off an omitted version only once for each publish.

The requests had returned because the gateway's roster lags the worker's target. A worker now refuses a gateway's request on an omitted version until that request has waited 1 s. By then a gateway with a current roster no longer sends it, and one
without origins is still served. Excluding the worker in the gateway was rejected: it covers only the request that was handed off, and not a session's turn that arrives at the same moment.
