# Slots and pins

## Problem

A host holds a few versions in shared memory. Refilling a mapped slot is much faster than creating one, but it
changes the bytes under any reader. Agent and workers are separate processes, and either can be killed, paused or restarted.

Background: epoch-based reclamation frees nothing while one old reader lives, so pins are counted per version, as with hazard
pointers. Revocation is the validation step of a seqlock. Both come from the project's design notes; I read no papers for this.

Figures are measured with `python -m benchmarks.slots_and_pins`: 256 MiB, median [range] of 5, on a 32-vCPU AMD EPYC
virtual machine at a load average of 50-60 from other work.

## Slot reuse

| Acquire and fill | ms |
|---|---|
| New slot | 288 [238, 408] |
| New slot, prefaulted in the background | 45 [31, 47] |
| Reused slot | 43 [22, 53] |

Spare slots therefore keep their mappings, and the agent prefaults one after an activation. The prefault calls
`madvise(MADV_POPULATE_WRITE)` through ctypes, which releases the GIL.

I expected workers to need the same trick, since they map each version anew. They do not: a step costs 45.5 µs in the first
second on a version and 46.6 µs in the next. A cache of mappings would also have kept deleted files allocated, so there is none.

## Pins

A pin is a shared `flock` on the version's `record` file, and the agent takes the exclusive lock before it refills. Counts kept
by the agent were rejected without a trial: they are lost when it restarts, and cost a round trip to a process that may be paused.

Pinning costs 43 µs, mostly opening and decoding the record. A worker holds one pin per version instead of one per request, and
starts and cancels a request in 15 µs, of which the admission check is 8.

## A paused worker

| Option | Verdict (reasoned, not timed) |
|---|---|
| Wait for it | One `SIGSTOP` stops the whole host |
| Kill it | Needs a shared PID namespace, and would kill a user's own process |
| Unlink the files | Its mappings keep the pages, so the memory bound fails |
| Truncate the files | `SIGBUS` when it continues |
| **Mark the record, then overwrite** | Chosen |

The agent writes `REMOVED` in the record before it touches the files. The worker reads that byte after each step and before it
emits the token, which costs 1.4 µs. Each version gets a new record inode, so a slot's reuse cannot make an old pin look valid. Files
never shrink. At first, one that was no longer needed had its pages freed with `MADV_REMOVE`, but a revoked reader's next access
allocates the page again, and raised SIGBUS on a full tmpfs. Without the removal, the reader keeps the pages and a larger version does not fit.
So an obsolete file is now renamed and grown where possible, and pages are removed only while four slots' space is free. Because revocation is safe, the grace
period is only 0.25 s.

The first design aborted every request at the end of the hand-off window. That let an early eviction, made only to stage a
version that might never commit, abort requests sent straight to a worker. Evictions now have two levels: requests that can move do so within the window, and
the rest are aborted only when a committed version needs the slot.

## The admission record

Version and lease deadline are one checksummed record, which the worker reads after pinning. The socket between agent and worker only says
"read again", so a lost message costs time and never safety. From activation until 32 new requests have stepped for one 2 ms time slice takes
4.9 ms [3.6, 13.9].

A record with a future deadline is dangerous if it comes back from a copy of the directory, or survives a reboot. Refusing whenever the agent is
down would be safe, but an agent restart would then stop its host although the lease still holds. A worker instead accepts a
record only from an agent that it has been connected to, and never one with a lower sequence number.

## Slow engines

A lease on the host's current version says nothing about an older version that an engine still serves. Refusing during each load is
safe but costs the load time in throughput. A lease per worker multiplies the origins' work. Instead the host takes its lease on the oldest version that a slow worker serves, at
most 2 behind the current one, and writes that bound in the record first. A worker admits only on versions that it has itself seen as current. Without
that rule, a restarted worker could load an old version for a resumed request and then admit on it.

## Stand-in engine

All requests share one interval, so a FIFO queue and one timer replace a task per request. CPU per step is 48 µs in a bare loop, 47 µs unpaced under the
executor (equal within noise), and 60 µs with 500 requests paced at 0.1 s.

Parsing the header of 50,000 tensors blocked the worker for 330-410 ms at each activation. Successive versions have equal headers, so the
result is cached by header bytes: 1.7 ms.
