# Limits of the publish rate and of the number of models

Measured at `af33b121` on **2 cores** of a shared machine, which ran everything: three origins, up to two hosts, a gateway, MinIO and the load generators.
All runs but one used TLS. A version has 32 KiB, and an adapter 4 KiB. Each figure is from one run, unless it says otherwise.
The cores were the limit at each peak: an origin got 0.2-0.4 of a core, and learners and clients together at most 0.55. So rates are lower bounds for origins with their own machines.

The scripts are in `benchmarks/limits/`. Run them under `scripts/run-isolated`, with an output directory as the first argument.
`model_load.py` records every publish, `publish_async`, rollback, tag, session and request. It checks them against the final log, recomputes every token, and checks staleness, order and tags, and fetches up to six kept versions.
It does not check timely updates or throughput, and it revokes nothing. Six runs had 3,324 versions and 6,269 outputs, with no wrong token, lost version, stale version or failed call in the log.

## Limits

| Dimension | Command | Measured | What gives way | Refusal | Recovery |
|---|---|---|---|---|---|
| One learner, origins' disks | `model_load.py --tls --phases 1:0.2:8 1:0:15 1:0:15:origin 1:0:15:host 1:1:10` | 18 publishes/s, and 17 with an origin killed. A killed host delayed one by 6.7 s | Requests of 0.15 s take 0.8 s, and 2 s while an origin restarts | None failed | At once |
| One learner, storage | The same with `--storage --adapter-count 32 --operator-count 2`, evaluations, and `--phases 1:0:15 3:0:20 12:0:30:origin 33:0:40 3:2:25` | 3.1/s; MinIO took 0.5 cores | Evaluations take up to 9 s | None failed | |
| Several learners, storage | The same run | 6.4/s with 3, 5.4/s with 12 and an origin killed, 4.3/s with 33 | Creating 21 adapters at once: 21 publishes failed within their 30 s. A tag's move took 57 s | Timeouts, and a wrong `ConfigurationError` | Within 25 s |
| Adapters that follow a changing base | `model_load.py --tls --adapter-count 64 --follow-base --phases 4:1:10 16:1:20 65:1:45 4:2:35` | 5.7 publishes/s with 16, and 2.4/s with 65 | Ballots on the base's tags: 59 of about 165 publishes failed | As above | Within 35 s |
| Adapters that change their base at once | `adapters_change_base.py --adapter-counts 8 16 32 64` | 1.2, 3.1, 5.2 and 19.6 s; on the same base 0.4, 0.5, 1.0 and 2.5 s | The same ballots | None failed | |
| Callers that change tags | `tag_starvation.py --process-count 4` | 452, 308, 58 and 21 calls in 35 s; one alone makes 18/s | Fairness: two calls timed out after 30 s | A timeout that blames the origins | When the others stop |
| Models on every host | `model_load.py --tls --model-count 24 --client-count 4 --phases 12:10:15 25:10:20 25:10:30:origin 25:10:30 1:5:20` | 2.5 publishes/s without a failure. Nearly idle: 0.23 cores per origin, 0.17 per agent, 0.10 per worker | | | |
| The same | `--model-count 60 --phases 20:10:20 61:15:35 61:2:45:planner 61:2:40:origin 5:2:40` | 3.3-3.7 publishes/s, with a median of 12 s. The killed planners restarted | The models' idle cost fills both cores | Timeouts, `not_ready`, `lease_expired` | Not within 40 s, while an origin was still recovering |
| Number of adapters | `model_count.py --adapter-count 1023 --gateway-count 1` | Created in 561 s; 1,020 answered correctly. An origin then had 1.2 GiB, 4,200 threads and 17,700 descriptors, at 0.06 cores | The base's tags, and an origin's restart | The 1,025th model is refused by name | See the finds |
| Short pins and a small archive | `model_load.py --tls --adapter-count 3 --follow-base --init-argument=--max-pin-seconds=8 --origin-argument=--archive-limit-bytes=3000000`, evaluations, and `--phases 1:0:20 4:0:25:origin-disk 4:0:35:origins 4:2:15` | 13 publishes/s, and 11 with an origin's disk erased | Most evaluations end with `pin_timeout`. After all origins were killed, publishes wait for the lease, as documented | By name | The run ended within the lease |

## Finds

| Find | Promise | Script |
|---|---|---|
| [One `untag` removes a tag twice](bugs/registry-change-applied-twice.md) | Tags are linearizable, and keep their version | `untag_applies_twice.py` |
| [Redials starve a restarted origin](bugs/redials-starve-a-restarted-origin.md) | An origin recovers without action | `model_count.py` |
| [A change of a tag starves](bugs/registry-proposer-starves.md) | Progress with an active majority | `tag_starvation.py` |
| [Bases exhaust the limit on tags](bugs/base-tags-exhaust-the-tag-limit.md) | 1,024 models, and a base that may change | `model_count.py --adapter-count 1023 --gateway-count 1` |
| [A timeout becomes `ConfigurationError`](bugs/adapter-timeout-is-configuration-error.md) | The table of errors | `model_load.py`, with 64 adapters as above |
| [A traceback when the planner moves](bugs/planner-handover-traceback.md), seen once | No process logs a traceback | `model_load.py`, with 60 models as above |

Load alone never applied a change twice in about 3,300 concurrent calls. That took a link that is cut after the accept phase.

## Leads

- **The campaign `storage-models` with `--seed 918664` failed again** on 2 cores: one adapter publish exceeded its 20 s, and the other adapter's took 18 s at the same time, while the base's took 1-6 s.
  Its message blames a storage request, which may only be the step at which time ran out. Adapters' publishes had a median of 4.7 s, against 1.4 s for models, and no change of a tag was confirmed within its 5 s.
  That fits slow changes of the base's tags on storage, but no trace shows it. Safety held: 14,378 outputs, 65 faults.
- With adapters on several bases and two hosts, evaluations kept ending with `pin_timeout` (8 s) even while nothing was published. Slots may explain it.
- An origin needs about 17 descriptors and 4 threads for each adapter in use, and one more descriptor for each gateway. The manual names neither. No run reached a limit on either.
- `hold_base` reads an adapter's whole log twice for each new base, so it should slow down with the length of a run. Not measured.
- Not run: more than 33 models on storage, retention on storage at a high rate, revocations under load, two learners of one model, and five origins.
