# The archive's pins come from sessions

## Problem

A request with `weight_version` may run on a version that its age no longer protects. It needs the
archive whenever it moves to another host. The origins learned of such requests from soft state: hosts'
heartbeats, gateways' waiting requests, the last report of a departed host, and marks that a restart
restored for 30 s. Each source was added for a bug, and one case stayed open: a host that was cut off
before its first report, or across a restart of the origins. The archive then dropped the version for good.

The schedule `unreported_evaluation` reproduces it: the host is cut off before the request, the gateway
right after its start, and the origin restarts. On disks and on storage, the old code dropped the
version at the first publish after 35 s (simulated).

## Options

| Option | Result |
|---|---|
| Restore the saved pins for `max_pin_seconds` | One line, and it passes the old expected failure. It cannot cover a request that no origin has heard of, and it keeps finished evaluations' versions for 15 minutes after every restart. Not built further |
| Put pins in the log | The log's index is the version, and it has one open slot. Not built |
| One ordinary evaluation session per version, deleted 30 s after the last request | My first plan. Reading the code showed two faults. The planner counts an open session as demand, so the version would keep a slot or a keeper for 30 s, and for `max_pin_seconds` after a gateway's crash. And a session expires `max_pin_seconds` after its creation, so a later request outlives it |
| A session of its own kind, no older than the request | Chosen |

## Design

`gateway/archive_pins.py` stores a session with the prefix `pin-` on a majority before an evaluation's
first attempt. The planner does not count it, and no client can name it. A request shares an existing
session only if that was created at most `max_pin_seconds` / 1000 before the request's pin began.
Otherwise the gateway writes a new one, and then deletes the old. So:

- The session outlasts the request, within a twentieth of the assumed clock error. No renewal has to
  arrive, and the gateway and the host may fail at any time.
- A gateway process writes at most 1,000 sessions per version and `max_pin_seconds`.
- Resumptions and the turns of a session keep their pin's start, so they mostly need no write.

The 30 s after the last request stay on the origins, as a delay after the last session. Before a removal
from storage, an origin asks a majority, and only origins that have copied their peers' sessions answer.
That condition also replaces the wait for the hosts' reports at a start.

## What stayed, and why

- **Saved pins.** I had meant to delete them. But a new cluster on the same URL has no sessions, while its
  predecessor's gateways and hosts may run on. It keeps the saved pins for `max_pin_seconds`. Origins
  whose disks were all rolled back keep them for 30 s, and a gateway writes its session again every 10 s.
  Without that rewrite, `storage_evaluation_and_old_disk` loses the version (simulated). The pins reach the
  storage's marks with the next scan, so a cluster that is lost within that time relies on the rewrite alone.
- **Ages from peers and marks.** Ages from the entries' timestamps would delete about 60 lines (estimated). But a
  publisher's wall clock would then decide when bytes are deleted, and the assumptions exclude wall clocks. Lost
  ages only make the archive keep more. Not built.

## Costs

- An evaluation's request waits for one session write, unless it can share one. Not measured.
- Without a majority of the origins, a resumed evaluation is refused with `not_ready`; before, it ran. A new one
  has always needed a majority.
- A killed gateway keeps its evaluations' versions for up to `max_pin_seconds`.

The gateway gained about 125 lines.

## Pins without a session

Direct requests and `LocalVersions` pins at first kept nothing, because neither can move. But `fetch` and `audit` need
their versions too, and the manual promised them: `direct_evaluation` lost version 1 under a running request
(simulated). So an origin also counts the pins in its current roster, in about 15 lines. No reload depends on them,
so it keeps no reports of departed hosts, and a starting origin does not wait for the roster.
