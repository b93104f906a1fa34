# Waits that keep P2, P5 and revocation safe (open)

Found by a model-run reader of the manual. Each has an expected failure in `tests/known_issues/test_origin_issues.py`. No code was tried for them.

| Wait | Why it stays |
|---|---|
| With three origins, one down and another restarting is an outage | The restarted disk may be old, and the only copy of a vote on the origin that is down. After a crash nothing can exclude that. After a clean stop, the lease marker shows that the disk was not rolled back, but not that no replacement has voted meanwhile. Peers could vouch for the last incarnation; that changes the recovery rule, and needs its own model check |
| A crash within a majority's restart delays publishing by a lease | The only copy of a lease may have been in the crashed origin, because another's saved table may predate a replacement |
| A dead host delays a publish until its lease ends | A dead host looks like one that is cut off and still admits |
| At a fast cadence, an outage of the origins ends admission after 5.8 s | The converse: a longer lease lengthens the previous wait. `--min-lease-seconds` selects the balance |
| `revoke` waits 16 minutes for a lost host | Its workers may generate for that long |

## Second examination

A model-run developer looked for a safe rule for each, again without code. In each row the origins see the same in both runs, so they must act alike.

| Run in which the wait is useless | Run in which ending it breaks a promise |
|---|---|
| A restarts while B is down, and nothing is lost | A and B committed a version while C was cut off, and A's disk was rolled back. A and C would give the number to other weights (P2) |
| A crashed, B and C saved their tables, and no host has a lease | A and a temporary replacement of B granted a lease that C missed. The host is cut off and admits (P5) |
| A host with a long lease is dead | It is cut off, and admits until the lease ends (P5). Leases of 2 s would avoid that, and end admission in every longer outage |
| The origins are down, and the host could admit | Only the host is cut off, and the origins publish once its short lease ends (P5). Here the host sees the same. This test and the previous one cannot both pass with one lease duration |
| A removed host has no worker | Its agent has stopped, and a worker still generates on the revoked version |

Narrower cases could be fixed, and were not built. If the restarting origins stopped cleanly, their peers could confirm that no other incarnation has run since.
That changes the protocol that P2 and P5 rest on. A host that stops cleanly [no longer delays `revoke`](removed-host-delayed-revocation.md).

A crash within a majority's restart has a second design, also not built. Each origin would store a lower bound of its leased versions, and recovery would assume
a lease on the lowest bound instead of version 1. Up to three publishes would then pass at once. But the grant to a lagging host would need an fsync, and would fail on a full disk.
