# The control plane at 10,000 hosts

## Problem

Every host talks to every origin: heartbeats, leases, upload and commit notices, sources and the
retention plan. An origin is one Python event loop, and must stay under one core.

## Design

| Cost | Bound |
|---|---|
| Periodic heartbeats | The interval grows with the fleet: about 1,500 a second per origin |
| Heartbeats that report a change | A minimum gap per host, likewise: at most 3,000 a second |
| Finding silent hosts; a gateway's increments | Ordered dictionaries, so only the results are touched |
| Planning | O(N log N) a round, and rounds are spaced to take a tenth of a core |
| Pushing sources and plans | Only to hosts whose assignment changed, in batches, a quarter of a core |

Gateways long-poll with a cursor instead of receiving pushes: a slow gateway gets fewer, larger
increments and the origin keeps no queue for it. Silence is counted in sweeps, not seconds, so an
origin that was paused does not expel the fleet.

## What broke

All figures are measured with `benchmarks/control_plane_scale.py`, 10,000 lightweight agents and three
real origins, on a 32-vCPU machine that other jobs kept saturated (load average 25 to 100). Times are
therefore noisy upper bounds; the counts are what the fixes are judged by.

| Symptom | Cause | After the fix |
|---|---|---|
| 17,272 connections closed with a failed integrity check during a simultaneous start | The server switched to the session key in a deferred callback, and uvloop read and answered the client's first call before that ran | 0 |
| 975 handshakes timed out | One `accept` per iteration of a busy loop | 0, with up to 256 accepts per iteration |
| An origin exited | uvloop raises from `write` between a socket error and `connection_lost` | Treated as a lost connection |
| After an origin's restart, 1,846 live hosts left the gateway's view and hosts' sources changed 21,281 times | A stall in reconnections looked like a complete roster | 0 and 0: the origin compares its roster with its peers' |
| 263 live hosts left the view during a simultaneous start | The view trusted a snapshot from an origin that was still accepting | 0: a host missing from a snapshot gets one silence timeout |
| 663 needless reloads from the archive | See `retirement.md` | 0 |

Sources changed 75,634 times during the first simultaneous start and about 10,500 times afterward.
The first two fixes and the pacing of pushes went in together, so their shares are not separated.

## Tried or considered

- **Caching each host's sources.** Looking them up was 14% of the planning origin's samples while
  publishing, since most pushes change only the plan. Its lead over the other origins fell from 0.08
  to 0.03 cores (one run each). Kept.
- **Garbage collector settings.** Collections were 4.8 s of an origin's first 30.6 s of CPU, mostly
  while hosts joined, and a full one pauses it for 0.5 s. Left at the defaults: the target is met, and
  rarer collections would hold on longer to chunk buffers that are caught in cycles.

## Result and headroom

The busiest origin used 0.45 cores idle, 0.59 with a version every 10 s and 0.71 while all hosts
started; `docs/retention.md` has the table. From 2,500 to 10,000 hosts memory grew by 11 KiB a host,
and the time to the last commit notice and to a complete roster grew about fourfold, so linearly.

A commit notice takes 1.2 s to reach the last of 10,000 hosts, because each origin writes an upload
notice and a commit notice to every socket in turn, on the loop that also answers the publisher.
Giving each origin a different third of the hosts to notify first, or relaying notices along the
broadcast topology, would cut that; neither was built.
