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

## An attempt for a clean restart

Each origin counted the processes that had read its state from each address, and a recovery stored the counts that it saw. An origin with a valid lease table
then recovered from one active peer whose count had risen by one: no replacement could have run meanwhile, because it reads both peers.

- **Result:** `test_origin_restarts_while_one_of_three_is_down` passed 6 of 6 times, and an origin that returned after a temporary replacement stayed inactive. On real processes a publish succeeded, but `/health` stayed 503, because sessions still need both peers. In `tests/log/`, only `test_restarted_origin_does_not_answer_until_it_has_recovered` failed.
- **Why it was not kept:** it helps only after SIGTERM in the same boot and container; for a crash, the first row above is a proof. The sessions' file would need its own evidence of being current. And it makes P2 depend on the order of recovery's reads, whose late delivery the model check does not explore.
- **A crash within a whole restart:** saved with the lease tables, the same counts could show that two clean tables are current. So `test_publishing_resumes_after_a_whole_restart_with_one_crash` is not impossible. That was not built, for the last reason.

## Proof for the two lease tests

A host that hears nothing cannot tell whether the origins are down or only it is cut off, so it admits for the same time T in both cases.
The origins cannot tell that host from a dead one. A closed connection shows nothing, because one side can be reset alone.
So P5 makes them delay the fourth publish until T has passed. `test_host_admits_through_an_outage_that_is_shorter_than_lease_seconds` requires T above 120 s, and
`test_dead_host_with_a_long_lease_delays_a_publish_by_at_most_2_seconds` a delay of at most 2 s. No system passes both at one setting and cadence.
The second also sets a minimum lease of 600 s, so it contradicts LOG-7 alone. The first could pass alone only by ignoring the cadence, which breaks LOG-6.
