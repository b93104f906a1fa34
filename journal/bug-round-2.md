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

## Leads

- An origin's `/health` is 200 before any host has reconnected, so a rolling restart of a large fleet can leave hosts without a majority.
- A single one-version worker that takes turns gave 8 of 20 new requests a retryable 503, without a fault.
- An evaluation of an unloadable version was silent for 135 s under faults, once.
- DeepSeek-V3 on vLLM's CPU build differs from transformers by 0.04 to 0.07, already at version 1.
- Read only: SGLang's text-only Llama 4 never permutes `q_proj` and `k_proj`. Vision towers with unusual names are quantized.
- Read only: a new cluster on storage does not carry over the adapters' revocations that hosts check. `keep_every` on an adapter tags no base that was released earlier.
- Read only: a restarted origin may drop a session that it has acknowledged while the write to its peers is in flight. A paused origin that resumes after its storage was restored may write beyond the new tail.
- Read only: a GGUF without a chat template may render as ChatML. Unmerged layers pass if `config.json` has an `auto_map`. The watcher ignores a revoked checkpoint even after its configuration is corrected.
- The check for permuted rows also refuses adapters for `query_key_value` of Bloom and Falcon on vLLM. A session on an adapter whose base has left the archive is created with status 200.
- Speed: a full history never fetches a missed undo step, and `SlotCache._blocked_times` can defer a fill by 5 s.
