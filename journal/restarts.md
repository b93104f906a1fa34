# Restarts that stopped service

## Problem

After every server had stopped on SIGTERM and started again, the next publish waited 60 s. And a worker that
restarted while the head could not be loaded served nothing, although it had served the previous version until then.
Both were safe by ignorance: the origins assumed the worst lease (P5), and the worker the highest version (P3).

## Leases

| Option | Result |
|---|---|
| Store each grant | Not built: an fsync per renewal, up to 1,300 a second, and an old disk would still lack grants |
| Wait until every host has reconnected | Not built: nothing durable lists the hosts, and the one that matters is cut off |
| Save the table at a clean stop | Chosen. The publish takes 0.3 s, measured once on one machine |

A saved table is outdated if its disk is. A majority granted each lease and a minority of disks may be old, so
the only copy can be on any one origin. The model check finds a violation of P5 if recovery does without its own
table, or without one peer's. So one crash among the restarts still costs the full wait.

Backups are usually taken from stopped origins, and so contain the file. Restoring all of them would have broken P5,
which a restore had kept until then. The checksum therefore covers the log file's inode and change time, which no copy
preserves. A snapshot of the disk does preserve them, so the manual says to delete the file after one.

## The worker's version

| Option | Result |
|---|---|
| Fall back whenever the head fails | Wrong: the head may have loaded before the restart, and fail now for lack of memory |
| The agent remembers the worker's last report | Wrong: a worker can admit a version and die before it reports that |
| Write each version before its first admission | Safe, but a full or read-only directory would stop admission |
| Write the version only while a newer one fails, and remove it before the next admission | Chosen. A failed write loses only the fallback, and a removal needs no space |

The file alone was not enough: the agent retires an unused version after 2 s and moves its lease, and an engine takes longer
to start. The agent now keeps both for an absent worker until P5 ends them.

The file counts only under the agent that ran when it was written. A restarted agent cannot tell its directory from an old
copy, and the log does not record what a worker has admitted, so such a host still needs a head that loads.
