# Catching up while publishing continues

A full copy of a large model takes up to 30 publish intervals. Every path that answered "behind" with
another full copy therefore never ended.

| Path | Fault | Change |
|---|---|---|
| Upload without its base | Stored in full, and so was each one that began meanwhile: 17 at once in one run | Store the deltas. The origin acknowledges and accepts only once the chain is complete |
| Refill | It copied the peers' newest full copy, and they write one every 32 versions | Take the deltas from a version that is already here |
| A host's chain | At most 16 deltas | Bounded by the payload cache and the chunk's length |
| A host's chain at an origin | A full copy destroyed that version's deltas | The replaced pack stays beside it |

A first bound of three arriving uploads failed in the simulation at a ratio of 30: small deltas queued
for up to 1.6 s behind the refill's chunks, were dropped, and had to be refilled too. The bound of three
now counts dense uploads only. A health check that demanded every version but the head would fail under
the same queueing, so a version may also be missing for 2 s after its commit.

A host on a link of 343 KB/s still failed in the simulation once it got chains. A stream reports progress per
read of 1 MiB, so every source looked silent, was replaced after 0.1 s, and sent the chunk too: 630 KB took
6 s. Now the kernel's count of received bytes is read when no read has ended. If it grows on two links,
moved chunks stay. One link is not enough, because a slow parent must still be replaced.

## A full archive

One unchanged tokenizer file made each dense version a delta of the one before. No pack could be
dropped, and the full copy that would break the chain had no space: a limit of 6.5 copies refused version 7
for good.

- Deltas that cover at most an eighth of an upload are replaced by their content before the pack is sealed.
- For other chains, the oldest version that may be pinned is rewritten in full. Reserving its space
  within the limit was rejected: any upload can take the reserve, unless every limit shrinks by one copy.
  Instead that one file does not count until it is complete, so it never takes what a publish needs.

## TLS beside a busy learner

`ssl` takes the GIL for each 16 KiB record, with sockets and with memory buffers alike, and each
acquisition took 5 ms. A new publisher needed 30 to 160 s for its base. A small process per bulk socket now does the
encryption. For 256 MiB beside a thread that runs Python, one run on a machine with other load measured:

| Seconds | Without TLS | With TLS |
|---|---|---|
| Dense upload | 2.4 | 3.0 |
| Base download and sparse upload | 5.8 | 6.6 |

## A stalled disk

Withdrawing a version waits for the threads that use its storage. A timeout was rejected: a write that
resumed afterward would change a slot that holds another, verified version. The wait logs an error every 30 s.
