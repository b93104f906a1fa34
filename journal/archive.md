# The archive and the audit

## Problem

A version must be durable on a majority before its entry, so the disk is on the activation path.
Old versions must stay readable for reloads and audits within a byte limit. An origin must recover
from an empty disk or corrupt bytes without ever serving wrong ones, and its event loop, which
answers leases, must stay free.

## What was read

The project's design notes: the retention rule, the fault scenarios, and the measurements of page
faults, hashing and delta codecs from Python. Two of those shaped the design: filling a fresh mapping
is about ten times slower than refilling one, and the sparse codec gets slower with more threads on
small chunks.

All figures below are measured on a shared 32-core VM at a load average of 30 to 75. Repeated
timings differed by up to 2x, so only large ratios mean much.

## Decisions

**One pack per upload, chunks as received.** Not built: a content-addressed chunk store, because an
RL step leaves no chunk unchanged; and blobs in SQLite, because they would share a write lock with
the log. A pack needs no re-encoding, and its index is written last. The rename after the fsync costs
a second fsync (0.5 ms of 2.8 ms for a 1 MiB pack), and buys the rule that a file with the final name
is complete, which also makes replacing a pack atomic.

**O_DIRECT.** The first writer used the page cache and started writeback every 4 MiB. Writing 256 MiB,
alternately, four times each:

| Writer | Elapsed, s | CPU, s |
|---|---|---|
| Buffered, early writeback | 0.125 to 0.165 | 0.104 to 0.135 |
| O_DIRECT, raw chunks straight from the version's mapping | 0.170 to 0.188 | 0.026 to 0.038 |

The guess that O_DIRECT would be faster was wrong: with one write outstanding it is about 20% slower.
It was kept because it takes a quarter of the CPU, which is what an origin runs short of, and
allocates no page cache. It remains above 1 GB/s. The buffered path survives as the fallback on file
systems without O_DIRECT. The wait from the last chunk until durability is 4 ms for a sparse update
and 11 ms for a dense 256 MiB, and moving the origins to tmpfs did not clearly shorten a dense publish
(1.0 to 1.3 s against 0.9 to 2.6 s). At 4 GiB, three origins on one disk fall 3 s behind the transfer.

**The reader rebuilds.** An origin only sends stored chunks. The same code then serves `fetch`, the
audit, an agent's reload and an origin's own restart, and a reader can combine origins whose copies
are corrupt in different chunks. Deltas apply in place, and only the final content is hashed.

**Bulk sockets for reads.** The first version returned chunks in replies on the control connection.
That copied each byte several times and ran its MAC on the origin's event loop. For 1 GiB:

| Reads through | `fetch`, s | Replacing an origin (3 GiB), s |
|---|---|---|
| The control connection (load average 66) | 3.4 | 14.4 |
| Bulk sockets on threads, O_DIRECT (load average 32) | 2.0 | 9.4 |

The two runs were not alternated and the load differed, so part of that gain may be noise. The change
was needed anyway to keep payloads off the loop.

**Thread counts.** More threads were often slower.

| Step | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Fetch 1 GiB and 4 deltas, 16 MiB chunks, s | | 2.0, 2.0 | 1.4, 1.7 | 2.7, 1.6 |
| Fetch 256 MiB and 29 deltas, 4 MiB chunks, s | 2.2, 1.6 | 1.9, 1.1 | 3.0, 2.2 | |

A pack therefore uses at most four streams, and a sparse one uses one plus one per 4 MiB of chunk
size. `pwrite` instead of stores into the output's mapping was tried and dropped: the full copy was
no more than 0.5 s per GiB faster, and the first delta then paid the page faults (0.6 to 1.3 s).

**A full copy every 32 versions.** A 1% delta is 0.54% of the version and applies at about 10 GB/s, so
31 of them add about a second to a 256 MiB fetch and 17% to the storage of one full copy. All origins
choose the same version numbers, so that their chains agree and chunks can be mixed between them.

**Retention without wall clocks.** An origin notes on its boot clock when it learned each head. A
restart would protect every version for `max_pin_seconds` and could block publishing at the limit, so
the oldest protected version is saved and also taken from peers. Any such value stays true, so it needs
no fsync.

**The audit uses processes.** Stand-in steps with small windows and real engines hold the GIL. Children
exchange JSON lines with the parent, which avoids pickle and the `__main__` guard that `multiprocessing`
would impose on callers. 100,000 shuffled records (800,000 tokens) over 200 of 1,000 versions took
12.8 s. Over those 1,000 publishes an origin's threads and descriptors stayed constant, and its
resident memory grew by about 9 KB per version.

## Failures

- The default limit was computed once at start. An origin that started on a full disk kept a limit
  near zero and never refilled. A fault test found it; the limit now grows with the free space.
- Shutting down the disk thread pool on SIGTERM made running handlers log tracebacks.
- The first audit rejected a record with `NaN` in an unrelated field, which Python's `json` writes,
  and passed an empty file.

## Headroom

- `fetch` of a small version is almost all interpreter start-up and imports.
- The audit does not read the next version while it recomputes the current one.
- A replaced origin reads the head's chain twice, once into memory and once to disk.
- A second outstanding write would probably close the gap to the buffered writer; it was not tried.
