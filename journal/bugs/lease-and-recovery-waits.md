# Waits that keep P2, P5 and revocation safe (open)

Found by a model-run reader of the manual. Each has an expected failure in `tests/known_issues/test_origin_issues.py`. No code was tried for them.

| Wait | Why it stays |
|---|---|
| With three origins, one down and another restarting is an outage | The restarted disk may be old, and the only copy of a vote on the origin that is down. After a crash nothing can exclude that. After a clean stop, the lease marker shows that the disk was not rolled back, but not that no replacement has voted meanwhile. Peers could vouch for the last incarnation; that changes the recovery rule, and needs its own model check |
| A crash within a majority's restart delays publishing by a lease | The only copy of a lease may have been in the crashed origin, because another's saved table may predate a replacement |
| A dead host delays a publish until its lease ends | A dead host looks like one that is cut off and still admits |
| At a fast cadence, an outage of the origins ends admission after 5.8 s | The converse: a longer lease lengthens the previous wait. `--min-lease-seconds` selects the balance |
| `revoke` waits 16 minutes for a lost or removed host | Its workers may generate for that long. A clean stop of the agent does not end them either |

An origin also keeps about 100 bytes per version in memory, for request IDs and update IDs. Moving them to an index in SQLite needs a new log format, and a disk read in every vote.
