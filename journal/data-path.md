# The data path

It replaces the transfer of [broadcast.md](broadcast.md), the processes of
[large-models.md](large-models.md) and the origins' resident copies. The comparison with 0.1 is in
[data-path-results.md](data-path-results.md).

## Problem

An agent spent 3.3 times the CPU time of a minimal verifying relay on a dense update, and 10 memcpys on
a sparse one. Each chunk cost an offer, a request and an acknowledgement on the event loop, and every
rebuilt byte went through BLAKE3, on each origin too. Pacing could only spread that cost, so P7 failed.

## Verification

BLAKE3 stopped at about 9 GB/s over all threads, so hashing rebuilt content bounded a sparse update.
Now BLAKE3 covers the bytes on the wire, and XXH3-128 the rebuilt ones ([gpu-checksum.md](gpu-checksum.md)).

XXH3 does not resist a chosen input, so it must never be the only check of bytes that a relay chose.
The chunk table therefore commits the BLAKE3 of the publisher's own payload. Only that payload, on a
verified base, is checked with XXH3; any other is checked with BLAKE3 of the content. A first version
accepted an unchanged chunk on its XXH3 alone. A relay could have forged that, so the shortcut was removed.

Origins no longer apply deltas before the commit. The publisher decodes each payload instead, which it
can do while the chunk is in its cache. A payload that is damaged after that proof and before its hash
is committed and serves nowhere; the next publish is then taken in full.

## Rebuilding a sparse update

Milliseconds for 256 MiB with 1% of the words changed, copy, patch and XXH3 included. One memcpy takes 28.

| Design | Wall | CPU |
|---|---|---|
| **One thread, blocks that fit the L2 cache** | 45 | 46 |
| Two threads | 30 | 54 |
| **Four threads, whole chunks** (above 384 MiB) | 20 | 73 |
| Eight threads, small blocks | 81 | 145 |
| A ready spare, which only needs the patch and the hash: one thread; four | 46; 17 | |

Small blocks on several threads hand the GIL over too often. The ready spare is hardly faster, and
adds a background copy that counts as postponed work. Decoder processes, which 0.1 used, became
unnecessary without BLAKE3. The encoder keeps its processes, because its many small numpy calls would
contend with the learner for the GIL.

## Streaming in place of pulling

A pull costs messages per chunk. A fixed tree costs none, but follows its slowest edge. We stream along
eight stripe trees, and pull only the chunks that are late ([late-chunks.md](late-chunks.md)). A chunk
passes from the thread that receives it to the threads that send it, without the event loop. Those
threads still run a few lines of Python per chunk, so the chunk count matters:

| Change | Effect |
|---|---|
| 16 sparse chunks in place of 64; then one rebuild thread in place of two | Agent CPU 174, 144, 114 ms on a loaded machine |
| Dense chunks of 1 MiB in place of 512 KiB | Activation on saturated hosts 7 s in place of 12.6 s |
| A compressed chunk is decoded once, on arrival | The same, 13 s in place of 16 s |

## What it cost

- A host without a base is served more slowly from a chain of deltas than from a resident copy:
  2.3 to 3.3 s per GiB, against 1.3 to 3.0 s.
- The proof raises the learner's CPU time for a 1% update by about 30%.
- Without a changed switch interval, a dense upload beside a pure-Python thread takes 0.8 to 1.1 s, not 0.58 s.
- The code is not smaller. `broadcast/` went from 2,392 lines and 56 constants to 1,778 and 25, and
  `archive/` from 1,617 and 26 to 1,561 and 17. All packages of the data path together went from 15,751
  lines and 260 constants to 15,890 and 218, with two stored formats to read.
