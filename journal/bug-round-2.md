# The second bug round

All testers and fixers were model-run. Each fix has a file in [`bugs/`](bugs) with its test. [Known issues](../docs/known-issues.md) has every open bug,
and [the verdicts](verdicts-on-earlier-bugs.md) cover the earlier lists and the scripts on crashes and limits.

## Bugs that were known at `4932f74`

Each script ran before and after its fix, with its control.

| Kind | Fixed | Remains open |
|---|---|---|
| Unknown taken for absent | A full disk, a moved archive, a deleted pack, a transient SQLite error, a failed `init`, a missing bucket, a failed `stat`, a refilling origin, cold objects, Ceph's quota, write conflicts | A `file://` archive whose disk fills during a publish or before a start |
| Training | Aborts that a rollout catches, shared tasks, a new session on a revoked version | A shared task's first turn that is aborted and caught: the abort cannot be attributed to a group |
| Engines | Overwritten weights, llama.cpp's token IDs, context and chats, the end of text, tool calls, RoBERTa | |
| Inputs | Unfinished files, shards without an index, unmerged layers, tied heads, casts, headers, the base's checksum, vanished settings, forks | A preallocated file; the schema check with a damaged head (not tried) |
| The watcher | Rewritten shards, a moved directory, a clock step, a marker that is a model's file | Two cases with deleted checkpoints; a rewrite before the first read |
| Revocation and clocks | Replaced agents, reboots, one wrong clock | A wrong clock when fewer than three origins hold the session |
| Secrets | Passwords in endpoints, the provider's variables | |
| Others | A stream's charset. `core_retry_fences_itself` and `core_gap_starves_refill` already passed | 14 scripts on crashes, limits and commands: not reached |

Four scripts had to be ported, because an interface had changed or their trigger no longer fired: the deleted pack, the refilling origin, the failed `init` and the watcher's clock step.

## First submission: the testers' finds

Three testers ran for about an hour on code that only its authors had checked. They reported 30 finds, of which 28 differ. None was on a list.

| Part | Fixed | Open |
|---|---|---|
| Adapters | An evaluation lost its base (all three testers); a fenced learner released a base; `lm_head` on SGLang; permuted rows with factors, and with scales; LoRA-GA | New requests wait instead of being refused; readiness with a revoked base; SGLang exits with more ranks than key-value heads |
| Restores | A lost model got `default`'s weights; its audit and requests; requests on a lost adapter version; an adapter head's base; damaged versions; a backup without named models; `init` with a lost majority; `sync` and a new tag | |
| Ownership | A superseded cluster claimed a new model; a reset `max_pin_seconds` | An earlier release's `init` directly after an upgrade or restore (narrowed) |
| Core | A rollback's retry; a client's model and a session; a lagging origin's limit; `tag --move` at the limit | A gateway that follows a cut-off origin (two finds); `revoke` with two lost links. Neither was tried |

One more find was a wrong sentence in the manual: a full gateway refuses session turns too.

What held, at the commit before the fixes: 36,942 requests and 282,735 recomputed tokens under 225 faults had no wrong token, no mixed output and no token after a revocation.
1,405 outputs of adapters on vLLM, SGLang and transformers matched PEFT. Seven upgrades from the four releases passed.

## First submission: regressions of the fixes

| Regression | Found by | State |
|---|---|---|
| An origin's own log stopped uploads if the limit was the whole disk | A tester of the fix | Fixed |
| An empty `model.ckpt.done` counted as a truncated weight file | A tester of the fix | Fixed |
| A tool call with an untyped alternative stayed in `content` | A tester of the fix | Fixed |
| A corrupt `tokenizer_config.json` in the head blocked every new publisher | A tester of the fix | Fixed |
| Five origins with the default limit fill a disk that they share, if it holds fewer than about 45 versions | A tester of the fix | Open. The reservation that causes it closes a loss, so it stays. An in-process test also failed without the reservation, so there is no expected failure |

## After the first submission's freeze

The upgrade check passed for all four releases. Two of ten promise campaigns failed, both on timeouts: a known one of rollbacks, and adapter publishes on storage (`storage-models`, `--seed 918664`).
The second failed again in [the tests of many models](limits-models.md). Contention for the base's tags would explain it, but that is not established.

## Second submission: speed and limits

