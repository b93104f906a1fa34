# Keeping other weights from a version's name on a host

## Problem

Three scripts and two review items showed hosts serving bytes that the log does not name:

- After a restore of all origins, an agent ignored every head at or below its own number.
- A file added to `pin.directory` stayed in the reused slot and entered later versions.
- A root process changed a slot through `numpy.memmap`.
- A relay that found a corrupt chunk repaired it in place, under valid pins.

## A log that goes back

| Option | Result |
|---|---|
| Put the entry's digest into the lease request | Not built. An origin that is one entry behind could no longer grant a lease, and an old entry needs a disk read |
| Read the head at each renewal | Not built. It adds a third round to every renewal, and a head carries up to 64 KiB of metadata |
| Confirm each connection once | Chosen. It sends nothing while notices agree |

An origin loses entries only while it is stopped, and sends its notice before any vote. A notice that equals the
host's head, or follows it in the hash chain, confirms its connection. Any other first notice, and any conflict, starts
a linearizable read of the host's head. Only that read decides, so one stale origin costs one read. A lease counts only if
every connection, or a majority, is confirmed. Without that rule, the renewal that is pending at a reconnection reopens
admission on a lost version.

After a divergence the agent discards its follower, updater, reporter and connections, takes a new `agent_id`, and
adopts its slots as at a start. Resetting each of their fields in place would have needed a hook in each class. Pins on
versions that the backup contains survive. Workers forget their highest admitted version with each new `agent_id`; P3 across
an ordinary restart rests on the first lease, which covers only the head.

A host that cannot reach the origins admits on a lost version until its lease ends. No protocol can shorten that.

## Writes by other processes

| Option | Result |
|---|---|
| Mode 0440 | Kept. It stops everyone but root |
| Read-only directories | Rejected: `rm -rf` of a data directory then fails for its owner |
| Immutable flag, read-only bind mount | Rejected: they need capabilities that containers lack, and outlive a killed agent |
| Sealed memory files | Rejected: they have no path in the data directory and end with the agent |
| A read lease, which blocks a writer's `open` | Measured: `EAGAIN` while the agent has its writable mapping. Unmapping and repopulating takes 0.21 to 0.24 s per GiB, and each update would need it twice |
| inotify alone | A mapping is reported only when it ends, and a user has 128 instances by default |
| Polling names, sizes, inodes and times | Kept. It cannot be relied on for mappings: on tmpfs, a read fault already makes the page writable |

The last two are combined with `/proc/PID/maps` of every process that has used the pin API. My first version read the maps
of connected processes only. The script's writer disconnects at once and keeps its mapping, so it passed unseen.

This detects and does not prevent: a root process's write can reach outputs for up to 0.25 s, or 1 s through a mapping. A live
mapping in a root process that never used the pin API, or is in another PID namespace, is found only when it ends. A background
rehash would close that gap, and find memory damage too.

Measured on a shared 32-vCPU virtual machine, with three resident versions on tmpfs:

| Files per version | One scan | Commit, with setting the times | Reuse of a slot, with its scan |
|---|---|---|---|
| 30 | 0.7 ms | 0.8 ms | 1.5 ms |
| 4,096 | 84 ms | 52 ms | 42 ms |

Reading one process's maps takes 1 to 2 ms. Each check is limited to 0.5% of a core, because pacing takes no baseline while the
agent uses 2%. So the interval grows above about 50 files per version, to 17 s for 4,096.

A changed version is revoked and downloaded into new files. Deleting only a stray file would be cheaper, but a loader may have
read it. A revoked number can return, so the admission record identifies the copy. Deriving that in the worker from its
revoked pins was a wrong guess: the worker could see the revocation before the record changed, and missed the new activation.
