# Leases that follow the cadence

## Problem
A lease on version s forbids s + 4. With a fixed 60 s and a version every 3 s, a dead host stalled
the learner for 48.1, 48.2 and 51.4 s (`benchmarks/dead_host_delay.py` on `bffed30`). So did an agent
that restarted at once, because its predecessor's lease stayed.

## Who selects the duration
| Option | Verdict |
|---|---|
| The origin, in its vote | It knows the cadence better than a new host. But its reply may be lost, so it must keep the old, longer deadline until the host acknowledges. Not built |
| The host, in its request | Chosen. It lowers its own deadline first, so one message shortens a lease |
| End a lease when its connection closes | Unsafe: a dead agent's workers still admit, and a reset can come from the network |

Proof of P5. Request i leaves at host time t(i) with duration d(i). The host's deadline is at most
t(i) + 0.98 d(i) for the last confirmed request and for every later one. An origin, and the merge in
recovery, keep the highest sequence number, and count d(i) from a later time. So each origin of the
confirmed majority holds a lease that outlasts the deadline. Origins refuse a duration above
`lease_seconds`, which is what they wait after a restart of a majority. Nothing here depends on the
policy, so the simulation draws durations at random.

The model check has a shortening and a lengthening scenario (137,116 and 125,651 states; shortening
with a restart, 1,134,541) and four new injected defects. The simulation missed
`lease_is_shortened_after_reply` in 100 seeds until it got a fault that drops only the replies.

## The policy
Only the last term was measured by itself; the others follow from arithmetic.
- The median of 7 intervals. A mean or maximum gives long leases after each evaluation pause.
- 3 intervals less the lag: a host renews on s until it activates s + 1, and then s + 4 is nearer.
- The time since the last version, not 3 times that: a 20 s checkpoint would give a 60 s lease.
- No interval yet means the minimum, so the first versions of a run are covered.
- A minimum of 8 s: the greatest that keeps the delay within 2 s for a host that lags by one version
  at 3 s. Admission now survives an outage of the origins for 5.8 s instead of 44 s at that cadence.
- 1 s per 250 hosts. A fleet of over 2,750 therefore misses the 2 s; 10,000 hosts get 40 s.
- 16 times the last renewal's latency. I first thought the fleet term enough, but it does not see an
  overloaded host. See the lapses below.

A host that dies during a long pause, or before the learner speeds up, still delays one publish by up
to `lease_seconds`. Avoiding that needs short leases during every pause.

A renewal's rounds timed out after 0.5 s, and each attempt reset that timeout, so a host with a longer
round trip never got a lease. Short leases expose this; the timeout is now a quarter of the lease.

## Measured
32 shared cores, load average 8 to 97. Delay by a dead host at 3 s: 0.00, 0.01, 0.00 s at low load;
0.53, 0.08, 0, 0 s at high load; at 1 s: 3.2, 4.1, 4.1 s.

`benchmarks/control_plane_scale.py` as it then was, with a version every 3 s, the busiest origin's cores, one run each:

| Hosts (per driver process) | Idle, before and after | Publishing, before and after | Lapses after |
|---|---|---|---|
| 2,000 (400) | 0.23, 0.43 | 0.49, 0.61 | 0 |
| 10,000 (1,250), without the latency term | 0.47, 0.40 | 0.72, 0.52 (not comparable: 6.3 and 9.6 s per version) | 64, all at the start |

2,000 hosts is the worst case, the largest fleet with 8 s leases. With 1,250 of them in one process,
that process saturates its core (95%). Leases then lapsed while publishing, where fixed ones did not:
2,484 and 1,253 times without the latency term, 116 and 325 times with it. The term does not protect
a first lease: 884 and 1,448 lapsed in the start phase.

## A restarted agent
Workers read the admission record for each request, and a starting agent overwrites it under the
directory's lock, so the predecessor's lease admits nothing and can be released.

| Option | Verdict |
|---|---|
| One holder ID per address | Sequence numbers would have to survive a restart, or an origin keeps the old lease and grants the new one |
| A new holder replaces the others of its address | A late request of the dead agent would replace the live lease |
| Store the ID in the directory, and release it by name | Chosen, if the boot, address, device and inode match: the agent of a copied directory may still run |