| Target | Result | Met |
|---|---|---|
| [Sparse 8.7 GB](sparse-speed.md) within twice the prototype | 1.72 s, from 2.37: 1.1-1.5 times the prototype's nearest cases, on other machines of one type, and over twice its best | In part |
| Twice the speed of ModelExpress's codec | 0.95-1.5 times | No |
| The second BLAKE3 off the critical path | 16% cheaper with AVX2, and still on it | No |
| [From the commit to a token](pacing-signal.md) | 0.01 s, from 0.30, at 4.4 GB | Yes |
| [Dense: blocked for 0.09 s per GiB](dense-speed.md) | 0.056 s, from 0.15, at 1 GiB; not for a first publish; 8 GiB not run | In part |
| Dense 256 MiB to 32 hosts under 1.9 s | 1.90, 2.22 and 2.41 s, from 2.39-2.67 | No |
| [1,000 hosts](full-fleet.md) within twice the limit | Dense about twice; sparse about seven times | Dense only |
| P4 at 1,000 hosts, with faults | 16 s at most; no violation | Yes |
| Worst second 85% | Misses: 84% saturated, 84% with one-version engines, 80-83% on a contended machine, 66% after a partition | No |

Three testers raised [hosts](limits-hosts.md), [requests and sessions](limits-requests.md), and [models and the publish rate](limits-models.md), and made 12 finds.

| State | Finds |
|---|---|
| Fixed | A change of a tag applied twice; a change of a tag starved; a wrong error for an adapter's timeout |
| Not reached | Redials and TLS handshakes keep a restarted origin from recovering, with 10,000 hosts or many adapters (two finds); an origin's last descriptors; `status` of a failing fleet; a busy loop's links; a session's model name; 50,000 new sessions; the adapters' limit on tags; a planner's traceback |

The known losses and wrong answers got these verdicts. [The reasons for the archive's and the watcher's](open-storage-and-watcher-bugs.md) are separate.

| State | Bugs |
|---|---|
| Fixed | TLS closes; servers' settings; tools' keys; llama.cpp's penalties and grammars; verl's cast; `/health`; the lowest archive limit; a damaged head; fetches without `flock`; full and shared disks; ages at an upgrade; an early index |
| Narrowed | TRL's shared tasks; superseded origins; wrong clocks |
| Tried without success | verl's mixed trajectories; damage to a base and a delta; the watcher's four cases |
| Not reached | A direct evaluation; a fleet token's holder; damage to an external server's copy; damage on every origin; an undeclared restore |

Four more testers checked the changes. The speed changes had no regression, and one older bug in the moves of tags was found by reading, and fixed. The fixes had nine:

| Regression | State |
|---|---|
| One abort ended a TRL run; vLLM refused `get_json_schema`'s tools; corrected clocks ended every session (twice); a killed fetch blocked the next; two Ctrl-Cs made the next `cluster up` refuse | Fixed. Nobody checked the second fix of the clocks |
| A majority of wrong clocks ends sessions; adapter mode refuses a base that another transformers has saved; one Ctrl-C during a start makes the next refuse | Open. The old bugs were worse: they needed one wrong clock, served another model, and served stale versions |

