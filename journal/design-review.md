# The design review of 0.2

## Problem

The source grew from 60,642 lines (`4932f74`) to 80,070 (`8597d289`). The aim was to return to
60,642 without losing a feature, a promise or readability. **It is missed by about 20,500 lines.**
The review removed little, because it found little that can go. All counts are measured, with
`wc -l` on `src/`.

## Method

The reviewer did not write the code. Tools covered all of the source. By eye, the review covered
`cli/` and large parts of `origin/`, `agent/`, `log/`, `archive/`, `publisher/` and
`engines/external/`, about a quarter of the lines. No coverage run was made, so a branch that
nothing reaches may remain.

| Attempt | Result |
|---|---|
| vulture | About 115 names. Nearly all are commands, documented API, fields of a stored format, or hooks that a library calls |
| Members that no expression reads, and parameters that no caller passes, by mypy's inferred types | 4 more members or parameters that vulture cannot see, because their names are common |
| Messages that nothing sends, unused enumeration members | None |
| Repeated runs of 5 lines, repeated syntax trees, equal function names | 2 pieces of logic. The rest are signatures, imports and lists of fields |
| Functions that only forward their arguments | 9, each of which hides a private member or implements an interface |
| Code for old peers | None found. The branches for earlier formats read stored data, or fence a paused origin of an earlier release |
| Comments | 8% of the lines are comments and docstrings. Those that mention an earlier release describe a stored format |
| `devtools/` (2,953 lines) | It stays in the wheel: `demo`, `cluster up` and `bench` run on it |

## Steps

| Step | Lines of source |
|---|---:|
| `origin/` becomes `log/`, `fleet/`, `content/`, `models/` and `planner/`. `engines/external/` becomes `modes/`, `servers/`, `generation/`, `adapters/`, `ranks/` and `checks/` | +19 |
| No import cycle remains, and an `acyclic_siblings` contract forbids new ones | +41 |
| Code that nothing or only tests used is gone. `read_from_majority` replaces 3 loops, and `run_blocking` the repeated one-off event loop | -67 |
| The transformers engine becomes a package | +1 |
| `agent/directory_files.py` takes the lock and the repair of files from `agent/host.py` | +33 |
| `has_room` and its like become `has_capacity` | +3 |

Six benchmarks (731 lines, outside `src/`) are gone. Entries of this journal cite them, and
`8597d289` has them.

| Removed | What measures it now |
|---|---|
| `dense_path.py` | `update_cost.py` and `targets.py` |
| `object_archive.py` | `rank_seeding.py --archive-url` |
| `publish_latency.py` | `publish_cases.py` |
| `session_scale.py` | `control_plane_scale.py` |
| `single_machine_fleet.py` | `weightcast bench --agent-count` and `control_plane_scale.py` |
| `slots_and_pins.py` | No microbenchmark. `weightcast bench` includes refills and pins |

## The cycles

| Cycle | Change |
|---|---|
| `archive.space` and `archive.store`; `replica.leader` and `replica.group_pin`; `transport.fan_out` and `transport.connection` | The lower module declares a protocol with the members that it uses |
| `transport.router` and `transport.connection` | A handler's first parameter is `Any` in the router's type. Each handler still annotates it. A checked type would need `Role` and `dial` in other modules, or a generic `Router` |
| `publisher.tags`, `base_tags` and `rollback` | `commit_tag` and `tag_base` call each other, so they share `tag_commit.py`, with `hold_upload` |
| `engines.external` and both plugins | The release check is in `engines/releases.py`. `tensor_names.py` and `expected_weights.py`, which the ranks use too, moved up to `engines/` |

## What stands between the result and the aim

Each module counts for one row, by its name. A feature's lines inside shared modules count for the
lower rows, so the upper ones are lower bounds.

| Feature | `4932f74` | After the review | Growth |
|---|---:|---:|---:|
| Named models | 0 | 2,164 | 2,164 |
| LoRA adapters | 257 | 2,050 | 1,793 |
| Tensors on devices, and quantization | 0 | 2,284 | 2,284 |
| Tags, settings and restores | 0 | 1,649 | 1,649 |
| A host's history | 0 | 1,209 | 1,209 |
| `explain` | 0 | 868 | 868 |
| Engines: traced layouts, the SGLang plugin, several hosts | 6,939 | 9,837 | 2,898 |
| Allocator, planner and worker | 6,231 | 7,292 | 1,061 |
| Origins and archives | 8,564 | 10,008 | 1,444 |
| Gateway, sessions and HTTP | 5,366 | 6,358 | 992 |
| Publisher and data path | 15,004 | 16,601 | 1,597 |
| Agent, log, commands and the rest | 18,281 | 20,857 | 2,576 |
| Total | 60,642 | 81,177 | 20,535 |

The six new features are half of the growth. Only removing features reaches the aim. The largest
single choice is the two archives: the one on storage has its own ownership, retention and repair.

## Left as it is

- A publisher's first publish calls `resolve_base` twice. The second call returns at once. The
  first must precede the creation of the model, and a separate step for it in every publish would
  cost the ranks one more collective.
- `ClaimRound._keep_download_slot` is a special case. [The run](real-size-run.md) that needed it
  explains why.
- `FleetReporter` and `LogFollower` take 14 and 12 arguments, mostly callbacks with defaults that
  only tests and benchmarks use. One protocol for each would be shorter.
- `agent/host.py` has over 600 lines. Its eviction shares most of its state with the rest.
- `agent/` and `publisher/` have over 30 modules each, and would gain from the same grouping.
- Only tests read `RosterUpdate.summary` and `ArchiveState.pack_count`, to wait for a real process.
- `worker` accepts three hidden options that do nothing, so that earlier command lines still start.
