# The order of watched checkpoints

**Problem.** The watcher sorted by the marker's mtime. A marker from the future sorted after every later checkpoint, so stale weights
became the head whenever its publish had not finished first. Four fixes had each covered one interleaving.

| Option | Result |
|---|---|
| Retry that checkpoint before the next listing | Reverted: it published a mix of two saves, and blocked newer ones |
| `min(mtime, first listing)` | Right while the process lives. A restart forgets the listing |
| Record the listing in the log, or in a file | The log is unreachable in the failing case, and the directory may be read-only. Not built |
| The marker's ctime | No program can set it, a rename of the directory keeps it, and it survives a restart. It is in the future too if the file system's clock is ahead |
| Step numbers break the remaining tie | Built first. A test with a trainer that restarts from an earlier step then published stale weights |

**Choice.** A checkpoint's position is fixed at its first listing: its mtime, else its ctime, else that listing's time. The ctime alone
covers a wrong mtime with any restart, and the listing alone covers a wrong clock without one. Both are only upper bounds: a `chmod`
also moves the ctime, which made stale weights the head in a test. So if the last of one listing's new checkpoints has only a bound, and another has
an exact or a later marker time, the watcher publishes none until a marker is touched or the next checkpoint appears.

The first form of that refusal counted the last published checkpoint, which a restarted watcher lists again, and so blocked every restart on a
file system whose clock is always ahead.

It also stopped for a trainer whose clock was 5 s ahead, whenever one listing had an older checkpoint too, as at a first start. So a marker that is
at most 60 s ahead follows those that are further than its offset in the past. The 60 s are a judgment, not a measurement.

**Limit.** If both times were in the future but have passed, or are within those 60 s, before any watcher lists the marker, nothing shows that they were wrong.