CI refused this submission for [a race in one test's set-up](bugs/test-raced-with-the-repair-of-the-registry.md), so it came again with the third.

## Third submission: bugs at the limits

Random delays in `fsync` and in socket calls, through `LD_PRELOAD`, reproduced the refusal, which the earlier perturbations had not. They ran once each over most of the main suite, and six times over 1,500 short concurrent tests.
That showed four more tests that could fail by chance; three had assumed that a first epoch is 1. One test on SGLang exceeded its tolerance in bfloat16, and now runs in float32 with a tenth of it. None was a bug of the product.

| Known bugs | |
|---|---|
| Fixed | TLS handshakes after a restart; descriptors; `/health` with a wrong certificate or token, or a hung planner; `certificates`; `status` of a failing fleet; exit statuses; three memory limits; HTTP/1.0; bursts of requests and sessions; a busy loop's links; `min_weight_version`; a gateway's cut-off origin (shown only in simulation); adapters' readiness; SGLang's padded heads; tools on vLLM; renamed settings; slow storage; a versioned bucket's start; Ctrl-C during a start; a direct evaluation |
| Narrowed | Wrong clocks, where one kind of error was traded for another; TRL's shared turns; a busy loop's hung host; a new request for an adapter |
| Tried without success | `revoke` with two lost links, and a starved rollback: [analyzed](open-storage-and-watcher-bugs.md), with no code |
| Not reached | The other rows of the known issues |

With 10,000 clients, a restarted origin was healthy after 10 s, but only 4,283 had connected after 91 s, when the load generator had saturated its two cores. 5,000 connect in 18 s.
Of the `storage-models` failures, one is the listed wait after a majority's crash. The other is probably [repeated storage requests](bugs/tags-repeated-their-storage-requests.md). The campaign can still fail.
Nine earlier leads were real, and are fixed or refused: a paused origin after a restore, adapters' revocations, a superseded cluster's error, `keep_every` on an adapter, `auto_map`, vision towers, a stale thread ID, ChatML, and Llama 4 on SGLang.

Three testers made 20 finds, counting each kind on the engines once.

| Part | Fixed or refused | Open |
|---|---|---|
| Core | History dropped for other programs' files or an oversized upload; a refused upload; the log's growth; a dropped pin; a stopped host's record | Names that differ only in case |
| Operator | A repeated `init` (two finds); a restore beside its old directory; `audit` of a wrong prefix; a full directory; a continued `keep_every`; a damaged backup; a restore of 400 models | Some damage of a backup |
| Engines | Rotary settings and windows; SGLang's lost text, full context, byte fallback and chats; request fields | A full KV cache; a late stop on vLLM; speculative `top_p` |

What held, before the fixes: 20,457 requests and 242,447 recomputed tokens under 202 faults had no wrong token or mixed version. So did about 3,700 outputs on four engines. Thirty killed upgrades and ten killed restores lost nothing, and 155 variants of eight users' files were never misread.

Five more testers checked the fixes. One also found three older bugs, which are fixed: a long sampled prompt ended vLLM's CPU build, some templates got parts instead of strings, and Gemma 2 never loaded on SGLang.

| Regression or gap | State |
|---|---|
| Direct evaluations took an agent's descriptors; code in another repository was refused; a refused `keep_every` left tags; an archive on a smaller disk could not catch up; intact backups were refused (twice); a paused gateway made a worker refuse others; large turns blocked small ones; SGLang lost a first space; no retry beside a hung origin; three more commands' exit statuses | Fixed. Only those of `restore` were checked again |
| One stopped clock extends sessions after a reboot of a majority | Open. The old bug ended sessions |
| With a limit near the disk's size, other programs' earlier files stop publishing once the archive is full | Kept: the manual promises it, and the old behavior dropped versions |
| A new adapter request still waits beside a worker that admits nothing | Open; no regression |
| On a hung storage, a full copy blocks `close()` for up to 120 s instead of 60 | Kept, as a cost of slow links |

## Leads

- A single one-version worker that takes turns gave 8 of 20 new requests a retryable 503, without a fault.
- An evaluation of an unloadable version was silent for 135 s under faults, once.
- DeepSeek-V3 on vLLM's CPU build differs from transformers by 0.04 to 0.07, already at version 1.
- Rotary tables are compared only on SGLang, and not for Gemma 3 or a model's own code. Read only: the exact check of windows makes MiMo-V2, Step 3.5 and K-EXAONE nearly unusable on SGLang.
- Read only: on SGLang, a required tool call with logprobs that fills the context gets 400. One small worker's `request_too_large` ends a request that a larger worker could run.
- Read only: an origin that was down for long has stale clock offsets, which could end sessions early after a reboot. Direct evaluations on 1,000 hosts could lengthen every gateway's batch interval.
- The check for permuted rows also refuses adapters for `query_key_value` of Bloom and Falcon on vLLM. A session on an adapter whose base has left the archive is created with status 200.
- `status` wakes every idle model, and took 15 s with 400. `tag --move` and `rollback` can take about twice their timeout. Origins on one disk whose limits exceed it stop publishing.
- With a tight limit and a publish every 50 ms, a restarted origin reported no space for over 30 s. Retries after `InsufficientSpaceError` log a failed checksum.
- Speed: a full history never fetches a missed undo step, and `SlotCache._blocked_times` can defer a fill by 5 s.
