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

The first design. [Storing and forwarding](#storing-and-forwarding) has since replaced O_DIRECT, the
reader's rebuild, its bulk sockets and its thread counts.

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

## Storing and forwarding

An origin held three copies of the model, rebuilt every version before its commit, and reloaded the
head after a restart. Now it only writes and forwards payloads, and readers use the broadcast's
protocol. Packs go through the page cache, because receivers read them while they are written.

**The origin rebuilds.** An empty host needs whole chunks from someone, so the origins have to be able
to rebuild, and then one path serves every reader. It is also faster than the reader's rebuild was,
because three processes share the work. Measured with `benchmarks/archive.py`, old (`bffed30`) and new
alternately, at a load average of 20 to 95. Seconds; each figure is the median of three repetitions,
except the replacements.

| | Old | New |
|---|---|---|
| `fetch`, 1 GiB, full copy | 1.56, 1.57 | 1.72, 1.44 |
| `fetch`, 1 GiB, 4 deltas | 2.36, 2.34 | 1.50, 1.91 |
| `fetch`, 1 GiB, 29 deltas | 6.39, 5.78 | 2.75, 2.99 |
| `audit`, 1 GiB, 30 versions | 17.8, 12.3 | 8.6, 6.2 |
| Empty host, 1 GiB, 29 deltas | 3.05, 1.30 | 3.29, 2.33 |
| Replacing an origin, 1 GiB | 18.2, 10.8 | 9.0, 9.2 |
| `fetch`, 16 MiB, 4 deltas | 0.51, 0.78, 0.56 | 0.57, 0.90, 0.60 |
| `audit`, 16 MiB, 200 versions | 4.46, 5.85, 4.86 | 3.80, 6.40, 4.67 |
| Replacing an origin, 202 packs of 16 MiB | 3.67, 5.75, 3.75 | 44.0 before the fix below, 6.16, 3.72 |

The empty host is the price: the old origins sent the head from memory. A 16 MiB chunk behind 31 deltas
takes 142 ms of CPU: 64 in `numpy.add.at`, 29 to decode the patches, 14 to read and hash the payloads,
and 13 to write the temporary file.

**One chunk at a time.** The first version rebuilt an aligned window as large as the largest chunk in the
chain, and kept the last one for each receiver. It read chunks of an upload that had not arrived, and
each receiver could hold 16 MiB. Now a chunk is rebuilt in place through every pack whose chunks are no
larger. Where the layout changes or the chunks are larger, the base's own chunk is rebuilt and kept.

**Rebuilt chunks wait in the page cache.** A permit that is held until the chunk is sent would bound the
memory too, but two paused receivers would then stop all others. With two permits for rebuilding alone
and a temporary file, nine readers of a 512 MiB version add 35 MiB to an idle origin's 32 MiB.

**Blame.** The fast attempt checks only the final content. After a failure a second one checks each
pack's result, which separates a corrupt payload, a corrupt row and a publisher's wrong delta, and
names the right upload. Retrying inside each layout instead doubled the work with every layout change.

What a review, the tests and the simulation found:

- A replaced origin assigned a third of each pack's chunks to itself, and waited 0.2 s for them to be
  late. It now reads from itself only to repair a corrupt pack.
- One chunk of a sparse version spans many of its base. With another of those corrupt on each origin,
  none could rebuild it. The reader now waits for the repair, and tries once more.
- With another row corrupt on each origin, no table was readable. A vote on each byte recovers it.
- An origin that finished an upload from its peers stored a corrupt row in a consistent pack. Every
  pack is now compared with its log entry.
- An upload whose base was found damaged could be retried for ever. It is now stored again in full.
- With one origin down, a wrong delta stalled hosts without an error, and delayed the repairing
  publish by 10 s (now 0.4 s).
- A sealed dense pack has no base, so origins declined every receiver that had one.

## Headroom

- `fetch` of a small version is almost all interpreter start-up and imports.
- The audit does not read the next version while it recomputes the current one.
- One receiver uses one thread of each origin, and receivers share no rebuilt chunks. Applying all
  deltas to one cache-sized block at a time should shorten `numpy.add.at`; it was not tried.
- An origin that lacks a version does not say so, and its share of a read moves only once it is late.
