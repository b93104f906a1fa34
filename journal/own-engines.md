# Users' own engines: reports and old versions

## The problem

In a trial with Ray actors on `LocalVersions`, the transfer worked, but the engines were invisible. `wait_for_fleet` timed out with
"0 of 0 workers", `status` showed a lag of 0 while they were a version behind, and `pin_version` refused any version that was not resident.

## Reports

The options were compared by reading the code. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where a report goes | `HostState.own_engines`, which only the status and the readiness read | A `WorkerState` with a flag. Every reader in the gateways, the allocator and the eviction would need a filter, and one omission routes a request to a process without a port |
| Whether `DeviceVersions` reports by itself | With `reports_loads=True` | Always. A released program that holds pins on all its copies would begin to block its learner's `wait_for_fleet` |
| A hung process | It counts as not ready, as a worker does, and keeps its old pins. The error names it | It leaves the count. This was built first, because nothing restarts a user's process. But a load that holds the GIL for 6 s looks the same, so `wait_for_fleet` returned while that engine had the older version |
| How a hang is found | The link's thread repeats the report each second. `valid_seconds` adds a deadline for the user's own thread | Only calls from the user's thread: an idle or loading engine would look hung |
| A restart of the agent | The admission record has the number of reporting processes, and the next agent waits up to 1 s for them | Nothing: the first heartbeat could lack an engine, and `wait_for_fleet` would return early. A fixed delay: every restart would pay it |

A report above the host's current version is refused, because a training step passed by mistake would satisfy every `wait_for_fleet`.

## Old versions

`pin_old_version` is a new method, because released programs rely on `pin_version` refusing at once. A request is part of the process's report,
so it ends with the process and is repeated to a new agent, without state on disk.

The host decides, not the planner: the version must be on this host, and a rebuild needs no origin. The slot cache appends local versions to the plan's list.

- They rank last, so a publish and the plan take their slots first. The download's path is unchanged.
- A fill starts only if the plan, the pins and the engines leave one of the slots for old versions unused. It never revokes a pin.
- An evicted version is not filled again without a new call. So the plan and a pin cannot take turns evicting each other.

Leaving a held version off that list was rejected: with three slots, it would be the first to get an eviction after the next publish.

## Measurements

Measured with `benchmarks/own_engines.py`: one origin and one agent on 10 cores, with other load on the machine's remaining cores. Medians of 7 calls in one run.

| | 1 process | 100 processes | 100 models |
|---|---|---|---|
| `report_loaded_version` | 12 µs | 18 µs | 12 µs |
| `wait_for_fleet`, already ready, polling every 50 ms | 60 ms | 62 ms | 60 ms |
| The same, woken by each roster change | 6 ms | 6 ms | 8 ms |
| `publish` of 8 KiB and `wait_for_fleet`, polling | 77 ms | 92 ms | 108 ms |
| The same, woken | 36 ms | 46 ms | 35 ms |
| `weightcast status`, two runs | 0.40, 0.56 s | 0.54, 0.38 s | 0.82, 0.53 s |
| The idle agent's share of a core, two runs | 1.2%, 1.2% | 2.8%, 3.2% | 23%, 25% |

The reports of 100 processes cost about 2% of a core, so most of the last figure is probably the cost of holding 100 models.

| `pin_old_version` | From the history | From the archive |
|---|---|---|
| 1 MiB | 24 ms | 33 ms |
| 256 MiB, first run | 1.39 s | 1.81 s |
| 256 MiB, second run | 0.03 s, with 0.1 s of the agent's CPU time | 0.42 s, with 0.3 s |

A fill is paced like any update, and load on the same cores reproduces the first run. Measured on 10 cores, four calls each, idle and busy alternately:

| 256 MiB | From the history | From the archive |
|---|---|---|
| Idle cores | 0.03-0.04 s, with 0.14-0.19 s of the agent's CPU time | 0.20-0.28 s, with 0.27-0.33 s |
| A busy loop on each core | 1.0-1.5 s, with 0.15-0.19 s | 2.0-2.7 s, with 0.22-0.26 s |

The CPU time does not rise. The agent uses 0.10 to 0.15 cores, within the 3% of a saturated host that pacing allows.

A fetch of 24 MiB at 100 Mbit/s, with a publish every second and a worker under load, took 2.2 s with four slots. With three it started five times and took 9.4 s (one run each).

Measured under load, for about a minute each: two hosts with one worker and two own engines each, 8 concurrent generations, a 4 MiB version every 1.7 s,
and a process that pins a random old version for 2 s at a time.

| Slots | Faults | Old pins with the right bytes | Fills | Generations | `publish` and `wait_for_fleet`, median and worst |
|---|---|---|---|---|---|
| 3 | None | 21 of 21 | 21 | 616, no failure | 0.24 s, 0.57 s |
| 4 | None | 31 of 31 | 28 | 611, no failure | 0.25 s, 0.48 s |
| 4 | The agent killed three times and paused for 8 s; one engine paused for 9 s and one killed | 26 of 26 | Not counted | 608, no failure | 0.25 s, 5.8 s |

In the last run, two calls returned without the engines of the disrupted host, at about the end of the agent's pause. A silent host leaves the fleet, with its workers and engines.
