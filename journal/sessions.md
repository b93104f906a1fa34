# Sessions at 400,000 a minute

## Problem
Each session was one record on every origin. Its creation, each turn and its deletion were separate calls, and each write took a clock reading before it and a
confirmation after it. With five turns that cost the log's loop 0.93-0.97 ms per session (measured), so one core carried about 60,000 a minute. The cap was
4,000,000 per `max_pin_seconds`. The target is 400,000 a minute with pins of an hour, which is 24 million sessions, and six times that at six hours.

What had to stay:
- After `DELETE` returns, every gateway answers `session_expired`, whatever disk an origin comes back with.
- An idle session keeps its version in the plan and in the archive, and a deleted one releases it.

## Options
Only the last was built. The others' figures are calculated.

| Option | Why not |
|---|---|
| Signed tokens, and no state | A deletion needs state, and so does the demand of idle sessions. A set of deleted IDs is as large as today's store |
| The same records, in batches | It removes the calls, but 24 million records at about 300 bytes are 7 GB, and a replaced origin copies each one |
| Gateways cache open sessions under a lease | Turns need no origin, but each deletion waits for the lease or for every gateway. Each of 128 processes would also merge 6,700 deletions a second |
| Blocks reserved in advance, so that a creation needs no write | Deletions are written at the same rate and in the same batches, so it saves only latency. A crashed gateway's blocks would hold their versions for six hours, because nobody knows how many IDs it issued |
| **Blocks with two bitmaps, in paced batches** | Chosen |

## The design
- **Two bitmaps, not a count and one bitmap.** A gateway keeps filling its block across a restore that drops all sessions. With a count, the next creation would
  revive every earlier session of the block, deleted ones included. Writes carry only their own bits, so they do not.
- **The ID** has the block, the index, the start and the lifetime, and is signed with a random key in the block's header. The fleet token would allow a check without
  an origin, but changing it would end every session. The key exists only in one model's store, so an ID cannot open on another model.
- **Blocks are grouped by deadline,** rounded up to a power of two seconds. Grouping by lifetime would give one block per session to a client that computes its lifetimes.
  20,000 sessions with random lifetimes of up to six hours take fewer than 500 blocks.
- **The origins set the interval between batches.** Group commit alone does not batch here: each of 128 processes has about 400 operations a second, and a round trip
  inside a zone is shorter than the gap between two of them.
- **One synchronous message.** An origin answers at once, with its count of changes and its count of saved changes. A later batch on the same connection then proves both
  that the write is durable and that the origin has not restarted. A stalled disk thus delays no read.
- **Any majority confirms.** The earlier client confirmed with the first two origins that had answered, so one that hung in between cost a timeout of 4 s.
- **One change log serves the peers and the file.** It holds each block's last state, and repeats the oldest block when it is four times as long as needed. So the file
  is bounded without a snapshot, whose encoding would block the loop.
- **Format 1** is read as blocks of one session, whose ID is the block's, and is rewritten at the first start.

## Measurements
`python -m benchmarks.session_scale`: three real origins on loopback, on a shared Xeon virtual machine. Each session is created, read four times and deleted, and a fifth read checks
the deletion. Unless stated, 400,000 a minute, 128 clients and 24 million sessions at the start. Runs of the same code differed by up to 0.1 cores with the machine's load.

| Code | Load | Cores of one origin's loop | Median create, turn, delete in ms |
|---|---|---|---|
| `4932f74`, two runs | 40,000 a minute, 32 clients, no sessions at the start | 0.62, 0.64 | 3, under 1, 3 |
| Blocks, alternating with those | The same | 0.13, 0.16 | 50, 29, 93 |
| Blocks, 1,500 batches a second, copying every 0.5 s | Full | 0.44-0.47; 0.53-0.54 in the series with the next two rows | 131, 55, 225 |
| And at most 1,000 copied blocks a second from each peer | Full | 0.44-0.46 | 131, 59, 229 |
| And 750 batches a second | Full | 0.35-0.38 | 260, 114, 454 |
| And 1,000 batches a second (chosen) | Full | 0.38-0.42 | 197, 90, 344 |
| The same | 32 clients, one read | 0.33-0.38 | 50, 27, 91 |

The 24 million sessions add 28-34 MiB to an origin and take 37 MiB on its disk. Six hours would take six times that (extrapolated).
With one origin killed, replaced by an empty one, paused or restarted at full load, the slowest call took 0.41, 0.52, 0.53 and 0.52 s. No call failed, and no session was lost or revived.

## The miss: it is not "almost no work"
The estimate was 0.1 cores, and the result is 0.4: about 60 µs per session instead of 950. The profile is flat. A batch costs about 130 µs whatever it holds, mostly in system calls and
wake-ups. A read costs 3 µs with its encoding, and a deletion 6.5 µs for the merge alone. The estimate had ignored that 23,000 blocks in random order miss the processor's cache.

| Attempt | Gain |
|---|---|
| Copying less often, so that one copy covers several deletions in a block | 0.08 cores. Kept: only a restarted origin depends on the copies, and it is not paced |
| Half as many batches | 0.09 cores, for twice the latency. A third fewer was kept |
| One dictionary lookup per read instead of two | 0.45 µs less per read and 0.2-1.0 µs more per write: about 0.01 cores. Dropped |

The next step is a process of its own, with its own connections, as the planner has. Forwarding the batches to it would leave their fixed cost on the loop, twice. It was not built: unlike the
planner's state, the sessions decide what the archive may drop, so the origin would have to learn each pin before its write is confirmed. A batch holds the loop for
under a millisecond, and a page of a copy for up to about 30 ms (calculated), against leases of many seconds.

The interval applies to each model, so several busy models cost an origin more than one does.

## Copying over a slow link
A page had 2 s, because its reply also carried the peer's clock. A page that took longer was requested again, behind the first, on the connection that the log uses too. With 10,000 full blocks, a replaced origin
recovered in 3.2 s at 30 Mbit/s, and not within 45 s at 8 or 4 Mbit/s. A page now has 60 s, and a late one is dated by a separate reading of the clock: 2.9, 8.6 and 16.6 s (measured, one run each).
A copy still ends only if the link is faster than the blocks change.
